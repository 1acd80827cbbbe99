# Sending shares before the gate

## Problem

In a round of 60,000 rows, 0.6 to 0.8 s passed between an operator's gate and its last slice. The first part of that was proving, hashing and moving
five shares of 1.9 MB to each combiner, while the links had been idle during the verification. Shares need only the last list, which arrives about a second earlier.

## Design

A default sharer writes its share under a fresh AES key once it has the last list and has finished its own proof. The combiner fetches it at once, and reads
it through the cipher when the key arrives. [The specification](../docs/spec.md#encrypted-share) has the format and its place in the privacy argument.

| Question | Choice | Alternative, and why not |
|---|---|---|
| Who can read the key | The mixer locks it in a `gate.LockedKey`, with the hash of the list that it read. Only a `gate.List` for that stage and hash unlocks it. | A second job that returns the key costs a pass through the event loop, and leaves the check outside the gate's package. |
| How the key travels | In the sender's `Status`, which is repeated, so that a restarted combiner gets it too. | In a relayed record, it would need a signature. That is 54 more signatures to check, and a record type that 0.2.0 drops. |
| Evidence | None from the encrypted form. The combiner asks for the plain, signed share. | Signing the plain hash along with the key hashes each share twice. A cheater could always avoid evidence by serving other bytes than it signed. |
| Decrypting | While the combiner reads. | A decrypted file would leave the rest of the code unchanged, but writes 320 MB more at 2,000,000 rows. |
| Release 0.2.0 | Plain shares for all, unless every shuffler's `Status` has the flag. | Choosing for each combiner would leave an old operator without plain shares when it takes over a slice. |

A malicious shuffler can clear its flag, which costs the round this saving and no more. It can also change its key in every `Status`. So a combiner keeps the first key, and
changes to the plain form at most once for each sharer.

One thing is new before the gate: the proof's sum over column `A` runs in variable time, with weights that are hashed from the still secret share. We judged that harmless, because the
time can only test a guess of a whole segment, and is seen once. It was not measured. [The review](reviews/savings-review.md) showed that such guesses exist, and removed the dependence.

## Results

Nine machines, with the two builds alternating. Every round had nine shuffles and passed its check of the payloads. Phases are at the median operator.

| Rows | Shares | Seconds until a client has seen five operators | Gate | From the gate to the last slice |
|---|---|---|---|---|
| 60,000 | Plain | 2.98, 3.14, 3.09, 2.91, 2.93 | 2.19 | 0.59 |
| | Encrypted | 3.14, 2.91, 2.91, 2.94, 2.96 | 2.21 | 0.52 |
| 300,000 | Plain | 12.87, 12.79, 11.92 | 9.28, 8.57, 8.56 | 3.19, 3.76, 2.99 |
| | Encrypted | 12.32, 11.54, 11.22 | 9.94, 9.23, 8.72 | 1.90, 1.80, 1.98 |

The phases at 60,000 rows are means without the slowest round. The saving is kept: it gains about 0.05 s there, and 0.8 s on average at 300,000 rows.

## Wrong guesses

- We expected 0.13 to 0.17 s at 60,000 rows. But a combiner waits for its slowest sharer, and the other four plain shares had been arriving during that wait. Only the last one's transfer was on the path.
- The first version ran all of an operator's share jobs at once. They delayed its own proof on the link, by up to 1 s at 300,000 rows. The table still includes that fault;
  [small-rounds.md](small-rounds.md) has its cause.
- A key that was missing from a `Status` first counted as withdrawn. The simulation reorders messages, so healthy rounds asked for plain shares. A missing key now counts only once the share is late.

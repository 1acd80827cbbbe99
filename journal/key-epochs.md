# Key epochs

Inputs are archived for ever, and the key never changed. So five shares that leaked in the third year would link every output since the first day, and the only way to a new key was a new network.
[The design page](../docs/design/rotation.md) and [the specification](../docs/spec-key-epochs.md) have the result. These were the choices.

## Where the keys are recorded

The first plan made each key an element of the list of adopted amendments. That list is in every transcript, every client refresh and every message with headers. At 1.6 KB a key, five years of weekly keys
add 416 KB to each of them. The list is also hashed whole for every header.

| Option | Result |
|---|---|
| Keep the list, and drop replaced keys from it | The list of an old round can no longer be derived from a later one. The payout loop, the monitor and mirrors check old headers that way, and would each need a request by round. |
| A hash chain of keys inside the configuration hash | The same problem: an old header's hash needs the chain's state at that round. |
| The header names its key and the next one | Chosen. The amendment list, its hash and everything that reads it stay as they were. |

A header grows by about 100 bytes, and by 200 while a next key is pending. With nine operators `/v1/amendments` had 4,635 bytes with one later key and 7,690 with two, which is its maximum. A transcript with
inputs holds 3,051 bytes of commitments. None of these grows with the number of keys.

Three things followed from the header. A certified header is by itself the proof that a key was adopted, so a client cannot be shown a key that was only approved. An operator that starts from any header has its keys,
and stores no history. And the planned endpoint for commitments by ID was unnecessary: `/v1/amendments` carries the two that a client can need, so a saved copy of it also serves offline.

The price is that one transcript does not show the approvals of its current key. It takes the key from the previous header, as it takes the previous inputs. A forged key cannot change outputs, because each submission's proof binds the key ID.

## Evidence

An honest shuffle proof fails under another key. So without a change, anyone could have taken an honest record of the second epoch and had it judged under the first key. The design did not mention this.

| Option | Result |
|---|---|
| The key ID in each signed record | The batch header has a fixed 136 bytes, and is in every receipt. |
| The key ID in place of the network ID in those signatures | Self-contained, but every place that checks a batch's signature, on workers too, would need the key schedule. |
| Evidence carries a header that determines the key | Chosen. |

One gap remained. In a network that adopts marker 3 later, the network file does not show that the header is required. Operators pass their configuration, and a verifier that has only the file could still be deceived. [The review](reviews/key-epochs-review.md) closed that gap.

## The ceremony

The plan was to exchange signed states over the HTTP API, which a joining operator can reach. We used the peer streams and a pure state machine instead, because only that runs in the simulation. Every value is signed
or hashed, so a later roster change can carry the same messages over HTTP. The first ceremony's code was not reused above package `dkg`: it restarts on new nonces and ends at the first fault, and both are wrong here.

One operator's arithmetic takes 29 to 35 ms of CPU time with nine operators, and 59 to 65 ms with thirteen and a threshold of nine. A dealing has 5,460 and 8,040 bytes. A rotation once a week needed no optimization.

| Question | Decision |
|---|---|
| One attempt a round? | An attempt lasts three rounds. With rounds of a second, one round is too short for four steps and a sync. Fewer attempts also bias the key less. |
| Abort at a second signed value? | No. A liar would show it to one operator, whose abort would then look like the block. The operator notes the name and goes on. |
| Take each value only from its author? | No, for the same reason. Without the relay of dealings, four liars blocked every attempt by ignoring one honest operator. |
| A request message for a lost share? | The first message of an attempt is the request. A separate one could reach only some operators, who would then blame the others. |

## Workers

A layout used to hand each worker the share, and the end of the network restarted all sessions to wipe it. With epochs that would have ended a layout at every boundary, and with it the pads and cached rows. Now a worker asks for
the share in each task that applies it, and wipes it afterwards. The share left the membership protocol altogether.

We timed the commit before and after that change, on cores that other jobs shared (load average 140 to 240 on 32 cores):

| Measurement | 0.4.0 | Before | After |
|---|---|---|---|
| `demo`, 1,000 rows, three cores, cutoff to publication | 2.9, 3.1, 3.6 s | 3.6, 4.0, 4.3 s | 3.1, 3.6, 3.6 s |
| The same with 20,000 rows | 18.7, 19.1, 21.9 s | 16.7, 17.0, 19.6 s | 18.1, 22.6, 23.7 s |
| 20,000 rows again, later | | 13.0, 13.5, 15.3 s | 14.1, 15.2, 16.1 s |
| User CPU time of those runs | | 119, 121, 127 s | 118, 125, 129 s |
| Three operators, 6,000 rows, CPU time from cutoff to publication | | 3.2, 3.2, 3.3, 3.8 s | 3.0, 3.2, 3.2, 3.4 s |
| Those rounds, cutoff to publication | | 1.61, 1.65, 1.65, 1.98 s | 1.55, 1.57, 1.62, 1.71 s |

The large demo was slower after the change in six pairs of six, so we suspected that pads or prepared shares were no longer used. The CPU time after the cutoff refutes that, and the last row does not repeat the difference. We found no
cause, and have no run on an idle machine.

## An operator without a share

The plan let it shuffle. But the decryption takes its sharers and combiners from the shufflers, and would wait for it in every round. A round needs five shares anyway, and those five operators can shuffle.
So it reports a cause, like an operator with a full disk, which also makes the margin count it as down with no further code. It still takes submissions.

## A lost key

The rounds are already decided with inputs, and rounds publish in order, so something must let a decided round be empty.

| Option | Result |
|---|---|
| An amendment that gives up the key | It would be adopted after the rounds that it empties. |
| A separate certificate in the transcript | It adds nothing: a quorum that signs the header could as well have decided empty seals. |
| A member of the header | Chosen. |

One administrator's flag is enough to resume after five lost disks. For the key it is not: four liars and one honest lost disk would void the receipts of a whole key. So five operators need the flag, and a claim expires after 10 s.

The first version kept such a round's batches in its transcript. Those can be lost with the shares, so the round now has none. The first round of a key waits for the previous round's publication, because its transcript holds the
previous inputs, which change if that key is given up.

With nine operators and rounds of 3 s, we deleted five data directories while 30 receipts were pending and a third key was already adopted. Both keys were lost. The network published empty rounds from the 25th, took submissions
again in the 58th, and all 58 transcripts verified. A second lost key costs 16 more rounds, because a key's parent must be in force.

## What the tests showed

- Five operators, one with two workers, went through ten rotations in 212 rounds of 1 s under load, with killed operators, a killed worker and deleted data directories. All 4,257 receipts were honoured once, and the slowest round took
  4.6 s. A client with only the network file verified 214 rounds under 11 keys.
- With nine operators and load up to the very cutoff, 40 of 4,000 submissions in eight rounds around a boundary were refused as expired. That is the cost of the rule that a key's last label has one round.
- The simulation passed 3,200 seeds with nine operators and 270 with thirteen, each through one rotation or more, before claims of a lost share could expire. No seed found a fault. One costs about 0.6 s of CPU time, so the planned 15,000 were not run.
- We removed five rules in turn. Two tests still passed: one submitted its late batch after the label had expired anyway, and the other delivered the withheld approval before the early erasure could happen. Both now fail without their rule.
- A zero key ID first meant "unknown". `petrel demo` times a sample in a network without an ID, and broke.

## Not done

[Roster changes](roster-changes.md) came later, with the longer simulation.

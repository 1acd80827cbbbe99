# Markers, and the input set without a reserve

The [reserve](minimum-round-size.md) of release 0.2.0 delayed `min_round_size` users of every label, and an entry could choose them by
trying subsets of its own submissions, since each subset gave a new seed. Removing it changes the input-set rule, which every operator and
verifier must apply from the same round, while stored rounds keep their old rule. `docs/spec.md` has the result. These were the choices.

## Marking a new network

| Option | Result |
|---|---|
| The prefix `petrel/3` | A 0.2.0 program would take the network for one of 0.1.0. |
| A ninth byte after `petrel/2` | It matches one existing network in 256, whose stored rounds would stop verifying. |
| A fixed prefix of 16 bytes | Sound today. But this release would take the next release's networks for those of 0.2.0, and report valid rounds as invalid. |
| `petrel/2/marker` and one byte with the last marker | Chosen. An existing network matches with probability 2^-56, and a later release's network gives `unknown_marker`. 128 fresh bits remain. |

## Where an unknown marker stops a program

Failing in `RestoreConfiguration` would have covered every caller with one check. But wallets restore the configuration to follow
addresses and to check expiry proofs, and the point of a marker is that shipped wallets keep working. So `Configuration.CheckMarkers`
is separate, and only operators and verifiers call it. They stop at the adopting round, not three labels later: a program cannot know
from when a rule that it has never seen applies.

## A changed minimum

0.2.0 applied the lesser minimum of a round's two labels. Raising it from 1 to 100 with 101 submissions left a list of one after the reserve,
and lowering it published a lone submission of the label before. The property test missed both, because it computed its expectation with
the same `min`. The new rule uses the greater minimum, and the new test asks of each published ID whether the list reaches its own label's minimum.

A network that has not adopted marker 2 must still compute the old input set.

| Option for such a network | Result |
|---|---|
| Fix the old rule | Old and new operators compute different input sets, and stored rounds stop verifying. |
| Let the gate refuse the small list | The round is decided and can never be published, so the network halts for good. |
| Approve no change of the minimum until marker 2 is adopted | Chosen. It costs a delay, and a quorum can approve the marker by command. |

This cannot stop a change that a quorum has already approved with 0.2.0. The changelog says not to make one.

The gate used to get the lowest label of the list, which gave a list with both labels the earlier label's waiver. It now gets the
highest, so it enforces exactly the minimum that the rule applied.

## Orders that a verifier only assumed

The Go verifier subtracted the previous inputs by merging, which needs them sorted, and checked only their Merkle root. The TypeScript one
used a set. So they disagreed on an unsorted list, and Go accepted repeated inputs. We then read every search, merge and set in both.

| List | Finding |
|---|---|
| `previous-inputs.bin` | Assumed by Go, and ignored by TypeScript. Check 12 now requires the order. |
| The input IDs that a client downloads | Assumed by the Go client and the example wallet, which search them. With a header signed by a lying quorum, a published submission could look expired, and be refunded too. Now checked. |
| The leaves of an absence proof | Two leaves cannot show the order of the whole list. The specification now says so. |
| `inputs.bin`, outputs, manifest names, seals, tips, check shares, slices, signers, shufflers, adopted amendments | Checked by both. |
| Signatures, batch records, the IDs of a batch, the amendments of a seal | Free in both. Valid vectors now pin that. |

The cheating provers took their positions by rotation, which happened to put "breaks M2/B" at position 1, where M2 is not merged with the
previous stage's M5. M2 and M5 now have a case at the first, second and last position.

## Parameters that cannot meet the deadline

The first idea was to refuse whatever misses 180 s against malicious operators. The defaults already use 115 s of the 120 s that a release
may take there, so that would have refused a `max_message_delay` of 1.2 s, which is fine against crashes. That case now gets a warning, and only
the crash bound, `8 s + 27Δ + 2 × release_delay`, is a refusal. The bound counts four failed leaders for any roster, as the promise does.
With `(n - 1) / 2` of them, the default parameters would be refused for large rosters.

A successor first seemed able to copy its predecessor's network file. That file lists the issuers at genesis, so it would have brought back a
revoked key. The command asks for the amendments, and fails without them unless it is given the issuers.

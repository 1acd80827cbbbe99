# Review of the savings of release 0.3.0

The question was how four malicious operators get a share or a secret weight before the gate, or a wrong list or plaintext through it.
The reviewer was a model that wrote none of this code. It read the cascade, the gate, the mixer, the input set, the bulk store and the changed
cryptography, and then removed checks one at a time. It found no such attack by messages alone, and one weakness in a side channel.

## Findings

| # | Finding | Shown by | Fix |
|---|---|---|---|
| 1 | Intake summed every copy of a submission with the same secret weight, and subtracted it again. The weight indexes the accumulator's buckets, which is meant for single-use secrets. A malicious entry could repeat that use as often as its quota allows. | `inputset.TestCopiesDoNotRepeatAWeight`: three copies gave five uses of each weight. No timing measurement was attempted. | Each ID is summed once, for a map of about 20 bytes a row (calculated). |
| 2 | `docs/security.md` said that leaked weights deceive only one operator. That operator's shares are the fifth, so the leak breaks privacy. | `shuffle.TestLeakedWeightsPassNoOtherCheck` passes a tagged list with two known weights. | The page says so. |
| 3 | Six conditions had no test of their own: see the rows marked new below. | | Tests |
| 4 | `docs/spec.md` lacked unverified combining, combining before the gate and the announced hash. An edit had cut the item on malicious wallets in `docs/security.md`. | | Text |

Finding 1 matters because a single weight is enough. To prove any list `P'`, the first shuffler sends the true projection `P` as its hint, except in
one row `j`, where it adds `Σ x_i (P'_i - P_i) / (x_j + w_j)`. Row `j` can be its own submission.

**What remains.** The weights still index memory once. Before the hint, a process that shared the caches had to learn the permutation of every
honest shuffler. Now 128 bits from one honest operator suffice, given four malicious ones. Such a process is outside the fault model, so the hint
stays. A constant-time sum would close the gap, at a cost to intake that was not measured.

## Conditions checked by reading

| Saving | Why it holds |
|---|---|
| 3, the announced hash | The answer needs a `GatedList` and uses the own column `A`. The check derives its weights from the held file. An operator signs at most three check shares and one share for a slice, which fits the record limit that 0.2.0 has too. |
| 4, the hint | Each label has a new seed, and a round takes it once. The proof and the whole hint are fixed before the one check. A cancelled check uses the seed up, so a second chain or attempt reads ten columns. Only that check blames. A hint that 0.2.0 never serves is not timed. |
| 5, encrypted early shares | Not built at the time of the review. Prepared shares leave memory only through `WriteShare`, for an equal column `A`. |
| 6, the early first hop | It reads the input list while that is written. No byte of a file is written twice, a dropped file cancels its shuffle, and the secrets carry both hashes. |
| 7, fewer sharers | It changes who is asked, and not what the gate permits. |
| 8, the prover's own points | Column `A` is hashed from the decoded bytes. The points replace a neighbour's files only after the signed hashes match, and their blocks are never recycled. |
| 9, unverified shares | Check shares are always verified. Neither release blames a combiner for wrong plaintexts. |
| Combining before the gate | It uses no key share, and only shares that their authors serve to everybody. |
| Shares after publication | They pass the same gate, which compares the held list's hash. |
| Spare pads | A chunk has one owner, returns only if no pad was used, and is wiped before its blocks are recycled. |
| Reused memory and spare files | A piece fills only from its start, also in resumed, overlapping and repeated downloads, and only filled bytes are read. Spare files are new and sparse. |
| Signatures on the vector kernel | The public Ed25519 vectors and a new batch with all eight torsion points agree with single ZIP-215 checks, on all three kernels. |

## Checks removed

| Change | Test that fails |
|---|---|
| 3: answer every announced hash | `cascade.TestOnlyTheFirstAnnouncedHashIsAnsweredAndOnlyThroughTheGate` |
| 3: check the held plaintexts with the announced hash | `byzantinetest.TestAnswersToAnAnnouncedHashAcceptNoOtherPlaintexts` (new; no publication in 60 s, against 2 s) |
| 4: one weight for all rows | `shuffle.TestHintHidesNoTag` |
| 4: a fixed seed | `shuffle.TestLeakedWeightsPassNoOtherCheck` (new) |
| 4: a seed checks two hints | The same, and `shuffle.TestHintReplacesNineColumnsOnce` |
| 4: check an incomplete hint | `mixer.TestHintIsCheckedOnlyWhenComplete` (new) |
| 6: ignore the hash of the consumed list | `mixer.TestSecretsProveOnlyTheirOwnStage` |
| 8: do not compare neighbouring projections | `shuffle.TestSplicedChainsAreRejected` |
| 8: recycle the points with the secrets | `mixer.TestOwnProjectionsOutliveTheirSecrets` (new) |
| 9: never verify after a failed check | `cascade.TestSharesAreVerifiedOnceTheirPlaintextsAreInDoubt` |
| 9: forget an invalid sharer | `cascade.TestSharesOfAnEarlierCheaterAreVerifiedFirst` (new) |
| 9: skip the proofs of check shares | `decrypt.TestEachEquationCatchesItsCheatingCheckShare` |
| Plan the own share before the gate | `cascade.TestCombinerBehindAClosedGateUsesOnlyItsPeersShares` |
| Open a verified chain's gate without its list's hash | `cascade.TestVerifiedChainGetsNoShareOfAReplacedList` (new) |

With every new or released block filled with garbage, the tests of `shuffle`, `decrypt`, `elgamal` and `mixer` pass, except the one that looks
for zeros in released blocks.

## Delays that were left

Both were found by reading, and were not timed.

- One check share for other plaintexts makes an honest combiner delete its correct file and combine again, with verification. That leaves no
  evidence, so it can be repeated in every round.
- Wrong shares now spoil the slices of honest combiners too, and every operator then combines those slices itself. Each such round shows a
  combiner at least one more invalid sharer, so it happens at most four times between its restarts.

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

## Second review: encrypted shares, the addition law and recycled buffers

A model that wrote none of this code read the changes from b801b3f to 4f5db4d with one question. How does a share, a key to one, a permutation, a pad or a
secret weight get out before the gate, or a wrong list or plaintext get through it? It found no way to get a wrong list or plaintext through, and
no way to read a secret. It found three ways to delay a round, one timing channel, and tests that proved less than they seemed to.

### Findings

| | Fault | Shown by | Fix |
|---|---|---|---|
| 1 | An encrypted share reads the last list before any proof covers it, and took an invalid point for a local failure. One last shuffler that withheld its proof so made every honest operator unready, and stopped its new jobs for a second at a time. | `byzantinetest.TestUndecodableLastListFailsNoHonestJob`: honest operators logged 70 errors in one round | The mixer blames the list's author. Every test with malicious operators now fails if an honest operator's job fails. |
| 2 | A combination that skips the proofs never read the last 96 bytes of a share. A sharer could alter its last segment and withhold them. The combiner sent wrong plaintexts, and its verifying combination then waited, so it never named the cheater. That could be repeated in every round. | `decrypt.TestUnverifiedShareCompletesNoPlaintextsWithoutItsProofs` | A segment's plaintexts are written only once its proofs have arrived. |
| 3 | A sharer that restarts draws a new key, while the combiner may hold the old file. The combiner rejected it for two budgets, even after it had verified the plain share. With five responsive operators, the round waited that long. | `cascade.TestValidPlainShareReplacesAStaleEncryptedOneAtOnce` | Refuted evidence readmits the sharer, once for each slice. |
| 4 | The longest weight of a segment's proof chose the window layout of its sum. The weights are hashed from the secret share. The first analysis held that nobody can guess a whole segment. But a last shuffler can fill one with a single victim's row, and the round that is published after its exclusion lists every candidate plaintext. | Reading only. On a busy machine, the difference for a one-row segment was lost in the noise of a sum that took 65 to 106 µs. | The sum has a fixed scalar length, and uses the accumulator for secrets. |
| 5 | The gate's tests request shares in the name of the malicious operators. An encrypted share now answered such a request, so `TestUndecidedSetGetsNoShare` no longer asked for a plain one before the decision. | Its last step had timed out under load. | The requests name every operator in `PlainSharers`. The saving's author made this fix independently. |

A first version of the check for finding 1 failed on any error in an honest operator's log. That was wrong, because evidence is logged at that level too.

### Guards that no test covered

We removed 25 guards, one at a time, and ran the tests of each one's package. Nine removals passed. Each now fails a new test.

| Guard | Test |
|---|---|
| The key is locked with the hash of the bytes that were read, and not with the signed hash | `mixer.TestKeyIsLockedToTheBytesThatWereShared` |
| A streamed check row is kept only if the file has the announced hash | `mixer.TestCheckRowIsKeptOnlyForItsAnnouncedHash` |
| Unchecked outputs have a random name | `mixer.TestUncheckedOutputsHaveARandomName` |
| Dropping a list drops the keys of its shares | `cascade.TestListThatIsFetchedAgainGetsNewEncryptedShares` |
| A key counts only for its chain; the number of keys is limited (two guards) | `cascade.TestOnlyAKeyForTheOwnSliceAndChainCompletesAQuorum` |
| A run of pieces ends at the first missing byte | `bulk.TestRunEndsAtTheFirstMissingByte` |
| A pooled buffer is not sent after a failed read | `bulk.TestUnreadableRunIsNotSent` |
| A failed column is wiped in whichever of the two buffers holds it | `shuffle.TestDiscardWipesAPartialColumn` |

### Checked without a finding

**Keys.** Each job draws its own key, and no key reaches a disk, a log or a trace. The file hashes in a `Status` and the disk's checksums cover only the ciphertext.
Every file size comes from the signed row count. A prepared share is compared with the list point by point, so a column `A` that is fetched early cannot substitute another.

**Extra shares.** They start only behind an open gate, and their keys take the same path. False announcements can only suppress them, and no `Status` can restart one.
They begin at 8,192 rows, so no test of `byzantinetest` reaches them. We ran that cluster once with 8,212 rows against each of two attacks: four operators
that announce wrong keys for every slice, and a last shuffler that tags its list. Both rounds passed its checks. The two cases took 32 s, and were not kept.

**The addition law.** We derived its completeness again: `f3 = 0` would make `-d` a square, and `g3² = f3² + d e3²`. A zero denominator occurs only for the four
representatives of the identity. `group.TestAddDoubledAndEncodeExtremePoints` compares 6,272 sums with `gtank/ristretto255`. Their inputs, pads and results have
encodings near zero, a limb boundary or the modulus. It passes on all three kernels, as does the earlier test of inputs that equal the pad or its negative. Doubling a uniform half gives a uniform pad.

**Limb bounds.** The figures in `field/avx512.go` are right. Their margin is now 2%, so a product of magnitudes above 12 is no longer harmless. We replaced the kernel
by one that computes only worst-case magnitudes, and ran the tests of `group` and a part of those of `msm`. The largest product was 12, in three places. The cancellation in
`varTimeSetAddend` was checked by reading, and given to that kernel as a rule. That kernel is not in the repository.

**Sums and batch checks.** `VarTimeSumRows` agreed with the library on the AVX-512 kernel for 1 to 2,048 rows, up to ten columns, and 16 scalar lengths from 1 to 253 bits.
`elgamal.TestOppositeErrorsInDifferentBlocksAreRejected` places cancelling errors up to 1,024 proofs apart.

**Files.** Spare files are sparse and never held content. Recycled memory is read only where it has been written. Eviction does not consume the error that a sync
must report, and a read after an eviction passes the same checksums as any other. A stalled plaintext file holds no shared buffer of a sum.

**Changed tests.** We read each test that changed after b801b3f under `internal/crypto`, and in `cascade`, `mixer`, `inputset`, `archive`, `bulk` and `byzantinetest`.
None has a weaker assertion. Finding 5 weakened a test without changing it. The malicious-operator clusters now run fewer at a time, and so under less incidental load.

### Left as it is

- A wrong key leaves no evidence, and makes the combiner ask everybody for shares, in any round. The combiner logs the same warning for a cheater and for a sharer that has restarted. It verifies that sharer's later shares first, until it restarts itself.
- A prepared share that is never used, and the segment buffers of a share, are not wiped. They are never served, and the key share is in the same memory.

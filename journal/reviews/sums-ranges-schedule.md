# Do the affine sums, the ranges by speed or the faster schedule give a liar anything?

A model that wrote none of them reviewed the changes after 10628c35. Unless a row names a test or a measurement, its verdict comes from reading. No attack gave a wrong output, opened the gate early or leaked a secret.

## Defects

Each had a failing test before its fix.

| | Result | How | Fix | Test |
|---|---|---|---|---|
| 1 | A worker could get a range beyond its memory or disk. | A round opens its *proposed* input set, and that call fixed the weights. A malicious leader can propose a small set, and let a larger one be decided. | A round fixes and announces the balance, and each set is checked against it. | `pool.TestSmallProposalGivesALargeInputSetNoWeightsThatExceedAWorker` |
| 2 | Four liars excluded an honest last shuffler with the short budget. | [Its list waited behind other files](../large-round-failures.md#liars-in-large-rounds). | cb3b9246, by the schedule's author | The scenario `liars that stall the last list exclude no honest shuffler` |
| 3 | They still did in 2 of 72 plans, in which 10628c35 charged it nothing. | [See below.](#the-schedule) | Two rules | The scenario `liars that relay no last list do not exclude the last shuffler` |
| 4 | `VarTimeSumEdwardsPoints` was wrong for a full scalar and a point of small order. | The new digits hold only modulo the group order. Its one caller has 128-bit weights and clears the cofactor, so no signature was affected. | It refuses longer scalars. | `group.TestEdwardsSumRefusesAFullScalar` |

## The arithmetic

| Attack | Result |
|---|---|
| Equal, opposite and small-order points, with as many equal scalars as a plan permits | Correct with all three kernels: `TestWindowSumsOfChosenPointsAndScalars`. Each failed addition has a zero denominator, which is detected. |
| A fallback after both streams have partial sums | Correct: `TestLateFallbackCountsNoRowTwice` |
| Random sizes up to 33,000 rows, with runs of 0, 1, -1, s and -s | 874 sums with AVX-512, 549 with AVX2 and 192 with the portable kernel were correct. |
| A bucket that ends at the point of order 2, which the conversion cannot take | It needs the random offset, which is drawn after the points are fixed. |
| The race detector, also on the arithmetic packages | No report from the tests of sums, weights and references |
| The merged check of a submission | Each equation has its own weight. The existing test has opposite errors in E1 and E2 of one proof. |
| The nodes 0 and ∞ | They give the same diagonals, so the proof's format and distribution are unchanged. |

A prover can choose scalars only in an invalid proof, because valid ones depend on its challenges. These are milliseconds for 196,608 terms on three busy cores, in three runs:

| Scalars | AVX-512 | AVX2 | Portable |
|---|---|---|---|
| Uniform | 61 to 103 | 90 to 139 | 308 to 330 |
| All equal | 65 to 81 | 125 to 133 | 405 to 436 |
| 400 distinct values | 83 to 93 | 128 to 146 | 474 to 544 |
| The last 400 equal, so that the sum starts again at its end | 108 to 115 | 192 to 214 | 666 to 678 |

So the worst case that we found doubles the time of a sum, for a proof that is then refused.

**Secrets.** The new variable-time code has the callers of the old public sums. Hint weights reach it only after every range holds the hint, as before. The sums `Σ zs` of a batch of submissions
are now variable-time, after that batch is fixed. The node ∞ passes one vector of exponents to an accumulator without the nonce's mask. The commitments already did so for all eight, and [security.md](../../docs/security.md) states that the permutation indexes memory.

## Ranges by speed

| Question | Result |
|---|---|
| Other weights in two tasks of a round | Each task carries its file's weights. A layout keeps those of 32 rounds, and 16 can run. |
| A wrong row | A cached chunk is used only if all its holders have it with the same weights. Otherwise the batch is read again. |
| A reused secret weight | Each worker has its own seed, and skips an ID that it has summed, also in a chunk with other weights. A wrong sum only makes the verifier read all columns. |
| The permutation | The weights depend on nothing secret. Pads belong to no range, and are taken once. |
| A lying announcement | Each weight is checked, every range has five entries, and a download follows three changes. Only the announcing peer is blamed. |

By count, and not measured: a round that falls back to the nominal weights was cached with the others. A worker then holds up to three quarters more submissions than it owns, while the list is open. That happens only close to the pool's memory limit.

## The schedule

We drew plans in which four liars accuse everybody and claim every offer. They either give their proofs to one honest operator and fall silent, or complain and relay nothing.
Of 24 plans with 600,000 rows none excluded an honest operator, of 64 with 2,000,000 one, and of 48 with 6,000,000 on pools three. The table has 72 further plans on pools, after cb3b9246. The budget is 40 s.

| Schedule | Plans that exclude an honest operator | Mean of the largest honest charge | The largest | Over 180 s | Mean round |
|---|---|---|---|---|---|
| cb3b9246 | 2 | 7.3 s | 40.6 s | 2 | 93.6 s |
| With both rules below | 0 | 4.3 s | 32.3 s | 3 | 94.8 s |

We chose the rules with twelve of these plans, so they are no independent sample. Of 60 plans that we drew afterwards, none excluded an honest operator or missed the deadline, and the largest charge was 23.6 s.

1. **Only a witness leaves a relay early.** For the last list, all peers turned to its origin while that still sent its proof, and its turn ended before it had capacity.
   A last shuffler that withholds its list now costs 142 s at 2,000,000 rows in place of 122, like the first.
2. **An overdue file is excused while an earlier chain is decrypted,** as stages and proofs already were. With only the first rule, the scenario of defect 2 failed: shares go before the copies of a list.

| Variant | Result |
|---|---|
| A holder serves a silent prover's files after its own proof | No change in the plan of defect 2 |
| The last shuffler offers its list to every shuffler | Lower charges in four of six plans, but the two scenarios took 100 and 136 s in place of 91 and 119. Liars claim those copies too. |

| Other attack | Result |
|---|---|
| A proposal that only one operator gets, so that the others seem to lack their input | The timeout starts only at the decision. |
| **Batches that only one honest operator gets** | **Open, and not simulated.** If the four others need over 4 s to fetch them, it accuses them all, and the liars complete the exclusions. That leaves one honest shuffler, which suffices for P6. The liars must send it batches faster than it can serve four copies, which is a flood. |
| A malicious successor's first copy of a proof | Its offer covers 1.25 copies, as before. |
| A liar that reports a restart, to end its diagnosis | It could already answer the diagnosis. |
| The gate | No change touches what it requires. |
| References to control frames | An unknown one closes the liar's own connection. The history and the rate are limited for each connection, and only an equal frame is replaced. |

## The changed tests

The last commit covered is e254f173. Three lost something, and are in [loosened tests](../bugs/loosened-tests.md): the priority of a backfill's verification, the soak test's snapshots, and the simulation's timeout for a key. `TestStalledRelayIsNotBlamed` had got a trickling relay, and has its first form again.

| Tests | Verdict |
|---|---|
| `TestLargeRoundSurvivesAnOperatorThatServesOnlyPadding`, an expected failure | Its plan is now a scenario with a limit. |
| Two tests of pauses in `cascade` | The peer announces its input list, without which the new rule would accuse it first. The limits are the same. |
| The sums of `msm`, the windows of `link` | The same assertions at the new segment sizes, and with the scheduler's own delay |
| `TestAmendmentAppliesThreeLabelsLater` | Its expected settings start from `NewConfiguration`. Every amended field is still a literal. |
| `TestHandoverOfRotatingNetwork` | A roster change now replaces the first key. |
| `testRangeStagedAfterItsPaymentIsNotPaid`, `testEachOutboxStatementFails` | They allow for two concurrent calls, with the same assertions. |
| The verifier's test of a manifest of 64 GiB | It names the new limit of 4 MiB. |
| `TestLookupsAndSummariesOfTwoGenerators` | It also passes `--warm-connections`, with the same assertions. |
| The other changed tests and the simulator | New cases, renamed fields, or moved helpers. Seed counts and the families' limits are unchanged. |

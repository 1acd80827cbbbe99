# Backfill on shared cores stopped the whole operator

Status: fixed

**Found by** an independent model tester of client histories.

**Symptom.** While an operator verified a missed round of 20,000 on cores that another program kept busy, it stopped for up to 3.7 s at a time, and became unready.

**Cause.** The verification ran on threads with nice value 19. The garbage collector stops all goroutines until each thread has run, and the kernel rarely ran those.

**Fix.** The verification has normal priority. It yields by using half of the cores, and one while a round is in progress.

**Cost.** On an idle machine it can take twice as long. One that overlaps a round takes one core from it. Neither was measured. Mixing still uses nice values up to 9.

**Later.** The verification has all cores at nice 9, with [pauses of up to 0.35 s](loosened-tests.md) on shared cores.

**Tests.** `replication.TestVerificationHasBackgroundPriorityAndOneWorkerDuringARound` and `parallel.TestWorkerLimitLeavesNoTaskOut`.
The tester's script needs six cores and was not rerun. A copy scaled to three failed its overload check, so its longest collector pause of 0.01 s is only an indication.

## A limit on the pause

The first test required the normal priority, and its successor only the value 9. Neither measured the pause. `parallel.TestBackgroundLoopPausesItsProcessBriefly` runs a hashing loop and 20 collections
on one core beside two busy processes. It limits the longest pause of a goroutine of normal priority to 375 ms, below the 0.4 s of silence that can leave an operator out of a round.
It counts the pause in the CPU time of the two competitors, so other load and stolen time cannot fail it.

| Nice value | Longest pause in three runs (ms) |
|---|---|
| 0 | 15, 16, 19 |
| 9, as in the product | 67, 73, 84 |
| 14 | 278, 288, 362 |
| 19 | 816, 828, 840, which fails |

We did not return the verification to the normal priority. An operator's own precomputation runs at nice 9 between all rounds, so its pauses would stay. A verification that overlaps a round would
also take a whole core from the round's threads, which have nice values of 1 to 7. More competitors or more threads lengthen the pause: three cores with six competitors gave up to 350 ms.

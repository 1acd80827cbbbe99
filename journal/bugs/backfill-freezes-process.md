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

# The time until the disk is full was too high after traffic grew

Status: fixed

**Found by** an independent model tester of disks.

**Symptom.** After a quiet retention period, an operator reported 8.1 days for a disk that its growth filled in 1.4.

**Cause.** The estimate assumed that each pruned transcript is as large as a recent one.

**Fix.** It now goes through the stored transcripts in the order of their pruning, with their real sizes. While pruning is blocked it assumes none.
That alone still reported 17 days against a measured 3.2, because it counts on the traffic staying level. After the first retention period, the estimate is also limited by the present net growth.

**Cost.** With a retention, one map entry for each retained round, read once a second.

**Test.** `archive.TestEstimateCountsWhatPruningWillFree`.

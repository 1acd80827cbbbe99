# An operator that a full disk had stopped never pruned again

Status: fixed

**Found by** an independent model tester of operating procedures.

**Symptom.** Pruning waited for a mirror, the disk filled, and a write of the database failed. The mirror caught up, but the operator stayed `disk_full` until a manual restart.

**Cause.** The failure closed the archive with everything else. The operator then waited for free space that only pruning could make.

**Fix.** With a retention, it runs the archive alone during that wait, as [a start on a full disk](full-disk-cannot-prune.md) does.

**Cost.** Until the restart, a transcript that is pruned in that time gets 503 in place of 410.

**Test.** `faulttest.TestPruningContinuesAfterTheStoreHasFailedOnAFullDisk`, which fails without the fix.

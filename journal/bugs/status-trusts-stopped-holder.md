# `status` allowed replacing the full disk with the last copy

Status: fixed

**Found by** an independent model tester of the operator's tools.

**Symptom.** Two operators kept all transcripts. A write failed on the full disk of one, and the other then lost its disk. `status` allowed replacing the first disk, which lost the old transcripts at all nine.

**Cause.** After a storage failure the operator stops asking its peers, but its API went on serving their last answers. `status` also took its archive as complete, although it lacked the newer rounds.

**Fix.** The operator forgets those answers, so it reports each of its transcripts as a sole copy, as [one that is cut off](status-ignores-cut-off-sole-holder.md) does. Only a ready operator's archive counts as complete, and such an archive lifts that exception.

**Cost.** Without a complete archive, a stopped operator is named even if others have its transcripts. It is always named if it has evidence.

**Tests.** `replication.TestClosedServiceCountsNoCopyOfAPeer`, and `TestDiskReplacementAdviceWithAHaltedOperator` in `cmd/petrel`.

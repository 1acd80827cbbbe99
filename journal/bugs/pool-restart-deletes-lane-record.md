# A pool deleted its lane record at every restart

Status: fixed

**Found by** a model that [read the code](../reviews/pool-promises.md). A unit test confirmed the deletion; no pool of real processes was restarted 24 times.

**Symptom.** After 24 restarts within one label, a pool kept opening lanes instead of [continuing one](restart-lane-quota.md). From the 32nd it depended on [the path for lost data](lost-disks-use-up-lanes.md), which can fork a lane.

**Cause.** `SetAbstaining` deleted the record at the start of any abstention. A coordinator with batches on its workers abstains at every start, until they have listed their bodies, and also after each layout.

**Fix.** `SetAbstaining` gets the two reasons separately, and only a loss of the coordinator's data deletes the record. Missing bodies cannot fork a lane: a header is synced with the record before a worker gets its signature.

**Cost.** A pool now has the risk that a single process has: an undetected rollback after 24 restarts in one label can fork a lane.

**Tests.** `replica.TestOnlyALossOfDataDeletesTheLaneRecords`, `admission.TestEntryGivesReceiptsAfterMoreRestartsThanItsTipQuota`.

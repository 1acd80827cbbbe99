# Four seconds of write errors discarded an intact database

Status: fixed

**Found by** an independent model tester of disks.

**Symptom.** `fdatasync` failed with EIO for 4 s at five operators. Each restarted during the fault and moved its database away, and no round was published again.

**Cause.** Every EIO from opening Pebble counted as a bad sector, although opening also writes. The restart waited only for free space.

**Fix.** A read-only pass now decides whether the database is damaged, and an error of the writable open only ends the process. The operator restarts itself only after
a synced test write. Read errors had the same flaw. An unreadable database is now kept as `data/unreadable` and tried again every second and at every start, until
the operator has recovered from its peers. If it becomes readable first, the operator restarts with it.

**Cost.** Each start reads the write-ahead logs twice; the time was not measured.

**Tests.** `store.TestWriteErrorAtOpenDiscardsNothing` and `store.TestDatabaseReturnsWhenReadErrorsEnd`.

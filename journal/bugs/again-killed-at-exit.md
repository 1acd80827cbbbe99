# A `submit --again` that is killed as it exits is not resumed

Status: accepted

A model that reviewed the fixes of `submit` found it. An `--again` run prints its receipts, syncs a mark that ends it, and exits. After a kill between the last two steps,
the caller sees a failure and retries, and the retry publishes every payload again.

**No fix is possible.** The same command line must encrypt anew after a run that exited with 0, and must resume after one that was killed. The second process knows only the disk.
The first one's last write precedes its exit, so a kill between the two leaves the disk of a successful run. A parent process that waits for the exit and then writes the mark has the same window itself.
Only a name from the caller separates a retry from a new payment, and `--state FILE` is that name.

**Reduced.** The window is [one sync of one byte](again-sync-failure-publishes-twice.md) and the exit. Without that sync, a power loss after a successful run would make the next `--again` send nothing.

**Test.** `TestRepeatThatIsKilledAfterItsLastSyncCountsAsFinished` asserts the limit.

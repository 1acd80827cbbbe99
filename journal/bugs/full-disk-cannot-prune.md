# An operator with a full disk could not start to prune

Status: fixed

**Found by** an independent model tester of disks.

**Symptom.** An operator that reported `disk_full` used up the rest of its disk. With `retention` set, as the manual advises, its start ended with `the disk is full`.

**Cause.** Pruning ran only after the database was open, and opening needs space to flush the logs.

**Fix.** Such a start now opens the database read-only and runs only the archive, under the usual rules of pruning, until there is room. It exits as before after 40 s without progress.
A reserve was the alternative, but batches, work files and other programs would all have had to respect it.

**Cost.** None on a disk with room.

**Test.** `faulttest.TestStartOnAFullDiskPrunesWhatHasACopy`.

# Restoring the documented backup made an intact `data/` count as lost

Status: fixed

**Found by** an independent model tester of the storage fixes. Release 0.3.0 does not have it.

**Symptom.** An operator's keys and configuration were restored beside its intact data, from a backup that preceded a disk replacement. The data counted as a copy,
and with four peers down no round was published.

**Cause.** The backup included `.last-store-*`, which then named the earlier directory.

**Fix.** The file holds its own inode and birth time, and a copy of it proves nothing. The manual's backup also leaves it out, because `cp` onto the existing file keeps both.

**Cost.** The first start after such a restore cannot notice an earlier directory by that file.

**Test.** `store.TestLastUsedFileFromABackupIsNoLoss`, which fails without the fix.

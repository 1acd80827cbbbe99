# An unwritable `.last-store-*` made every start a loss

Status: fixed

**Found by** a model's review of the fix for [restores in place](restore-in-place.md).

**Symptom.** If the file could not be replaced after a disk replacement, the operator only warned. The file still named the earlier directory, so the
next start, and each one after it, took the intact data for a copy.

**Cause.** The write was tried once, and needed free space and a writable directory.

**Fix.** The file is overwritten in place, and again every second. After a failure, `data/superseded` keeps the outdated content, which then proves no loss.
The file has a checksum, so a torn or damaged one proves nothing either.

**Cost.** While the file cannot be written, only peers can expose an earlier directory that returns.

**Tests.** `store.TestFailedWriteOfTheLastUsedFileIsNoLoss`, which fails without the fix, and `store.TestLaggingOrTornLastUsedFileIsNoLoss`.

# A backup that was restored in place passed as current

Status: fixed

This entry also covers `restored-copy-reuses-inodes`.

**Found by** independent model testers of disks and of changes between releases.

**Symptom.** After `rsync -a --delete backup/ data/`, an operator logged no loss. With the four other signers of five receipts down, it sealed
without their batch, and all five expired. On ext4 without birth times, `rm -r data` and `tar -x` did the same.

**Cause.** The identity covered the inodes and birth times of `data/` and `data/identity`. A restore in place keeps both, and ext4 reuses inode numbers.

**Fix.** The store renames the directory `data/commit-N` after every commit. A backup that lacks even one commit has that directory under a name that
no longer exists, so any tool must create it again. The identity covers the inode and birth time of a file inside it, or its change time where there is no birth
time. A database with fewer commits than `N` counts as restored. A file beside `data/` identifies the directory last used, which exposes an earlier directory that
returns with its inodes. The operator now also clears a loss before its first signature leaves, and not at a later tick.

**Cost.** The data format is version 4, so there is no downgrade. Each commit has one more unsynced rename; its time was not measured. Without birth
times, `chown -R` or `chmod -R` makes the directory count as a copy, which `--trust-data` overrides.

**Tests.** `store.TestRestoreInPlaceIsALoss`, `store.TestEarlierDataDirectoryIsALoss`, `store.TestCurrentDataIsNoLoss` and `store.TestDirectoryOfRelease030OpensWhole`.

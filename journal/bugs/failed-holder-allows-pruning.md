# Peers pruned their transcripts because of a holder whose disk had failed

Status: fixed

An independent model tester of operator tools found it. One operator had no `retention`, and its disk for `data/rounds` hung, or turned read-only after I/O errors. It reported `storage_failed`, yet its peers went on pruning.
After the disk replacement, nobody had rounds 1 to 8.

The operator answered the survey of copies from memory. Only a scan removes a round from that list, and the scan was blocked, or succeeded from the page cache.

An operator now refuses the survey while its probe of `data/rounds` fails for any reason but space, or while a write does not return. Its peers then treat it as absent: they keep their copies, count its own as missing, and still ask it for files.
Reporting an empty list would have made them call a round unobtainable during a fault that may pass. The cost is that a disk which is only read-only also stops the peers' pruning. A hang takes up to 30 s to notice.

The tests are `archive.TestHolderWithAFailedDiskAllowsNoPruning` and `faulttest.TestCopiesOnAFailedDiskDoNotCount`.

# The mirror ignored a failed sync

Status: fixed

An independent model tester of the audit tools found it on release 0.3.0. The disk refused writes during one download. `mirror` reported the round as mirrored, and after a remount most of its files held zeros.

Any error of the first download started a second pass, which kept the files and synced them again. Linux reports a write-back error once, so the second sync succeeded.

A failed sync is now a local failure, which ends the download, and it deletes the files, so that a rerun cannot accept them from the page cache. `export` shares the code. `mirror --from A` compares the hashes of mirrored rounds, and so repairs a round that an earlier release left in this state.

Cost: the round is downloaded again. Test: `TestExportFailsAndKeepsNoFileAfterAFailedSync` in `client`, in which the sync fails on a path that cannot be opened.

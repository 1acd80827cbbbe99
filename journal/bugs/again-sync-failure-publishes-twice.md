# A `submit --again` that failed in its last sync was not resumed

Status: fixed

An independent model tester of wallets made the last `fsync` of the state file fail. The command exited with 1, and its rerun published the payload again.

**Cause.** The mark that ends a run was written before the first sync of the receipts, and stayed readable after that sync had failed.

**Fix.** The receipts are synced first. If the mark's own sync fails, the mark is truncated before the error is returned. If that fails too, the run succeeds, so that nobody retries it.

A kill after that mark [remains open](again-killed-at-exit.md).

**Cost.** One more sync for each `--again` run.

**Test.** `TestRepeatIsConcludedOnlyIfItsSyncsSucceed`.

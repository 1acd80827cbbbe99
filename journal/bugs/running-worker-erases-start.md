# A running worker without `After` paid the earlier program's rounds

Status: fixed

**Found by** an independent model tester of fixes. A worker without `After` waited out an outage on a new store, while a second one recorded that option. The first then erased the record, and in Go paid a round again.

**Cause.** A worker looked for the record only at its start. The commit that stores it keeps the checkpoint's sequence, so the first worker saw no conflict.

**Fix.** In both SDKs, each round's commit also compares the recorded start. The worker then stops with `ErrEarlierInput`. A second tester found that the first version missed a running worker with another `After`.

**Cost.** None.

**Tests.** `payout.TestRoundExceptions/*/RunningWorker` and `payout-recovery.test.js`.

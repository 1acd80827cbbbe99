# A payout worker with tokens held every input ID of a round

Status: fixed

**Found by** a model that [read the code](../reviews/release-pools.md), in both SDKs. No payment was wrong.

**Symptom.** The manual promises that a worker with an outbox holds no list, and that its commit is small. With tokens, the TypeScript loop built a set of all IDs while it held the checkpoint's lock.

| 6,000,000 rows in Node.js, with a mock store and verifier; three runs each | Before | After |
|---|---|---|
| Largest memory | 1,118 to 1,184 MiB | 121 MiB |
| Time inside the commit | 5.9 to 8.4 s | 1 ms or less |

Go held two copies of the IDs, which is 480 MB by calculation.

**Cause.** Staging collects the inputs without a charge, and with tokens that is all of them. The settlement then dropped the list.

**Fix.** With tokens, the loop collects them only for a round that it may skip.

**Tests.** `payout.TestWorkerWithTokensKeepsInputIDsOnlyOfARoundThatItMaySkip`, and `payout-staging.test.js`.

# A follower ended with `pruned` while the only holder restarted

Status: fixed

**Found by** an independent model tester of fixes, from the code. A quorum has pruned a round, and the one operator that keeps it restarts. Payout workers and the other followers of both SDKs ended at once.

**Cause.** A quorum's `pruned` was final, however briefly the other operators had been down. Waiting for all of them [held a worker for ever](pruned-round-hang.md).

**Fix.** While an operator is unreachable or recovering, a follower retries for half of the retry timeout, which is 30 s. After a wait in vain it skips the wait until a whole timeout has passed without such a round, so a list in `PayPrunedRounds` waits once.

**Cost.** With a stopped operator, a follower reports a pruned round 30 s later. A longer outage of the holder still ends it.

**Tests.** `client.TestFollowerWaitsForARestartingHolder`, `TestFollowerWaitsOnceForAStoppedHolder` and `verify-sources.test.js`.

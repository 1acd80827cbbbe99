# A stopped monitor called a verified round unverified

Status: fixed

**Found by** an independent model tester of the operator's tools, as a regression from [an earlier fix](monitor-restart-skips-other-transcripts.md).

**Symptom.** The monitor reported a round as `verified`, and stopped before it had checked that round's other transcripts. The operators pruned the round, and each later run exited with 4.

**Cause.** The state saved such a round like an unverified one.

**Fix.** Its entry has the optional member `is_verified`. The next run tries it once an operator answers, and drops it if they do not deliver it. A tester found that a first version also dropped it after `invalid` or a local failure; both now keep it for a retry.

**Cost.** Release 0.3.0 cannot read `monitor.json` while it has such an entry.

**Tests.** `TestVerifiedRoundStaysVerifiedAfterAStopAndPruning` and `TestInvalidEventOfARepeatedRoundIsFollowedByVerified` in `cmd/petrel`. Only the tester's script covers the local failure.

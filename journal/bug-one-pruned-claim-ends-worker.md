# One operator's `pruned` ended followers during an outage

Status: fixed

Independent model testers of wallets and auditing let the only reachable operator serve a manifest and claim that its files were pruned. The payout worker, `mirror` and both `--follow` commands exited.

**Cause.** The number of claims needed was capped at the number of operators asked, and only the one that had offered the file was asked.

**Fix.** It always takes a quorum, unless the caller has selected one operator.

**Cost.** While fewer than a quorum answer, a follower waits instead of reporting a round that really is pruned.

**Test.** `TestOneClaimThatFilesArePrunedEndsNoFollower`.

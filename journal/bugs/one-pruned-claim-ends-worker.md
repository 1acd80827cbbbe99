# One operator's `pruned` ended followers during an outage

Status: fixed

Independent model testers of wallets and auditing let the only reachable operator serve a manifest and claim that its files were pruned. The payout worker, `mirror` and both `--follow` commands exited.

**Cause.** The number of claims needed was capped at the number of operators asked, and only the one that had offered the file was asked.

**Fix.** It always takes a quorum, unless the caller has selected one operator.

**Cost.** While fewer than a quorum answer, a follower waits instead of reporting a round that really is pruned.

**Test.** `TestOneClaimThatFilesArePrunedEndsNoFollower`.

A quorum's true `pruned` also ended them if the only holder of the round answered 429 or 503 once, as an independent model tester of auditing had read in the code. The Go client now retries such an operator until its retry timeout, as the TypeScript one does. One lying operator can thus delay that verdict by a minute. Test: `TestBusyHolderOfAPrunedRoundIsAskedAgain`.

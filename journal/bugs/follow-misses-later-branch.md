# A running follower missed a fork whose other branch published later

Status: fixed

An independent model tester of wallets let four operators serve a second branch, a few seconds behind the first. `outputs --follow` went on without a word.

**Cause.** Each round was compared once, when the first operator had it. An operator that lacked it then was never asked again.

**Fix.** Such an operator is asked for its latest header, so the conflict shows by the next round. The comparison's grace period now also applies to operators that have failed before, which were otherwise cut off by every faster quorum.

**Cost.** While an operator is frozen, each comparison takes up to 500 ms longer. The transcript's download runs meanwhile.

**Test.** `TestFollowerFindsABranchThatPublishesLater`.

The TypeScript client also compares the latest header of an operator that lacks the round, at up to 500 ms a round beside a frozen operator. Its test is in `sdk/typescript/test/client-sources.test.js`.

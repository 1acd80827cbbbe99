# A lookup missed a fork whose other branch was two rounds behind

Status: fixed

**Found by** an independent model tester of the clients. Four operators served a conflicting header of round `L-2` as their latest. Both SDKs called a submission with label `L` expired, and that branch then published it.
A follower that started after the conflicting round had the same gap.

**Cause.** A client compares only the headers of equal and adjacent rounds, and never fetched round `L-2` from the other operators.

**Fix.** If an operator lacks a compared round, both SDKs fetch the round of its latest header from the operators that have answered.

**Cost.** While an operator lags, one more request to each of the others, with a limit of 3 s.

**Tests.** `client.TestForkIsFoundInABranchThatIsSeveralRoundsBehind` and `client-read.test.js`.

# `AbandonNetwork` went ahead although operators had shown a working network

Status: fixed

**Found by** an independent model tester of the clients. With five paused operators, the check took 12.1 s in Go and 13.1 s in TypeScript, and any failure within its 15 s allowed the abandonment.
A test then showed the consequence: the operators reported an unconsumed round, the next request failed, and the charges were refunded.

**Cause.** Four requests, each of which waits 3 s for silent operators, shared one timeout. A failed comparison of headers had the same effect as a fork.

**Fix.** Each of the three steps has its own 15 s. Once the latest round shows that the network works, only a fork or `Force` allows the abandonment. A stalled network needs no comparison.
A second tester found that an unusable proxy variable, with which nothing is sent, also allowed it. Both SDKs now return such a local failure.

**Cost.** The check can take 45 s.

**Tests.** `payout.TestAbandonNetwork/FailedComparison` and `/LocalFailure`, and `payout-recovery.test.js`.

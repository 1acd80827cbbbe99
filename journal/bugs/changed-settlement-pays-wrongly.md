# A function that changed its settlement paid twice, or nobody

Status: fixed

**Found by** an independent model tester of the payout fixes. A wallet's function filtered or consumed its list of outputs in place, and PostgreSQL then chose the settlement as the victim of a deadlock.
The [retry](deadlock-ends-worker.md) paid nobody in TypeScript, and the last outputs twice in Go. Even in 0.3.0, a Go function that consumed `Expired` as a queue refunded the same charge in every round.

**Cause.** The function shared its lists with the loop, which reuses them for a retry, and with the store, which reuses them for the probes of `SetAsideRounds` and to record the outcomes.

**Fix.** The loop gives each attempt of a store its own copy of the settlement, payload bytes included, and the SQL stores do so for each call of the function. `Settlement.Clone` does that for a wallet's own Go store.

**Cost.** Two copies of the outputs, 15 MB each for a round of 60,000, and one for each probe.

**Tests.** `payout.TestWalletMayChangeItsSettlement` and `payout-recovery.test.js`.

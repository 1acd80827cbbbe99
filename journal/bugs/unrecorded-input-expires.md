# An uncharged input that 0.3.0 had paid still read as `expired`

Status: fixed

**Found by** the model that led the fixes, in the cost note of [the first fix](outcome-expired-for-paid-withdrawal.md). After the upgrade, a device could withdraw such a payload again.
A charge that was added after its submission was paid, in the last round before the upgrade, was also refunded.

**Cause.** A worker of 0.3.0 writes no row for an uncharged input, and its store does not say whether `AllowUnchargedInputs` was set.

**Fix.** The checkpoint has the interval of rounds whose inputs are recorded. It has both ends, because a TypeScript worker of 0.3.0 keeps unknown members while it advances the header.
Outside it, an uncharged submission gives `ErrUnrecordedRound`, and a charge expires only after the worker has searched its rounds. Each settlement extends the interval backward along the header chain.

**Rejected.** A permanent error would strand every device whose request met the back end's restart. Separate commits for the old rounds would call wallets' functions without a header, which they take for an abandonment.

**Cost.** Up to 5 s and about one full round's rows for each settlement, until the first round is reached. Writing 60,000 such rows held SQLite's lock for 1.0 to 1.6 s (two runs on one busy core). At 60,000 inputs a round, that takes as long as the store ran on 0.3.0, newest rounds first.
A closed network keeps the error, because its checkpoint has no header. `Abandon` reads no round, so before the first new settlement it still refunds such a late charge; that only undoes its debit.

**Tests.** `payout.TestRoundsOfRelease030` and `payout-outcomes.test.js`. Both SDKs also open the dumps of a Go and a TypeScript store of 0.3.0, on both databases.

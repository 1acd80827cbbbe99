# A full SQLite database set a valid output aside

Status: fixed

**Found by** a model that listed the faults that no test of the stores injected. In a round of `SetAsideRounds`, two of three payments fitted into the database. Both SDKs committed those,
and recorded the third as refused by the wallet, so no settlement would ever pay it.

**Cause.** Only PostgreSQL's errors were told from a refusal. SQLite was assumed to end the transaction on a full disk, but it undoes only the statement if that one keeps a statement journal.

**Fix.** SQLite's result codes for locks, memory, I/O and space also end the settlement. In Go that needs an error with the method `Code`, as `modernc.org/sqlite` returns.

**Cost.** None.

**Tests.** `payout.TestSetAsideRounds/FullDatabase` and `payout-recovery.test.js`.

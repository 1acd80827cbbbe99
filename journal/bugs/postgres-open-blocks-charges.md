# Opening a PostgreSQL store made every charge wait

Status: fixed

**Found by** independent model testers of both SDKs. When a process started during a slow debit or settlement, unrelated charges took 25 s.

**Cause.** `CREATE INDEX IF NOT EXISTS` locks the table before it finds the index, and new writers queued behind it.

**Fix.** Opening a store looks each relation up, and creates only missing ones. The TypeScript store also marks the charges after the callback, as Go does.

**Cost.** Five more queries at each start.

**Tests.** `payout.TestPostgreSQL` and `payout-outcomes.test.js`.

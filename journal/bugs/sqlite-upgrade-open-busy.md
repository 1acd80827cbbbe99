# The first `Open` of a 0.3.0 SQLite store failed beside a writer

Status: fixed

**Found by** an independent model tester of the clients: 4 of 10 starts beside a busy back end failed at once with `SQLITE_BUSY`.

**Cause.** One transaction found the old tables, which is a read, and then created a new one. SQLite does not wait for the write lock after a read.

**Fix.** Each relation has its own transaction. TypeScript takes the lock first, and was not affected.

**Cost.** Four more transactions at each start.

**Test.** `payout.TestSQLite/OpenDuringWrite`.

# A full disk made a Go worker pay withdrawals twice

Status: fixed

**Found by** an independent model tester of the example wallet. A settlement of 60,000 withdrawals met a full disk, and after the restart up to 403 recipients had two coins.
The same tester made a device forget its withdrawal with one failed read (`device-read-error-withdraws-twice`).

**Cause.** After such errors SQLite rolls the transaction back by itself. `database/sql` does not notice, so every later statement on the `*sql.Tx` was committed
alone. The example went on after its first error, and the store did not protect any other wallet that does.

**Fix.** On SQLite, a callback now gets a proxy of the transaction (`sqlstore/guard.go`). After a failed statement it runs only `ROLLBACK TO`, as PostgreSQL does,
and the transaction fails even if the callback ignores the error. PostgreSQL needs no proxy. There, an error that the driver raises without reaching the server
leaves the transaction open and atomic.

A driver with a commit hook [no longer needs the proxy](sqlite-guard-breaks-callbacks.md).

**Cost.** With the proxy, `tx.Stmt` refuses a statement that was prepared on the `*sql.DB`, and a callback needs a savepoint to survive a constraint error. The time is not measured.

**Tests.** `payout.TestTransactionEndsAtFirstError` and `wallet.TestFailedStatementChangesNoRecord` fail each statement in turn.
`payout.TestFullSQLiteDatabaseStoresNothing` fills a database. The ledger test rolls a settlement back at each table.

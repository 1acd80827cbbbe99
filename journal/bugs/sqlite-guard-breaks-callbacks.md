# The SQLite guard fails Go callbacks that worked in 0.3.0

Status: fixed

**Found by** an independent model tester of the payout fixes. Two of nine styles of debit failed with an error: `ROLLBACK TO` after a comment, and `tx.Stmt` with a statement of the wallet's `*sql.DB`.
A model review added a query whose context is cancelled while its rows are open.

**Cause.** The callback's transaction belonged to a proxy `*sql.DB`, so `database/sql` refused statements of the real one.

**Fixed part.** If the driver has `RegisterCommitHook`, as `modernc.org/sqlite` does, the callback gets the real transaction. The hook refuses every commit until the callback has ended,
and for good once the [rollback hook](sqlite-savepoint-breaks-settlements.md) has fired. So [nothing is committed on its own](full-disk-pays-twice.md), and a handled constraint error works as in 0.3.0. The proxy now allows comments and a cancelled query.

**Cost.** With the hook, the store cannot see a failure that leaves the transaction open, so a callback must return it, as in 0.3.0. A wallet's own commit and rollback hooks are removed. `github.com/mattn/go-sqlite3` needs cgo and was not run.

**A driver without the hook.** Release 0.4.0 kept the proxy for it, because paying twice is worse than a refused statement. `database/sql` compares the two `*sql.DB` before any driver code runs,
so no proxy can accept that statement, and the real transaction needs a guard in plain SQL. Three were run on `modernc.org/sqlite`, with a full rollback and then two ignored writes, and each failed:

| Guard | Result |
|---|---|
| A write statement that stays unfinished | `SAVEPOINT` fails, and both writes were committed. |
| `query_only`, turned off inside the transaction | The rollback does not turn it on again, so both writes were committed. |
| Temporary triggers that need a row of the transaction | They stop the write to a plain table. SQLite refuses a trigger on a virtual table, and that write was committed. |

The proxy is now deleted, and `Open` refuses such a driver with a message that names the hooks. Keeping the proxy alone would have broken `tx.Stmt` and handled constraint errors for every SQLite wallet.
Keeping both meant two guards with different rules, selected by a detection that no user sees. A wallet with a tracing wrapper gives the store a second, plain `*sql.DB`.

**Tests.** `payout.TestSQLite`. Its cases `PreparedStatement`, `CancelledQuery` and `DriverWithoutHook` cover this.

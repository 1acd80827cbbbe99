# The SQLite guard fails Go callbacks that worked in 0.3.0

Status: open

**Found by** an independent model tester of the payout fixes. Two of nine styles of debit failed with an error: `ROLLBACK TO` after a comment, and `tx.Stmt` with a statement of the wallet's `*sql.DB`.
A model review added a query whose context is cancelled while its rows are open.

**Cause.** The callback's transaction belonged to a proxy `*sql.DB`, so `database/sql` refused statements of the real one.

**Fixed part.** If the driver has `RegisterCommitHook`, as `modernc.org/sqlite` does, the callback gets the real transaction. The hook refuses every commit until the store has released its own savepoint,
which proves that SQLite has not rolled back. So [nothing is committed on its own](bug-full-disk-pays-twice.md), and a handled constraint error works as in 0.3.0. The proxy now allows comments and a cancelled query.

**Cost.** With the hook, the store cannot see a failure that leaves the transaction open, so a callback must return it, as in 0.3.0. A wallet's own commit hook is removed. `github.com/mattn/go-sqlite3` needs cgo and was not run.

**Open part.** A driver without the hook keeps the proxy, because paying twice is worse than a refused statement. Three replacements in plain SQL were rejected on paper: an unfinished write statement blocks commits but also
`SAVEPOINT`, `query_only` is not undone by a rollback, and triggers miss virtual tables.

**Tests.** `payout.TestSQLite`, whose case `PreparedStatementWithoutHook` is expected to fail.

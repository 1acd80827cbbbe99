# The SQLite guard fails Go callbacks that worked in 0.3.0

Status: open

**Found by** an independent model tester of the payout fixes. Two of nine styles of debit failed with an error: `ROLLBACK TO` after a comment, and `tx.Stmt` with a statement of the wallet's `*sql.DB`.

**Fixed part.** The pattern for `ROLLBACK TO` allowed only white space before it. Both SDKs now skip leading comments, which their savepoint tests check.

**Open part.** The callback's transaction belongs to a proxy `*sql.DB`, so `database/sql` refuses statements of the real one. Nothing is stored, and `tx.Prepare` works. No fix was tried: SQLite's commit and rollback hooks could replace the proxy, but they differ by driver, and the store imports none.

**Test.** `TestSQLiteCallbackUsesPreparedStatement` is an expected failure.

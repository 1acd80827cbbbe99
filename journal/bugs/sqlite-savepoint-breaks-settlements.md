# The Go store's savepoint failed transactions that worked in 0.3.0

Status: fixed

**Found by** an independent model tester of the payout fixes, on SQLite. A debit that left a `RETURNING` row unread always failed. A settlement of 60,000 refunds among two million balances
used 116 MB of `TMPDIR` instead of 0.4 MB, and failed if it had less room. Nothing was lost.

**Cause.** The [guard against SQLite's own rollback](sqlite-guard-breaks-callbacks.md) put a savepoint around each transaction, and took its release for proof that the transaction was still open.
SQLite refuses a release while a write statement is unfinished, and copies each page that changes under a savepoint to a temporary file.

**Fix.** The driver's rollback hook reports a rollback, so there is no savepoint. Only a round in `SetAsideRounds` still uses them.

**Cost.** A wallet's own rollback hook is removed, like its commit hook.

**Test.** `payout.TestSQLite/UnreadReturningRow` fails with any savepoint around the callback. The tester's reproduction checked the temporary file.

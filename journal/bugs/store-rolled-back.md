# A restored database repeats settlements

Status: open

**Found by** a model that read the manual for warnings that stand in place of a fix. After a restore, or a failover to an asynchronous replica, the worker settled the lost rounds again.
Balances in the same database stay right, but another system is told to pay or refund twice. A lost charge stops the loop, and a lost `Abandon` lets it pay what was refunded.

**Fixed part.** The loop and both SQL stores remember the latest checkpoint, and stop with `ErrRolledBack` if the database has fewer rounds or lacks a closure. `GuardAgainstRollback` keeps that copy
in a file, so it outlives a restart; all examples use it. The copy is read before the database and written after the commit, so concurrent workers raise no false alarm.

**Rejected.** Refusing charges after a rollback: a device that repeats its request is what brings a lost charge back. PostgreSQL's timeline: it also changes at a failover that loses nothing.
Writing the file before the commit: every crash during a commit would look like a rollback. A default path: a library cannot know which disk outlives a restore.

**What remains, and why.** Take two histories. In one, a round is settled, and then the database, the file and the process all return to their earlier state. In the other, the worker was simply down.
Every input of the worker is the same in both, since operators know nothing of a wallet. It must settle the round in the second, so it does in the first. The same holds for a kill between a commit
and the file's write, followed by a restore. No check brings back a lost charge.

**Cost.** One synced file for each settlement. A deliberate restore needs a restart and the removal of the file.

**Tests.** `payout.TestRolledBackStore`, `wallet.TestWallet/RestoredLedger` and `payout-recovery.test.js`. `payout.TestOpenBugs/RestoredStore` is expected to fail.

# A restored database repeats settlements

Status: open

**Found by** a model that read the manual for warnings that stand in place of a fix. After a restore, or a failover to an asynchronous replica, the worker settles the lost rounds again.
Balances in the same database stay right, but another system is told to pay or refund twice. A lost charge stops the loop, and a lost `Abandon` lets it pay what was refunded.

**Why the store cannot fix it.** The database is the store's only memory. A worker that starts on a restored copy reads exactly what it would read if the lost
transactions had never happened, and in that case it must settle those rounds. The operators do not know what a wallet has settled. A mark outside the database would
only move the question to that mark, and would not bring back lost rows. It was not tried.

**What changed.** Commits now wait for a synchronous standby in every case. The guide gives an idempotency key for refunds and a procedure after a restore, in which
`PayUnchargedRounds` passes a round with a lost charge.

**Test.** `payout.TestOpenBugs/RestoredStore` is expected to fail.

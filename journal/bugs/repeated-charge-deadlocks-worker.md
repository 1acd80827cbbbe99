# Repeated charges deadlock with the payout worker on PostgreSQL

Status: fixed

**Found by** an independent model tester of the payout fixes. A back end repeated 100 pending charges in one transaction while the worker settled their round, and `payout.Run` ended with SQLSTATE 40P01. No release had the bug.

**Cause.** To wait for a synchronous standby, a repeat updated the row of its charge. The worker locks the same rows in another order.

**Fix.** Both SDKs insert and delete a row whose key is the transaction's ID, which no other transaction locks. A deadlock on the wallet's own rows still ends the loop.

**Cost.** One more statement for each repeat or expired outcome. The time is not measured.

**Test.** `TestPostgreSQL/OpenRepeatedCharge` settles a round during an open repeat. The standby tests of both SDKs are unchanged.

# A repeated charge did not wait for the synchronous standby

Status: fixed

**Found by** an independent model tester of the PostgreSQL store. A charge timed out while the standby was cut off. Its repeat succeeded at once, and the failover lost it.

**Cause.** A cancelled commit is visible on the primary. The repeat only read that row, and a transaction without a write waits for no standby.

**Fix.** In both SDKs, a repeated charge rewrites its row. So does every answer of `expired`, and a repeated `Abandon` rewrites the checkpoint.
A model tester of the clients read the same mistake in SQLite, where a killed process can leave a commit unsynced. No power loss was reproduced, but a repeated
charge or `Abandon` now writes there too (`payout.TestRepeatedCallsSyncSQLite`).

**Cost.** Those calls now pay for a durable commit, and wait while the standby is away or a settlement holds their row. The time is not measured.

**Tests.** `payout.TestRepeatedCallsWaitForTheStandby` and `payout-outcomes.test.js`.

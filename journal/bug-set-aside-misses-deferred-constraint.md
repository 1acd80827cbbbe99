# `SetAsideRounds` could not pass a violation of a deferred constraint

Status: fixed

**Found by** an independent model tester of the clients. One of three payloads violated a foreign key that is `INITIALLY DEFERRED`. The loop stopped although the round was listed, and paid nothing.

**Cause.** Such a constraint fails only the commit, which no probe reaches.

**Fix.** In both SDKs, each probe ends with those checks: `SET CONSTRAINTS` in PostgreSQL, and `foreign_key_check` in SQLite.

**Cost.** In SQLite, each probe reads every table that has a deferred foreign key.

**Tests.** `payout.TestSetAsideRounds/*/DeferredConstraint` and `payout-recovery.test.js`.

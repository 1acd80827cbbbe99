# `SetAsideRounds` could not pass a violation of a deferred constraint

Status: fixed

**Found by** an independent model tester of the clients. One of three payloads violated a foreign key that is `INITIALLY DEFERRED`. The loop stopped although the round was listed, and paid nothing.

**Cause.** Such a constraint fails only the commit, which no probe reaches.

**Fix.** Both SDKs probe the whole remaining settlement with those checks: `SET CONSTRAINTS` in PostgreSQL, and `foreign_key_check` in SQLite. Only if it fails do they bisect again with them,
and they stop if that refuses each of several outputs.

**Failed attempt.** The first version checked every probe. A tester of that fix saw that probes have no charges, so a constraint between payments and charges refused every output.

**Cost.** One more call of the function. In SQLite, each check reads every table that has a deferred foreign key.

**Tests.** `payout.TestSetAsideRounds/*/DeferredConstraint` and `payout-recovery.test.js`.

# A PostgreSQL restart crashed TypeScript back ends and workers

Status: fixed

**Found by** an independent model tester of the TypeScript SDK. Both processes ended with an unhandled `error` event.

**Cause.** `pg.Pool` emits the error of an idle connection on the pool, which had no listener.

**Fix.** `wrapPostgres` adds one. The pool has already dropped that connection.

**Cost.** None.

**Test.** `payout-transactions.test.js` terminates an idle connection.

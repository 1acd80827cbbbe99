# A settlement's `query` kept working after the rollback

Status: fixed

**Found by** an independent model tester of the TypeScript SDK. A worker that paid with `Promise.all`, or caught one error, paid 172 to 180 coins for 100.

**Cause.** `query` never checked that its transaction was open. Statements after SQLite's own rollback, or after the store's, were committed alone.

**Fix.** Both wrappers run a transaction's statements one at a time. After a failure they run only `ROLLBACK TO`, and after the callback's end nothing. They wait for
queued statements before `COMMIT` or `ROLLBACK`, and an ignored failure fails the transaction.

**Cost.** A callback must await its statements, and needs a savepoint to survive a failed one. The time is not measured.

**Test.** `payout-transactions.test.js` fails each statement in turn on both databases, with callbacks that ignore errors or run concurrently.

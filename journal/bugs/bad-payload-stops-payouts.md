# One payload that the wallet's callback refuses stops all payouts

Status: fixed

**Found by** a model that read the manual for warnings that stand in place of a fix. Any user can encrypt bytes that a wallet's parser refuses. If the callback returns that error, every restart meets it again. No money is lost.

**Fix.** The documented way is now [an outbox](../payout-outbox.md). A settlement calls no function of the wallet, and a payment that the wallet refuses stays in the outbox and is offered again.
So the store need not tell a bad payload from an outage. The rest of this entry is about a store with a callback, whose contract is still that it accepts any payload.

**With a callback.** For a round in `SetAsideRounds`, both SQL stores bisect the outputs inside savepoints, pay the accepted ones, and keep each refused one in `petrel_refused_outputs`. A failure without any output,
and the errors of PostgreSQL and [SQLite](full-sqlite-sets-output-aside.md) for locks, timeouts and resources, set nothing aside. In TypeScript each probe has its own `query`, because a task of a failed `Promise.all` would otherwise write after the rollback.

An independent model tester found that the first version missed two outputs that conflict only with each other, since both halves passed. The halves are now joined and probed again.
Keeping the writes of accepted probes would be cheaper, but a function that writes one row for each round would then refuse all later outputs.

**Why it is not the default.** The store sees only an error for one output. A callback that always refuses that output gives the same errors as one whose remote check is down for a while, for any finite number of tries.
A default that goes on in the first case leaves a valid withdrawal `published` and unpaid in the second. Offering the output again later does not mend that: a callback that skips a round it has seen would
accept it without paying. A stop loses nothing, and listing the round is a person's statement that the error is permanent.

**Cost.** In a listed round, about 50 more calls for each refused output among 60,000 (computed, not measured). One more table.

**Tests.** `payout.TestSetAsideRounds` and `payout-recovery.test.js`. `payout.TestOutbox/RefusedPayloads` replaces the expected failure `TestOpenBugs/RefusedPayload`.

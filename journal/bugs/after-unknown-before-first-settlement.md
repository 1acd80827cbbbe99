# A store that started with `After` debited a paid withdrawal again

Status: fixed

**Found by** an independent model tester of the clients. An earlier program had paid round `L`. Until the new worker had consumed round `L+1`, `GetOutcome` called a withdrawal of round `L` `unknown`,
so the device asked for its signature again, and `AddCharge` debited it a second time.

**Cause.** `After` stayed in the worker's memory until its first round. The store also checked for an unread round only once a label was decided, which `L` is not.

**Fix.** In both SDKs the worker commits the number of that round at its start, before it asks any operator. The store then answers `ErrBeforeStart` for each label up to it that has no charge.
The commit chooses no network and counts no step, so a restart can still correct `After`. The SQL stores do not show it to the wallet's function, which would take a settlement without a header for an abandonment.

An independent model tester of this fix showed that a restart without `After`, before the first round, erased that number and paid round `L` again. Such a worker now stops with `ErrEarlierInput`.

**Rejected.** Recording the inputs of round `L` as published: that needs the operators, and would be wrong after a correction of `After`.

**Cost.** Charges with label `L` must be imported before the worker starts, as the guide already said. A new submission with that label is refused one round earlier.

**Tests.** `payout.TestRoundExceptions/*/BeforeTheFirstRound` and `payout-outcomes.test.js`.

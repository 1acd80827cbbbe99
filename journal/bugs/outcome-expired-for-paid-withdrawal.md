# `GetOutcome` said `expired` for a paid withdrawal

Status: fixed

**Found by** an independent model tester of the documented limits. A device whose withdrawal an earlier worker had paid asked the new store, heard `expired`, and withdrew again.
A store gave the same answer for an uncharged input that it had paid itself.

**Cause.** Both stores took a missing row with an old label for an expiry.

**Fix.** A settlement writes a `published` row for each uncharged input that it pays. The checkpoint records the round after which the store started, and a label up to
that round gives `ErrBeforeStart`. For a checkpoint of 0.3.0 that round is inferred, as the rounds for which the store has no commit. If such a store has also
abandoned a network, the count applies to each network that it started, which errs toward `ErrBeforeStart`.

**Cost.** With `AllowUnchargedInputs`, the store grows by one row for each uncharged input. Uncharged inputs that 0.3.0 paid needed [a second fix](unrecorded-input-expires.md).

**Tests.** `payout.TestRoundExceptions` and `payout-outcomes.test.js`. Both also open the dump of a store that 0.3.0 wrote.

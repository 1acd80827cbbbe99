# After the abandonment of a predecessor, its paid withdrawals were `expired`

Status: fixed

**Found by** an independent model tester of clients. A store starts with `After` in a successor, and abandons the predecessor to refund its imported charges.
Every withdrawal of the predecessor without a row then had the outcome `expired`, so a device repeated a paid one.

**Cause.** Only [the abandonment itself](abandon-refunds-imported-charges.md) knew that the network can precede the store's start. To `GetOutcome` it was a closed network without any round.

**Fix.** Both SDKs record 2^53-1 as that network's `started_after`, so such a submission gives `ErrBeforeStart`.

**Cost.** The store cannot tell an unrelated network from an earlier one, so the uncharged submissions of that give the same error.
A tester of this fix saw that for a replacement network. An abandonment with a client now exempts a network whose genesis is after the cutoff of `After`.
That time follows from `no_handover`. Once a second network has consumed rounds, the last consumed cutoff takes its place, and while a successor is named there is none.

**Tests.** `EarlierOutcomes` and `LaterNetwork` of `payout.TestAbandonNetwork`, and `payout-recovery.test.js`.

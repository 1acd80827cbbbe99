# `Abandon` refunded charges that the earlier program had paid

Status: fixed

**Found by** an independent model tester of the payout fixes, from the code. A wallet imports its charges, starts the loop with `After`, and the network dies before the next round.
The abandonment then refunded every imported charge, also those that a round up to `After` had published. The guide only warned of it.

**Cause.** Only a round's settlement searches the earlier rounds. An abandonment must work without operators, so it reads none.

**Fix.** Both SDKs refuse with `ErrEarlierInput` while such a charge is pending, also with `Force`. The wallet [marks the paid ones](deleted-import-frees-withdrawal-key.md) by its earlier records, and confirms that with `RefundImportedCharges`.
A refusal alone would have kept the unpaid charges pending for ever. The store knows of the earlier program only once a worker has started with `After`, which needs no operator.
A second tester read that this missed the charges of a predecessor, if `After` is in the successor. The refusal now covers any network of which the store has followed neither it nor its predecessor.

**Cost.** One option. A store that has started with `After` also needs it to abandon an unrelated network with charges.

**Tests.** `ImportedCharges` and `EarlierNetwork` of `payout.TestAbandonNetwork`, and `payout-recovery.test.js`.

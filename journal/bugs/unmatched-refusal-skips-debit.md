# A refusal under an unknown key confirmed a charge without a debit

Status: fixed

**Found by** [an independent model's review](../reviews/payout-outbox.md), before any release. A Go debit function that named its refusal by a login, and not by the charge's
account, left the balance unchanged. `AddCharge` returned nil, so the back end would have released the signature.

**Cause.** The store read the map only at the accounts of the charges. The TypeScript store already checked the keys.

**Fix.** An error under any other key fails the transaction. The group is then halved as after any error, so only the callers concerned get it.

**Cost.** One copy of the map for each group.

**Test.** `payout.TestCharger`, case `UnknownAccount`.

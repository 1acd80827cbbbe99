# The example's device reports a paid withdrawal as expired

Status: fixed

**Found by** an independent model tester of the payout fixes. A device without tokens lost its storage and repeated a paid withdrawal. After ten refusals it printed "expired; the account is not charged". No release had the bug.

**Cause.** Each refused submission stayed saved and expired. `/outcome` answered for that submission and ignored the withdrawal key.

**Fix.** In place of an expiry, `/outcome` returns `ErrRepeatedWithdrawal` while a pending or published submission has the key. It does not return that submission's outcome, because the key omits the recipient, who may differ.

**Cost.** One more query for each expiry. The time is not measured.

**Test.** `testDeviceWithoutStorageIsNotDebitedAgain` in examples/wallet.

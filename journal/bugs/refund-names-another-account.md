# A refund named another account than its charge

Status: fixed

**Found by** an independent model tester of the payout stores. For an account with a lone surrogate, a repeated charge was refused, and the refund had U+FFFD in its place.

**Cause.** The drivers replace a lone surrogate when they encode the text.

**Fix.** `addCharge` refuses such an account before the debit. Go refuses invalid UTF-8, which a TypeScript worker would read as another text.

**Cost.** A Go wallet that stored raw bytes as accounts in SQLite must encode them.

**Tests.** `payout-outcomes.test.js` and `payout.TestRefusedCharges`.

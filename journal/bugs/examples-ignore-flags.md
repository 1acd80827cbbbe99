# The Go examples ignored the flags after a positional argument

Status: fixed

**Found by** an independent model tester of fixes, from the code. `wallet withdraw -to carol smith -amount 10` meant one coin for `carol`, and `ledger pay -skip-round 1` skipped nothing.

**Cause.** Package `flag` stops at the first positional argument, and neither program looked at the rest.

**Fix.** Both print their usage and fail. So does `ledger.js`, which ignored surplus words.

**Cost.** None.

**Tests.** `TestWallet/PositionalArgument`, and the first step of `TestEachWithdrawalIsPaidOrRefundedOnce`.

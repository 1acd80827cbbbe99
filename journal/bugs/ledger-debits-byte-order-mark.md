# The ledger examples debited an account with a byte order mark

Status: fixed

**Found by** an independent model tester of clients. If the input of `charge` began with that mark, both examples made it part of the first account's name. A blank line ended them.

**Cause.** They split the raw line.

**Fix.** They trim the mark and white space, and skip empty lines.

**Cost.** None.

**Test.** The input of `TestEachWithdrawalIsPaidOrRefundedOnce` now has all three.

# `wallet keygen` and `wallet recover` could not finish on a rerun

Status: fixed

**Found by** an independent model tester of wallets (`keygen`) and a model review (`recover`). After a kill between its two files, `keygen` failed for good. `recover` refused one of two paid tokens
with the same `-id` and `-to` but different amounts.

**Cause.** `keygen` took its own first file for an older key. The device stored a withdrawal under its serial number, which does not depend on the amount.

**Fix.** `keygen` links each file once it is complete, and derives a missing `public.json`. `recover` stores the second withdrawal under a key with its amount.

**Cost.** None.

**Tests.** The cases `InterruptedKeygen` and `RecoveryOfTwoAmounts` of `wallet.TestWallet`.

# `wallet recover` gave up when the lost device's submission expired

Status: fixed

**Found by** an independent model tester of the example wallet. The command waited for the expiry, and then exited with a refusal that no longer held.

**Cause.** The device asked for the signature only once.

**Fix.** If the refusal was about another live submission and the outcome becomes `unknown`, the device asks again.

**Cost.** None.

**Test.** `wallet.TestWallet`, "recovery outlasts a lost submission".

# `SetAsideRounds` set valid outputs aside

Status: fixed

**Found by** an independent model tester of clients. A wallet credited a clearing account for each published charge, and debited it for each output. With one invalid payload among six, both SDKs committed six refused outputs.
A damaged index page in PostgreSQL had the same result.

**Cause.** The probes had no charges, so each one overdrew that account. The list of database faults lacked the SQLSTATE class `XX`.

**Fix.** A probe differs from the real settlement only in its outputs. Class `XX` stops the loop.

**Cost.** The wallet's work for the charges is repeated in each probe.

**Tests.** `ClearingAccount` and `Interruption` of `payout.TestSetAsideRounds`, and `payout-recovery.test.js`.

# `SetAsideRounds` set valid outputs aside

Status: fixed

**Found by** an independent model tester of clients. A wallet credited a clearing account for each published charge, and debited it for each output. With one invalid payload among six, both SDKs committed six refused outputs.
A damaged index page in PostgreSQL had the same result.

**Cause.** The probes had no charges, so each one overdrew that account. The list of database faults lacked the SQLSTATE class `XX`.

**Fix.** Each refusal, and the final selection, is confirmed by a probe with the charges. After a contradiction the search starts again, with the charges in every probe. Class `XX` stops the loop.

**Failed attempt.** The first version gave every probe the charges. A tester of that fix counted 109,275 statements instead of 4,875, for 400 inputs with 20 invalid ones.

**Cost.** The wallet's work for the charges is repeated once for each refused output. If its payments depend on the charges, it is repeated in each probe.

**Tests.** `ClearingAccount`, `ProbeCount` and `Interruption` of `payout.TestSetAsideRounds`, and `payout-recovery.test.js`.

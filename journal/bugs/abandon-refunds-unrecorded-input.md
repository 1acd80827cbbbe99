# An abandonment refunds an input that release 0.3.0 paid without a charge

Status: open

**Found by** a model that looked for [the refund of imported charges](abandon-refunds-imported-charges.md) elsewhere. A worker of 0.3.0 with `AllowUnchargedInputs` pays a submission that was signed elsewhere.
The back end then charges for the same submission, and the network is abandoned before the next round is consumed. The charge is refunded, and its outcome is `expired`.
The next round's settlement would have found the input.

**Cause.** That worker stored no ID of an uncharged input, and the header holds only their hash and count.

**Fixed part.** An abandonment with a client, in both SDKs, downloads the inputs of the last consumed round if that is unrecorded and a pending charge can be among them. Those charges become `published`.
The list is checked against the store's own header, so one operator or a mirror suffices, also with `Force`. If none serves it, `OnRetry` hears of that.

**Why it remains.** An abandonment must work without operators. If no source answers, or the call has only a network ID, nothing tells this charge from one that was never sent, which must expire.
Refusing such an abandonment, as for imported charges, would not help: the wallet has no earlier record of that ID either. Refusing the charge would lose the same coin as the refund does.

**Cost.** One more client call, because `GetInputIDs` asks a mirror only after the network's end. Silent operators delay such an abandonment by up to a minute.

**Tests.** `payout.TestAbandonNetworkReadsAnUnrecordedRound` and its counterparts in `payout-outcomes.test.js` fail without the fix. `payout.TestOpenBugs/AbandonedLateCharge` is the expected failure.

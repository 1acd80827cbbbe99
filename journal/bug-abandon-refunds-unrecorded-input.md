# An abandonment refunds an input that release 0.3.0 paid without a charge

Status: open

**Found by** a model that looked for [the refund of imported charges](bug-abandon-refunds-imported-charges.md) elsewhere. A worker of 0.3.0 with `AllowUnchargedInputs` pays a submission that was signed elsewhere.
The back end then charges for the same submission, and the network is abandoned before the next round is consumed. The charge is refunded, and its outcome is `expired`.
The next round's settlement would have found the input.

**Why it remains.** That worker stored no ID of an uncharged input, and the header holds only their hash and count. An abandonment must work without operators, so nothing tells this charge from one that was never sent, which must expire.
Refusing such an abandonment, as for imported charges, would not help: the wallet has no earlier record of that ID either. `AbandonNetwork` could read the list while an operator still answers. That was not built.

**Test.** `payout.TestOpenBugs/AbandonedLateCharge` is the expected failure.

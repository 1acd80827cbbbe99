# A worker with the predecessor's file ignored a recorded `After`

Status: fixed

**Found by** an independent model tester of clients. One worker recorded `After` in a successor. Before the first settlement, another started with the original network file,
with `AllowUnchargedInputs` and without `After`. In both SDKs it paid all rounds of both networks again.

**Cause.** A worker compared the recorded start only for its own network.

**Fix.** Until the first settlement, a start in any network that is not closed stops a worker without `After`, also one that is already running. A corrected `After` replaces that of another network.

**Cost.** To leave such a network before its first settlement, the wallet must abandon it.

**Tests.** `payout.TestStartInASuccessor` and `payout-recovery.test.js`.

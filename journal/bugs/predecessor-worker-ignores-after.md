# A worker with the predecessor's file ignored a recorded `After`

Status: fixed

**Found by** an independent model tester of clients. One worker recorded `After` in a successor. Before the first settlement, another started with the original network file,
with `AllowUnchargedInputs` and without `After`. In both SDKs it paid all rounds of both networks again.

**Cause.** A worker compared the recorded start only for its own network.

**Fix.** Until the first settlement, a start in any network that is not closed stops a worker without `After`, also one that is already running. A corrected `After` replaces that of another network.

A tester of that fix got the same payments after abandoning the network of `After`. A worker that starts a new network now stops if that has handed over to the network of `After`. It searches a longer chain as far as its sources answer.

**Cost.** To leave such a network before its first settlement, the wallet must abandon it.

**Tests.** `payout.TestStartInASuccessor` and `payout-recovery.test.js`.

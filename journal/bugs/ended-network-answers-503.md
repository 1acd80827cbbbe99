# An operator that restarted alone after its network's end answered 503

Status: fixed

**Found by** a model's review of the handover.

**Symptom.** The manual asks for a restart after the end, and lets the old operators stop. One that then found fewer than four peers stayed `recovering`,
and refused `/v1/amendments` and the latest round. Clients need those to find the successor.

**Cause.** These answers are withheld during recovery, because they could be stale.

**Fix.** They are served once the operator has the network's last round, since nothing can be newer. `/readyz` still answers 503.

**Cost.** None.

**Test.** `api.TestEndedNetworkIsServedWithoutPeers`, which fails without the fix.

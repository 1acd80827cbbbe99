# A marker was adopted before a quorum had upgraded

Status: fixed

**Found by** an independent model tester of upgrades.

**Symptom.** One of five approvers of marker 2 had installed the new binary without restarting its service. The five operators on 0.2.0 then formed
a quorum under the old rule. Their rounds never verified, and a restart at the wrong moment halted the network with receipts outstanding.

**Cause.** Release 0.2.0 signs a marker as an amendment without changes. The command did not check which release it was talking to, and an upgraded
operator did not check how many peers had upgraded.

**Fix.** Each of three checks closes one way to the fifth signature. The command posts to an admin path that earlier services lack. A marker's
draft has version 2, which earlier commands refuse. An operator signs a marker only while a quorum announces it in heartbeats. The last check
alone would not stop five old services that are given the draft by a new command.

**Cost.** After an upgrade, `operator approve` works only once the service has restarted. Releases up to 0.3.0 cannot read a new marker draft.
Their own commands still have the bug.

**Tests.** `replica.TestMarkerIsApprovedOnlyOnceAQuorumHasUpgraded`, and `petrel.TestOutdatedOperatorApprovesNoMarker` with the real 0.2.0 binary.

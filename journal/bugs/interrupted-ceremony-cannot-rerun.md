# An interrupted key generation could not be rerun

Status: fixed

**Found by** an independent model tester of upgrades.

**Symptom.** After a kill just before `network.json` was written, every rerun said that `data/` belonged to another network.

**Cause.** The network ID went into `data/` first, and a rerun deals a new key with a new ID.

**Fix.** The ID is recorded after `network.json`. If a kill comes between the two, the operator's first start records it.

**Cost.** None.

**Test.** `petrel.TestKeyGenerationRerunsAfterAFailureInItsLastWrite`. The tester's control killed at the write of the ID, as the step before `network.json`.
We reran it with the kill at the read of the ID, which now is that step.

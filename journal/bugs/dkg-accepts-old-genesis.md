# Key generation accepted a genesis time of last year

Status: fixed

**Found by** an independent model tester of the operators' tools, from an earlier tester's lead.

**Symptom.** All nine operators finished the ceremony for a proposal with 52,560 missed rounds.

**Cause.** Only the coordinator's `network propose` checked the genesis time, and the coordinator is not trusted.

**Fix.** `operator dkg` checks it too. An operator that has already signed is exempt, so that it can finish at any later time.

**Cost.** None.

**Test.** `petrel.TestKeyGenerationRefusesAnOldGenesisTime`.

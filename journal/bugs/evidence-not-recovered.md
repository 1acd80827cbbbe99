# A disk replacement deleted the only copy of evidence

Status: fixed

**Found by** an independent model tester of disks.

**Symptom.** One operator had evidence of a lost receipt. After replacements that `status` allowed, none had.

**Cause.** Replication covered only rounds, and `status` ignored evidence.

**Fix.** The inventory lists evidence. An operator downloads and verifies what it lacks, with a backoff for each peer that supplies something invalid. `status`
names an operator with the only copy as an exception, as happens while its peers run 0.3.0.

**Cost.** Every operator stores all evidence, within the existing limit of four items of one kind against one operator, and so every operator's alert fires.

**Tests.** `replication.TestValidEvidenceIsCopiedFromPeers`, and `TestDiskReplacementAdvice` in `cmd/petrel`.
The tester's script got its evidence from a rollback that is now detected. It passes with that step replaced by a snapshot taken during the outage.

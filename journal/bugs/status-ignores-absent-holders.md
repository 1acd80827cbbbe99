# `status` allowed replacing the disk of a stopped operator with the last copy

Status: fixed

**Found by** an independent model tester of disks.

**Symptom.** Two operators kept all transcripts. One lost its disk and the other was stopped. `status` allowed the next replacement, and no alert had fired.

**Cause.** Only a holder itself reported that it had the only copy. The required number of copies fell with each peer that stopped answering.

**Fix.** `status` names unreachable operators as exceptions, unless a reachable one has the transcript of every round. It also waits for an operator whose API is
down while its peers hear that it is recovering. An operator remembers the retention of absent peers, so the alert fires. Copies that only absent peers lack
block no replacement, since one operator may be gone for good.

**Cost.** `/v1/status` has three more optional members. The memory of absent peers ends with the process, which clears the alert but not the exception.

**Tests.** `TestDiskReplacementAdviceWithAnUnreachableOperator` in `cmd/petrel`, and `replication.TestAbsentHolderCountsAsAMissingCopy`.

# `status` dropped the exception for a sole holder that was cut off

Status: fixed

**Found by** an independent model tester of the operator's tools.

**Symptom.** The only operator with some transcripts lost its peer links, while its API still answered. `status` then allowed replacing any disk.

**Cause.** Without a quorum of answers the operator counted nothing, and so reported no sole copies.

**Fix.** It now reports every transcript for which it sees no other copy.

**Cost.** An operator that is cut off is named as an exception even if others have its transcripts, unless a ready one has them all.

**Test.** `replication.TestOperatorWithoutPeersReportsSoleCopies`.

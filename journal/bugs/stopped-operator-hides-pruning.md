# A stopped operator answered 503 for transcripts that it had pruned

Status: fixed

**Found by** an independent model tester of operators, as a lead. It repeated with three processes.

**Symptom.** An operator that a full disk had stopped [went on pruning](failed-store-never-prunes.md). Until its restart, it answered 503 with a retry hint for those transcripts instead of 410, and its `first_retained_round` did not advance.

**Cause.** A second archive does that pruning. The API still asked the closed one, which took the deleted files for damage.

**Fix.** The archive that prunes also serves transcripts and gives `first_retained_round`. There is no cost.

**Left unchanged.** After the restart, a transcript that expired only by the peers' later rounds [gets 503 until the catch-up](stopped-operator-freezes-retention.md), and may be fetched again if the disk has room. A start cannot tell that state from a longer `retention`, which must fetch it.

**Test.** `faulttest.TestStoppedOperatorReportsWhatItHasPruned`.

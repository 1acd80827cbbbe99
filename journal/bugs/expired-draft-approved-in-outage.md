# An expired draft could be approved during an outage

Status: fixed

**Found by** an independent model tester of the core protocol.

**Symptom.** The quorum was lost before a draft's deadline. `approve` accepted it three rounds after that deadline, and the first overdue round adopted it.

**Cause.** Expiry was compared only with the last decided round.

**Fix.** An operator also refuses an administrator's new approval if its clock is past the cutoff of `expiry_round`. A first version also called a draft expired that had a quorum, and was then adopted, as a tester found. Automatic approvals and the rule of adoption are unchanged. There is no cost.

**Tests.** `faulttest.TestDraftExpiresDuringAnOutage` and `operator.TestDraftWithAQuorumIsNotReportedAsExpired`.

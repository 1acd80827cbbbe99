# Two drafts in one round gave two operators the same address

Status: fixed

**Found by** an independent model tester of the operator's tools.

**Symptom.** One draft moved an operator, and had all approvals. Before the next cutoff, `approve` accepted a second draft that moved another operator to the same address. The round adopted both.

**Cause.** `approve` compared addresses only with the adopted settings.

**Fix.** It also compares them with each pending amendment that has a quorum. Drafts with fewer approvals still block nothing, since one malicious operator could make them. Administrators who approve two such drafts side by side must compare them. There is no cost.

**Test.** `faulttest.TestApprovalRefusesTheAddressOfAPendingAmendment`.

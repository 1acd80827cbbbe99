# A second closing draft replaced the successor's file

Status: fixed

**Found by** an independent model tester of network changes.

**Symptom.** Operators approved two closing drafts. A round adopted the first, all served the file of the second, and no client found the successor.

**Cause.** `approve` wrote every draft's successor to `successor.json`.

**Fix.** `approve` saves `successor-ID.json` before the operator signs. The operator copies the adopted one to `successor.json`. It also
[refuses a second closing draft](revocation-undone-by-digest-order.md) while the first has a quorum.

**Cost.** One small file for each approved successor. `/v1/successor` answers only after the adoption.

**Test.** `opstest.TestHandoverKeepsItsSuccessorAndItsRevocations`.

# Digest order undid a revocation

Status: fixed

**Found by** an independent model tester of upgrades.

**Symptom.** One round adopted the addition of a key and its later revocation. In half of all cases the key stayed valid for good.

**Cause.** A round applies amendments in digest order, and revoking an absent key does nothing. A corrected address or limit could lose in the same way.

**Fix.** An operator does not approve a change of a setting while another amendment of that setting has a quorum and is not yet adopted. It also
neither approves nor forwards the addition of a revoked key, so a late fifth approval cannot bring one back.

We rejected two other fixes. A new order of adoption needs a marker and new verifiers. Keeping the revocation out of honest seals for one round does not
stop a malicious operator from sealing both.

**Cost.** A correction waits for the next cutoff, so a wrongly added key is valid for at least one label. A revoked key cannot be added again.

**Tests.** `replica.TestNoRoundAdoptsTwoChangesOfOneSetting`, `replica.TestLateApprovalRevivesNoRevokedIssuer`.

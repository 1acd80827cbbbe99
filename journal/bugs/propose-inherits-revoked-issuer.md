# A proposal inherited a revoked issuer

Status: fixed

**Found by** an independent model tester of network changes.

**Symptom.** `network propose --predecessor` took a revoked key from one stale operator, from that operator's saved `/v1/amendments`, and from a copy without a header.

**Cause.** Any one answer, of any age, counted as current. A copy without a header counted as having no amendments.

**Fix.** The command needs a quorum's answers or the latest header. A saved copy must be at most three rounds old, which proves the amendments in
force. Every command that takes `--amendments` refuses a list without its header.

**Cost.** With an older copy, the coordinator must name the issuers with `--issuer`.

**Test.** `petrel.TestSuccessorInheritsNoIssuerFromAStaleSource`.

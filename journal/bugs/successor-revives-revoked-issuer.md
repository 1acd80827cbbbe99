# A handover revived a revoked issuer

Status: fixed

**Found by** an independent model tester of upgrades.

**Symptom.** An issuer was replaced between a successor's proposal and the handover. The successor accepted the revoked key and refused the current one.

**Cause.** The proposal copies the issuers once, and nothing compared them later.

**Fix.** An operator refuses to approve a closing amendment whose successor lists a revoked issuer. A revocation can also come after that approval. The
successor's operators then read it from the proof of the handover, and refuse that issuer's submissions at their API. `approve` says that the
successor needs the same amendment.

We did not let the successor adopt the old network's new issuers by itself. The old identity keys, whose leak may be the reason for the handover,
would then control who can submit to the new network.

**Cost.** A revocation before the closing amendment needs a new ceremony. After it, the new key works only from the successor's round 4, and until
then a malicious operator of the successor could still enter the revoked key's submissions. That is the three-round delay of every revocation.

**Test.** `opstest.TestHandoverKeepsItsSuccessorAndItsRevocations`.

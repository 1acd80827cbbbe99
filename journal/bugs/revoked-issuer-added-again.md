# An addition with earlier approvals could revive a revoked issuer

Status: fixed

**Found by** a model's review of the fix of [the digest order](revocation-undone-by-digest-order.md).

**Symptom.** A draft that adds a key has four approvals when its revocation is approved. If its fifth approval comes before that operator has seen the revocation's
quorum, one round adopts both, and in half of all cases the key stays valid. A malicious operator can also give the fifth approval later, and seal the draft itself.
The race was shown on the state machine.

**Cause.** The earlier fix controls only what honest operators approve and seal. The rule of adoption accepts any amendment with five approvals.

**Fix.** An operator that sees a key added after its revocation approves another revocation. Its expiry follows from the round of the addition, so all
operators sign the same amendment. It is an ordinary one, which clients and operators of 0.3.0 understand.

We rejected two other fixes. Refusing to approve against any pending draft would let an abandoned addition block a revocation for a week, and
does not stop a malicious fifth approval. A new rule of adoption needs a marker and new verifiers.

**Cost.** The key is valid until the second revocation applies, which normally is for one label. It stays if it has become the only issuer. A key that 0.3.0 added again on purpose
is revoked if five operators upgrade within 32 rounds of that addition.

**Test.** `replica.TestRevivedIssuerIsRevokedAgain`, which fails without the fix. With nine processes of 0.3.0 that had added a revoked key, five upgrades
led to its revocation, and the verifier of 0.3.0 accepted all rounds.

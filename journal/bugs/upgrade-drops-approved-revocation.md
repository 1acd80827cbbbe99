# An upgrade deleted an approved revocation

Status: fixed

**Found by** an independent model tester of network changes.

**Symptom.** Five operators on 0.2.0 approved a draft that revoked an issuer and set `min_round_size`. After their upgrade it was gone, without a log line.

**Cause.** The pool of approvals deleted whatever the next round could not adopt, although a new minimum only has to wait for marker 2.

**Fix.** The pool keeps such an amendment, and seals it together with the marker, or after it. An operator logs the digest and the cause for each of its
approvals that it drops, such as a closing amendment that missed its last round.

**Failed attempt.** We first sealed it only after the marker's adoption. The tester's case still failed, because the revoked key worked for one more round.
The same round is safe: both apply from one label, and the first round under the new rule keeps the previous label's minimum.

**Cost.** The revocation in such a draft waits for the marker. A draft without the minimum does not.

**Test.** `replica.TestApprovedChangeOfTheMinimumWaitsForTheMarker`.

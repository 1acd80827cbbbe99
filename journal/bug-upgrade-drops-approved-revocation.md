# An upgrade deleted an approved revocation

Status: fixed

**Found by** an independent model tester of network changes.

**Symptom.** Five operators on 0.2.0 approved a draft that revoked an issuer and set `min_round_size`. After their upgrade it was gone, without a log line.

**Cause.** The pool of approvals deleted whatever the next round could not adopt, although a new minimum only has to wait for marker 2.

**Fix.** The pool keeps such an amendment, and puts it into seals once the marker is adopted. An operator logs the digest and the cause for each of its
approvals that it drops, such as a closing amendment that missed its last round.

**Cost.** The revocation in such a draft waits for the marker. A draft without the minimum does not.

**Test.** `replica.TestApprovedChangeOfTheMinimumWaitsForTheMarker`.

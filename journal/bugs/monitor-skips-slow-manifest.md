# The monitor missed the invalid transcript of a slow operator

Status: fixed

**Found by** an independent model tester of the operators' tools. An operator served an invalid transcript, and its manifest after 1 s. The monitor reported only `verified`.

**Cause.** `VerifyOtherTranscripts` collected manifests as a download does: for 0.5 s after a quorum, and without waiting for an operator that had failed before.

**Fix.** It asks the missing operators again, and waits 3 s. One that misses that limit is not asked a second time for 20 s.

**Cost.** A silent operator adds 3 s to that check, at most every 20 s. An operator can still hide a transcript by withholding it.

**Test.** `client.TestInvalidTranscriptOfASlowOperatorIsReported`.

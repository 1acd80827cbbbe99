# `submit --encrypted` reported an expiry for a predecessor's published submission

Status: fixed

**Found by** an independent model tester of the clients. A successful `submit --encrypted`, rerun with the successor's file, printed a "verified expiry proof". A user who then encrypted again paid twice.

**Cause.** Operators check the label before the proof, so they answered `expired`. The client computed the ID with the successor's network ID, and proved that this ID was absent.

**Fix.** `SubmitOnce` checks the proof of each given submission that is refused as expired. If it fails, the result is `invalid_submission`, and `submit` prints no ID for it.
That also covers an unrelated network's file, and an input that mixes networks. The TypeScript client looks up only the IDs of a network that the caller names.

**Cost.** One proof check for each such submission. The given submissions stay in memory until all are answered.

**Test.** `client.TestSubmissionOfAnotherNetworkHasNoExpiry`.

# A mirror's status 408 ended followers at a pruned round

Status: fixed

**Found by** an independent model tester of the clients. After one such response, both SDKs reported the round as pruned, although the mirror held it.

**Cause.** Only status 429 and those from 500 counted as an outage.

**Fix.** 408 does too, so a follower asks again.

**Cost.** None.

**Tests.** `client.TestRequestTimeoutOfAMirrorEndsNoFollower` and `verify-sources.test.js`.

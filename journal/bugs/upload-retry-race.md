# A repeated upload shared its reader with the previous attempt

Status: fixed

**Found by** a run of the race detector on the packages that `make test-race-quick` leaves out.

**Symptom.** `objectstore.TestBucket` reported a data race in 7 of 7 runs.

**Cause.** After a cut connection or an early refusal, `net/http` may still read the request's body. The S3 library meanwhile rewinds the same reader for its next attempt.
A late read then takes bytes from that attempt. Its length and `Content-MD5` would make the server refuse it, so an upload could fail, but could store no wrong object.

**Fix.** The transport ends all reads of a request's body once the attempt has failed or its response is closed.

**Cost.** One uncontended lock for each read.

**Tests.** `objectstore.TestFinishedAttemptReadsNoMoreOfTheBody`. `TestBucket` passed 6 of 6 runs with the race detector.

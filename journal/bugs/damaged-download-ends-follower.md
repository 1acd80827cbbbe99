# Damaged downloads from a quorum ended a payout worker

Status: fixed

**Found by** a model review of [an earlier fix](changed-file-reported-unavailable.md), so no release had it. If a quorum's copies of a file missed their hashes, `outputs --follow` and the Go payout loop exited.

**Cause.** They shared the verdict that `verify` gives for such files. But nobody has signed those bytes: one bad proxy can damage every download, and four malicious operators need only one honest damaged disk.

**Fix.** For outputs, such files are an outage again. A quorum's signed, invalid transcripts still end a follower, and `verify` keeps its verdict.

**Cost.** None.

**Test.** `TestDamagedFilesAtEveryOperatorEndNoFollower`.

# Three deviations from the documented HTTP behaviour

Status: fixed

Found by an independent model tester of intake. A line that was not base64 failed its whole batch, a stalled reader of the explorer stayed for 70 s, and an oversized body that stalled got no reply, since net/http drained it first.

Such a line gets its own problem, the default write timeout is 20 s, and a response to an unread body closes the connection. A suffix range of no bytes also no longer gets an invalid `Content-Range`.

Tests: `api.TestBatchReturnsResultForEachLine`, `TestStalledReaderOfTheExplorerIsDisconnected`, `TestStalledOversizedBodyIsRefusedAtOnce` and `TestSuffixRangeOfNoBytes`.

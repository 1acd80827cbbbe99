# Waiting devices made the proxy refuse transcript downloads

Status: fixed

An independent model tester of fixes found it. Release 0.3.0 does not have it. With 210 waiting devices on one nginx worker, `verify`, `outputs` and `export` failed with 429.

The Go client adds `wait=1s` or `wait=200ms` to each request for a transcript's file, and [the limit on long polls](waiting-devices-exhaust-nginx.md) counted those. The proxy now exempts a query that is only `wait=1s` or a wait of under 1,000 `ms`, which also helps clients of 0.3.0.

Such a request holds its connection for less time than a submission can, and the limit for each client still applies.

The payout loop stalled too, because both SDKs use a long poll for a header that may already be published. After a 429 they now repeat a request without `wait`, and ask again after 5 s if the round is not published.
So such a client can hear of a round 5 s late. A follower of 0.3.0 still needs a free long poll, for which an operator with many devices raises the limit.

Tests: `opstest.TestTranscriptDownloadsPassTheLimitOfLongPolls`, `client.TestFollowerNeedsNoLongPoll` and `client-read.test.js`.

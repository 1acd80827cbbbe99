# Waiting devices made the proxy refuse transcript downloads

Status: fixed

An independent model tester of fixes found it. Release 0.3.0 does not have it. With 210 waiting devices on one nginx worker, `verify`, `outputs` and `export` failed with 429.

The Go client adds `wait=1s` or `wait=200ms` to each request for a transcript's file, and [the limit on long polls](bug-waiting-devices-exhaust-nginx.md) counted those. The proxy now exempts a query that is only `wait=1s` or a wait of under 1,000 `ms`, which also helps clients of 0.3.0.

Such a request holds its connection for less time than a submission can, and the limit for each client still applies.

Test: `opstest.TestTranscriptDownloadsPassTheLimitOfLongPolls`.

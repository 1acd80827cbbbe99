# Mirrors in buckets, and behind real servers

## Reading

Both verifiers treated a mirror like an operator. An operator is one of nine, so its refusal means "ask another", and its redirect is an attack. A mirror is the only source of a pruned round, and
the user has chosen it. So requests to a location that the user has named now have their own client, and those to operators are unchanged.

| Fault | Fix | What else was considered |
|---|---|---|
| A 429 ended the download, and each retry began again with all files. At 10 requests a second, a round of 20 files never finished. | The request itself waits and repeats. That round takes 1.1 s. | Keeping files between attempts needs state across calls, and still sends bursts. |
| With 32 connections, requests that retry independently can starve. | Refused requests retry one at a time, and each success restarts the timeout of the others. | Pausing all requests after one refusal would slow a download for good after a single 503. |
| nginx limits with 503 by default, and S3 sends 503 and 500, all without `Retry-After`. | They are retried for 2 s. | A minute would delay the fallback to the operators whenever a mirror is down. |
| Redirects to object storage were refused. | Five are followed, to HTTPS or on the same host. Go's `Referer` is removed, because it holds the query. | Any target would let a mirror aim a reader at a plain HTTP service in its network. |
| File names were appended to a URL's token, and errors printed it. | `JoinLocation` keeps the query, and errors omit it. | |
| `HEAD` has no length, or that of the compressed file, which stopped pruning. | A range request for the last byte and the one after it. If that does not confirm the size, the body is counted. | |
| 403 for a missing object failed `verify` after a handover. | It counts as missing only where a file is optional. | As a 404 everywhere, an expired token would become a verdict against an operator. |
| Two valid replicas behind one address failed `verify`, which named an honest operator. | After a mismatch, the manifest is read up to 16 times. If the answers differ, each file is repeated until it matches, and a persistent mismatch is an outage. | Repeating without that evidence would download a really damaged file 48 times. |
| `objects://…` became a directory. | A value that looks like a URL must be a usable one. | |

The first fix for replicas requested the manifest and the header together in each attempt. A round-robin load balancer then always sent them to different replicas, and all 48 attempts failed.
The manifest is now kept while its header is repeated.

A round that is missing altogether is not probed, because the payout loop asks the mirror first for each new round, which it usually lacks.

## Writing to a bucket

`objectstore.Store` also has a directory, but the mirror's directory stays as it was: one rename adds a round, and the files are never copied. The two share the logic above a small interface.

- The bucket uploads the unnamed files that the verifier has read, so a kill leaves nothing on the local disk.
- The manifest is written last. An object `rounds/.uploading-N` exists meanwhile, so one listing shows all incomplete rounds. By calculation, a start on 262,800 rounds takes 263 requests, where a check of each file takes over five million.
- Every failure after the start is retried. If an outage were returned as an error, the search for gaps would take it for damage, and the check of adjacent headers would be skipped.
- Two writers could mix two transcripts of a round. Not all stores support conditional writes, so the lock is a lease that a newcomer watches for changes. It compares no clocks. It is no fence:
  a writer that was cut off for 45 s can write for up to 15 s more before it notices its successor.
- A rerun passes an ended network by reading its own mirror. A private bucket has no URL, so an `http.RoundTripper` answers those requests from the store.

Seconds for one round, alternately, with SeaweedFS and three simulated operators on the same three cores:

| Command | Inputs | Release 0.4.0 | Now |
|---|---|---|---|
| `mirror` into a directory | 100 | 0.11, 0.11, 0.10 | 0.10, 0.12, 0.12 |
| `mirror` into a bucket | 100 | | 13.4, 0.16, 0.18 |
| `mirror` into a directory | 60,000 | 4.52, 3.54, 3.19 | 3.51, 3.57, 3.27 |
| `mirror` into a bucket | 60,000 | | 3.81, 3.69, 4.11 |
| `verify` from the bucket's URL | 60,000 | 2.20, 2.09, 1.84 | 1.69, 2.41, 2.01 |

The first run against a new SeaweedFS takes 13 s, in the test too. We did not find out why.

## Load balancers before an operator

`X-Forwarded-For` with a port or brackets did not parse, so all clients became the proxy. A NAT64 gateway put all IPv4 clients into one /64. Both are fixed. `Forwarded` and `X-Real-IP` are read if the
first header is absent, which needs no setting: a client that can choose the header is behind a proxy that would also pass its own `X-Forwarded-For`.

The PROXY protocol is not supported. Its address arrives after the connection is accepted, and the table of connections needs it before. A load balancer that sends it gets status 400 for everything, so the fault shows at once.

`OPTIONS /readyz` was answered as a CORS preflight, and so always succeeded. HAProxy checks with that method by default.

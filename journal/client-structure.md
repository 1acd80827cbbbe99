# Dividing the Go client

## Problem

`client.Client` had 143 methods in 33 files. One struct held the health of each operator, the adopted amendments, the chain of networks, the
hedging statistics and the waits for pruned rounds, and every method could reach all of it. `Endpoint` pointed back at the client, so no part could be tested or read alone.

## The division

The fields decided it. Each group of fields that changes together became a type, and the methods followed their fields.

| Type | State |
|---|---|
| `netview.View` | The amendments, the header log, the clock offset and the confirmed addresses. It sends nothing. |
| `apiclient.Endpoint` | None: one request to one operator, verified against the view |
| `failover.Roster` | The ranking, the circuit breakers and the slots for hedges |
| `handover.Tracker` | The last refresh, and the trackers of the successor and the predecessors |
| `transcript.Fetcher` | For each operator, how long to wait for a pruned round's last copy |
| `download.Set` | The open files of one transcript |
| `client.submitter` | The times to a receipt, and the credit for hedges |
| `published.Reader`, `search.Searcher` | None: rounds and lookups on top of a tracker |

`Client` has 49 methods, nearly all of them documented calls. `submitstate` has the state files and the payload index.

- The first plan had only `failover`, `download` and `handover` below the client. That is a cycle: an address depends on the amendments, the amendments come
  through failover, and failover needs addresses. The view, which holds verified facts and sends nothing, breaks it.
- `SubmitOnce` itself stays in `client`, because its report holds a `*Client`.
- A version 1 state file has its submissions in the header's field `Submissions`. Exporting the decoded list under that name would have hidden the field. It is now
  `InlineSubmissions`, with the old CBOR key.
- A type-aware script moved the declarations and qualified the references, so no logic was retyped.

The division adds code: the client grew from 7,500 to 8,600 lines, through package headers, constructors, about 20 wrappers and wrapped lines. `golines` would have added another 700,
with one argument a line, so long lines were wrapped by a simpler rule.

## Cost

Seconds of three runs of each build, alternately, with three operators of release 0.4.0 on the same three cores of a busy machine. The differences are within the noise.

| Command | Release 0.4.0 | Divided client |
|---|---|---|
| `submit`, 100 | 0.06, 0.07, 0.09 | 0.08, 0.07, 0.13 |
| `submit`, 10,000 | 1.37, 1.85, 1.29 | 1.41, 1.85, 2.40 |
| The same in user CPU time | 1.44, 1.34, 1.08 | 1.33, 1.33, 1.12 |
| `verify`, 100 | 0.08, 0.07, 0.05 | 0.09, 0.06, 0.07 |
| `verify`, 20,000 | 0.76, 0.68, 0.69 | 0.72, 0.60, 0.67 |
| `outputs`, 20,000 | 0.64, 0.67, 0.82 | 0.60, 0.76, 0.73 |

## What is now written once

- Four loops retry through `retry.RunUntilSuccess`, on `cenkalti/backoff`. The library's defaults add jitter and give up after 15 minutes, which would end a follower
  during a long outage, so a test pins both. Queues that store a delay for each round or peer keep their one-line doubling, because they do not loop.
- The client's header log and the auditor share `netview.CheckHeaderPair`.
- The agreed clock and the agreed network file share `failover.AskUntil`.
- `internal/format1` has the verification of the first transcript format. Its records stay in `roundrecord`, whose documents contain them. The share layout stays in
  `crypto/decrypt`, which both formats use.

## What looked like duplication and stays

These were judged by reading the code. Only the last was tried.

| Proposal | Why not |
|---|---|
| One downloader for the client and for replication | The client fills many files from all operators at once over public HTTP, lets the verifier read while they arrive, and resumes whole files. Replication takes one file from one peer over the bulk protocol, within a congestion window and a minimum rate, and resumes parts. They share only a loop over missing ranges, and every other step would be a callback. |
| One loop for `verify --follow` and the monitor | `verify --follow`, `mirror` and `outputs` already share `Client.FollowRounds`, which stops at the first round that fails. The monitor must do the opposite: it saves headers before any verdict, and lets no round hold up a later one. Both already verify through `Fetcher.VerifyRound`. |
| `go-json-experiment/json` for `textfile` | All 11 messages of `TestDecodeJSONNamesCause` changed. They give byte offsets in place of lines, and some print the Go type. A trailing comma is reported at the comma, and a typographic quote loses its code point. Mapping them back needs the code that the library was to replace. It also does not split objects for parallel parsing. |

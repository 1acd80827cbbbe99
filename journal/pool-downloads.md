# Downloads from a worker's API

## Problem

A worker passed every request but submissions to its coordinator, which read the parts back from the workers. On 36 machines, one download of 6,000,000 outputs
put 1.5 GB through the coordinator. Each auditor would add the whole transcript, in and out, on a link that the next round needs.

## Options

| Option | Result |
|---|---|
| Redirect to the worker that has the bytes | Clients of 0.4.0 refuse redirects, and a file is striped over all workers. |
| Give each worker the records and descriptors | Retention, repair and handover would need a second implementation, or a replicated one. |
| The worker asks the coordinator where a file is, and reads the parts itself (built) | The archive decides as before, and only the bytes take another path. |

The handlers, the limits and the checked reader are those of the operator. The coordinator opens the file as for its own client, and returns its manifest entry, its extents
and the index of each holder. The chunk hashes come from the coordinator's cache, once for each worker, which checks them against the entry. Letting each worker hash
the parts would have needed no call, but reads every file once for each worker. A worker that finds damage reports the round, which starts the usual repair.

**Errors do not cross the LAN.** If anything fails before the first byte, the worker forwards the request, and the coordinator gives its usual answer. That one rule covers
unpublished and pruned rounds, files on the coordinator, leaving workers and gaps between layouts. A long poll must not be forwarded, though, since its response is the file.
So the worker waits through a call, and forwards only the rest of the wait.

## Bytes at the coordinator

`TestWorkersServeTranscriptsAndOutputs` downloads a first round of 20,487 rows from a pool of two. The coordinator's LAN metrics omit `coordinator_api`, so
the test counts that connection with a relay.

| Bytes a row, sent and received | The pool's calls | `coordinator_api` |
|---|---|---|
| One location for each request | 14.9 | 81.4 |
| A location is reused for 1 s | 6.7 | 81.4 |

I first blamed the 14.9 on the workers' traces, which arrive after a publication. Waiting for them changed nothing. Clients request a file in ranges of 2 to 8 chunks, and
each request listed the parts of every worker.

## Time

These are four alternating requests each for `submissions.bin` of 25,000 rows, over loopback on three busy cores. The download limit of 50 MB/s decides the first row. No large round was timed.

| Milliseconds | Release 0.4.0 | A pool's coordinator | Its worker |
|---|---|---|---|
| All 13.2 MB | 258, 247, 246, 245 | 255, 248, 247, 249 | 250, 248, 247, 247 |
| 100 bytes | 2.1, 1.8, 1.7, 4.3 | 4.2, 4.1, 3.6, 3.7 | 4.3, 2.3, 5.6, 1.9 |

`petrel verify` of release 0.4.0 accepted that round from the worker's URL.

## Limits

- **A round that is downloaded still misses the goal of 100 bytes a row.** The 81.4 are `inputs.bin` and `batches.bin`, and each download repeated them, with 40 more for `previous-inputs.bin`.
  Workers now keep the chunks of these files in memory, each on one worker and under the file's hash, so the previous inputs are usually there already. They cross the LAN compressed.
  The first download of 20,487 rows then moved 85 bytes a row, of which about 15 were the checks of the parts' second copies, and the next download 5. With the round's own 74, that is about 145 in all.
  Copying the files to the workers would cost as much in every round, with or without an auditor. Computing IDs from `submissions.bin` would read 13 times their size.
- Each worker has the download limits of a whole operator, and a client has a share at each.
- For 1 s after a file is pruned or replaced, a worker can start a response that it then cuts short.
- The end of a layout cuts running downloads short, as it does on the coordinator. Clients request the missing ranges again.
- Peers that restore a transcript still read it through the coordinator.

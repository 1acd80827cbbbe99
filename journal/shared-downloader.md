# One downloader, and one pipeline for verifying rounds

[The division of the client](client-structure.md) had judged both pairs of duplicates to be too different to merge. That was right for the whole of each, and wrong for their cores.

## Downloads

The client and replication each had a record of stored pieces, and a loop over the missing ones. They differ in who may send the next request: an idle connection for the client, and
the congestion window with a minimum rate for replication. `resumable.Download` takes that one decision as `AcquireSlot`, and owns the rest: the queue, the record, the waits of readers, and cancellation.

- A failed request cancels the others, but a refused slot lets them finish. Replication needs that: the parts in flight from a slow peer are kept for the next one.
- The package has no I/O. The first sketch owned the file, but replication closes its files between attempts and writes through `bulk.File`, while the client keeps unnamed files open.
- It saves few lines. It gains a property test of the resumption, which neither copy had.

## Rounds

`verify` stops at the first failure and the monitor never stops, so one loop could not serve both. What they share is below that: verify several rounds at once within a bound on their
total size, and report in order. `audit.Pipeline` does that, and the handler of an outcome decides whether to stop. Only the monitor had been concurrent.

`BenchmarkCatchUp`, in seconds, alternately on three cores of a busy machine:

| Case | Before | With the pipeline |
|---|---|---|
| `verify --from 1`, 100 empty rounds, 80 ms before each response | 25.6, 26.2, 26.0 | 3.0, 2.8, 3.0 |
| The monitor, the same | 4.7, 4.8, 4.9 | 4.7, 4.7, 8.8 |
| `verify --from 1`, 500 empty rounds, no delay | 6.5, 6.8, 9.0 | 4.9, 6.2, 5.8 |

The monitor syncs its headers, and other programs used the disk. Its 500 rounds took 5.5 to 14.3 s before, and were not timed again.

A single round costs the same as with release 0.4.0. With three simulated operators on the same cores:

| Seconds | Inputs | Release 0.4.0 | Now |
|---|---|---|---|
| `verify` | 100 | 0.08, 0.09, 0.08 | 0.07, 0.11, 0.10 |
| `verify` | 60,000 | 3.43, 3.14, 3.33 | 3.41, 3.46, 3.26 |

For a mirror, the pipeline reads each header once more, to learn the round's size before its download. The hint can be false, which at worst puts eight transcripts in `TMPDIR`.

## A new monitor on a long history

A standing monitor of 0.4.0 began at round 1 within seconds, but was silent about the present until it had passed every round. With `--once`, it fetched all headers before it verified any round.

| Option | Verdict |
|---|---|
| Start at the latest round by default | Wallets rely on the monitor to verify all rounds. |
| Walk back from the latest round | Operators prune the oldest rounds first, and the state would need a second cursor and a migration. |
| **From 128 rounds behind, also verify each latest round at once** | Chosen. The state does not change. The header is saved, so the catch-up finds a fork if its chain leads elsewhere. |

The first version reported that round again when the catch-up reached it. The benchmark, which counts the events, failed, so the catch-up now verifies it silently.

Seconds until round 262,800 is verified, with empty rounds behind the real API of three simulated operators. Release 0.4.0 had not reached it after 12 s in any run; it had verified 264 to 1,575 rounds, and none with `--once`.

| Delay of each response | Standing | `--once` |
|---|---|---|
| None | 2.2, 2.1, 2.1 | 1.7, 0.5, 0.7 |
| 80 ms | 2.2, 2.2, 2.2 | 5.6, 5.8, 5.8 |

Two seconds are the poll interval. `--once` first fetches one batch of 1,024 headers.

The state lists every round that is deferred or has failed, and is written whole. So a standing catch-up now pauses while 1,024 rounds wait for the mirror. Without a mirror, or with `--once`,
a pruned history still makes that list as long as the history, and the time grows with its square. `--from` avoids that. This was found by reading, and not measured.

# Catching up with all workers

## Problem

The coordinator downloaded each missed transcript through a window of 2 MiB, verified it on half of its cores, and then copied it to the workers. The window allows 26 MB/s at 80 ms.
Eight cores verify 107 MB/s, going by the 1.23 s for 60,000 rows in `docs/performance.md`. So one machine is limited by its cores soon after its window, and far below a link of 2 Gbit/s.

## Options

| Option | Result |
|---|---|
| Accept a transcript that five peers' manifests name, unverified | Rejected. It would reach the link's speed, but an operator's manifest says that it has checked the proofs. |
| Each worker downloads its range, and they verify together | Reasoned about. It needs a distributed verifier, and helps only for a single round. An absence of 15 hours has 90. |
| **Each worker takes whole rounds** | Chosen. The verifier and the downloader are the coordinator's, and each file stays on that worker as one part. |

The coordinator keeps the queue and the order of the peers, and each attempt with one peer is one call. A round always goes to the same worker, which can then resume, and each worker starts with another peer.
If the worker fails or lacks space, the coordinator makes that attempt. Workers have a window of 8 MiB. Coordinators keep 2 MiB, whose reason is in [backfill](backfill.md).

## Measurement

Three operators, of which the first has two workers and is behind a proxy that adds 80 ms. It lacks ten rounds of up to 25,000 rows, about 400 MB. Each worker has one core, and the second shares it with the coordinator.
The peers, the proxy and a load of 20 submissions a second share a third core. Old is commit 9907aaf. The runs alternated.

| | Old | New |
|---|---|---|
| Seconds until ready | 0.4, 0.4, 0.4 | 0.4, 0.4, 0.4 |
| Seconds until all transcripts are there | 48.4, 49.5, 48.8 | 23.8, 24.4, 22.8 |
| Median time to a receipt meanwhile, in ms; 51 and 53 afterwards | 56, 58, 57 | 69, 69, 72 |
| p99, in ms; 72 and 67 afterwards | 345, 160, 157 | 133, 146, 143 |

Two earlier pairs, on a quieter machine, took 44.4 and 41.5 s against 20.4 and 22.4 s. A third was spoiled by tests on the same cores. The window's gain was not measured by itself.

Twice the verifying cores give twice the rate, 17 MB/s, so this setup measures the cores and not the link. **The goal of 60% of the spare link on large machines is not shown.** By calculation, four workers
of eight cores reach about 210 MB/s, which is a fifth of their four links of 2 Gbit/s. Verification on half of the cores stands in the way. Receipts are slower during a catch-up, since a worker with one core has no half to spare.

In `TestWorkersFetchAndVerifyMissedRounds` the coordinator's LAN carries 412 bytes a row, of which 256 are the outputs.

## Restoring by chunks

A damaged file was fetched whole. The operator now asks the peer for the file's chunk hashes, checks those against the content hash, and copies every local chunk that matches. The same rule covers a flipped bit,
a truncated file, a damaged object and the surviving parts of a pool. With two damaged chunks in 12 MiB, it sends 2 requests in place of 12. Wrong hashes only cost the full download.

## Toward the link's rate

Four links of 2 Gbit/s carry ten rounds of 350,000 rows in 7.6 s. Their 32 cores verify them in 18 s with AVX-512, which is 42% of the links. **So no design that checks every proof completes at 60%.** Only the download can, and
the coordinator's last log line therefore gives both times. These stood in its way, by calculation unless a figure says otherwise:

| Limit | Change | Gain by itself |
|---|---|---|
| A window of 8 MiB allows 100 MB/s at 80 ms. | 32 MiB on workers | In the model of a link: 82% of 2 Gbit/s in the third second, and all of it from the fifth |
| A part of 1 MiB and its framing just exceeded four stream windows, and split two chunks. | Parts of five chunks | Four round trips in place of five, and a seventh fewer reads at the source |
| All outputs crossed the coordinator's link first, went to the workers, and were downloaded again. | A round that a worker can start at once gets its lists with the transcript. A reader or a failure still fetches them alone. | 192 LAN bytes a row in place of 412, measured |
| Two of ten rounds waited for a verification before they were downloaded. | Four transcripts for each worker | Not measured |
| Peers were drawn at random, and each relays through one machine. | The least used of the first five | Not measured |
| Workers were chosen by the round's number. Counting rounds was no better: one of two workers got three quarters of the bytes, because some rounds were small or empty. | The fewest rows for its weight | Not measured |
| After a restart or a new layout, the coordinator could take the rounds, at 26 MB/s. | A transcript waits 10 s for a layout. | Not measured |
| Verification had half of the cores, at the priority of requests. | All cores at nice 9, like other background work. That also yields to a burst. Nice 19 had once stalled the collector. | Twice the rate |
| The window let the queue stand at 25 to 50 ms. | Beyond 2 MiB it shrinks from 10 ms on. | A mean queue of 9 to 10 ms in the model |

Test hosts in network namespaces on three cores could show none of this. Uncapped, they saturated the cores at 90 MB/s: a serving coordinator took 11 ms of CPU time for a megabyte, and its workers 7 ms.
With links of 160 Mbit/s, which the old window fills too, old and new took 33 and 29 s, in one run each.

## Limits

- A peer's coordinator relays all that it serves, and refuses a file with any damage. Different damage at every operator is therefore not repaired.
- The input IDs and outputs of the latest round, and of a long absence, still pass through the coordinator first, and are downloaded again by the worker.
- A verification that overlaps a round takes one core, and memory that the round's admission does not count.

## On R4

Commit a010d91d ran on 36 machines with Zen 3 processors, without AVX-512. Operator 9 missed ten rounds of 350,000 rows, and returned while such a round closed every 25 s. That is 24 times the usual load, and a round
pauses the catch-up for the 11 s that it runs. This is one run, and all 4,200,000 receipts were checked.

| | Result |
|---|---|
| Until ready | 3.9 s. It shuffled in the next round, which closed 13 s after its start. |
| Until all 7.54 GB were on its disks | 56.1 s, of which about 22 s were pauses |
| Rate | 134 MB/s, or **13% of its four links**; about 22% between the pauses. The goal is 60%. |
| Until all were verified | 94.6 s |
| Receipt p99 | 554 and 506 ms, against 465 to 587 ms in the ten rounds before |

Between the pauses, two workers received 200 to 245 MB/s, which fills a link, and the others 50 to 100. One was idle during the second interval, because a round always goes to the same worker.

That run had all changes of the table above. A round's worker is chosen when it is queued, so a fast link takes no round from a slow one. Choosing later would unbalance the verification, which takes longer.

### The window's slow growth

Two of the workers needed 6 to 8 s to fill their links, and the coordinator's machine never passed 103 MB/s. The hosts took 3% of the time at most. In the model of a link, errors in the delay readings give that picture:
one late reading ends the doubling, and each further one undoes some growth. That cause is inferred, since no reading was logged.

The table has the share of 2 Gbit/s over 80 ms in the first 12 s, as the mean of six runs. The errors are exponentially distributed, and the columns name their mean.

| Rule | No error | 8 ms | 16 ms | Mean queue without errors |
|---|---|---|---|---|
| As on R4 | 85% | 35% | 15% | 9 ms |
| Doubling again below 5 ms | 83% | 69% | 40% | 18 ms, and 35 ms at 1 Gbit/s |
| Shrinking only once completed requests have seen a queue for 150 ms | 85% | 34% | 10% | 9 ms |
| The lowest of two samples | 85% | 75% | 48% | 10 ms |
| **The lowest of three samples** | 85% | 82% | 79% | 10 ms |

Ten other pairs of growth and decrease only traded the share against the queue. The third rule failed because a small window's requests end in bunches, and so see few samples. **The chosen rule has not run on separate machines.**

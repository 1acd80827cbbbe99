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

## Limits

- Eight rounds are repaired at once, so a ninth worker adds nothing.
- A peer's coordinator relays all that it serves, and refuses a file with any damage. Different damage at every operator is therefore not repaired.
- Input IDs and outputs still pass through the coordinator first, are fetched whole, and are downloaded again by the worker.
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

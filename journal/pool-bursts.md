# Bursts on a pool's workers

## Problem

On 36 machines, 100,000 single requests a second had a p99 of 2.7 to 4.8 s, and requests of 200 at 80,000 a second had 1.25 to 1.43 s. The goal is 0.5 s.

**Wrong guess.** We expected to need a cheaper request. HTTP takes about 60 µs of one, so 10,000 a second are 0.6 cores of eight. Receipts' encoding and paths did not show in the profile. Instead, workers lacked
most of what [a single process](receipt-latency.md) had [learned](busy-entry.md), and their disks did five times the necessary work.

## Changes

| Finding | Change | Gain by itself |
|---|---|---|
| Pebble wrote 8.6 GB for 1.54 GB of bodies, because random keys make every compaction rewrite them. | One append-only file for each label | At 27 MB/s for 56 s: 1.57 GB written, 10 s of CPU time in place of 24, p99 of a sync 6.0 ms in place of 9.6, and the slowest 27 ms in place of 67. One run each. |
| A route to a peer's workers was built by the first batch. By calculation, the first 0.6 s of a burst went to the peers' coordinators, over new connections. | Workers keep their routes. | Not measured |
| Those connections had no large receive window, and no restart of BBR. | They have the data stream's settings. | Not measured: this machine cannot delay packets. |
| Workers never entered the serving mode. | The API decides it, in every process. Slow requests with many submissions select it too. | See below |
| A background loop keeps a processor and an eighth of a saturated core. | A request that waits 10 ms in the run queue pauses those loops for 200 ms. | On one saturated core, background work fell from 42% to 32% of the profile, at different loads. Its tasks are long. |
| A pass waited for two disks and the coordinator. | The next pass verifies meanwhile. | Not measured |

Value separation in Pebble was not tried, because it would still write each body twice. `SCHED_IDLE` was rejected: the collector waits for every thread, and on shared cores that thread may not run for long.
Background work is not limited by the rate of submissions alone. A worker with half of its time stolen would then enter the round with too few pads, and the round waits for its slowest worker.

With eight passes in storage at once, a saturated pool kept making small batches. Two keep the overlap, and a slow disk still gets larger batches.

Three operators on four threads could not show the gain. Their workers shared the threads with the generator, and both builds collapsed alike at 3,000 single requests a second and 5,000 in batches.

## On 36 machines

One run each, with all of the above but the rule for slow requests.

| Load | p50 | p99 | Before |
|---|---|---|---|
| 750,000 in requests of 200 | 190 ms | 580 to 640 ms | 770 ms |
| 6,000,000 at 80,000 a second, from the generators that kept their schedule | 250 ms | 740 to 760 ms | 1,250 to 1,430 ms |
| The same, from those that fell 1.3 to 1.9 s behind | 259 ms | 1,250 to 1,910 ms | |

`petrel_intake_step_seconds` gives the upper bounds of its buckets. For the larger run, at the two busy entries' workers:

| Step | p50, ms | p99, ms |
|---|---|---|
| Queue | 1 to 2 | 32 to 64 |
| Screening at the coordinator | 1 to 8 | 16 to 32 |
| Verification | 4 to 8 | 16 to 64 |
| Two holders' syncs | 8 to 16 | 32 to 128 |
| Header, and then its sync | 1 to 8 each | 8 to 32 each |
| Acks | 256 | 512 |

A call to the coordinator takes 1 to 2 ms from its own machine and 4 to 8 ms from another, so the four serial calls are about a tenth of a receipt. The tail is the acks. They need six operators, each with
all four of its workers, because a lane is held in order. Three machines had queues of 0.5 to over 4 s at p99, and a fourth slow operator delays every receipt.

In the smaller run, acks took at most 256 ms at p99, and the other steps about 60 ms together. We infer that the rest is the clients' new connections, since a generator sent only a few requests to most workers.

**The run of single requests was invalid.** The generators finished encrypting 7 s after their burst was due, and each then kept 16,384 requests in progress. The generators stayed that far behind, with 40% of a busy
worker idle, and 1,780,000 of the 2,000,000 were published. Each hedge closed a connection, and the generators spent 30 to 55% of their time in the kernel. A generator now reads and discards the late response, and keeps the connection.

## What stands in the way

- One slow worker makes its operator slow, and its predecessor too, whose second holder it is. Senders could prefer the endpoints that answer first, and a worker could choose its second holder.
- A client hedges after 0.4 s, which is near p90 here, and a copy goes through the coordinator.

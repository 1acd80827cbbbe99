# Intake and the input set

Unless a row says otherwise, figures are single runs on a shared 8-core AMD EPYC with AVX-512 and a load average above 30.
Wall time means little there, so they are CPU time.

## The input set was read from the store

On nine machines, 0.3 to 2.7 s passed between the vote and the built input set at 60,000 rows. The profile of the ten
seconds after cutoff showed 4.7 to 5.8 CPU-seconds in Pebble lookups: single submissions make thousands of small batches,
and each was looked up four times.

`go test ./internal/service/inputset -run none -bench InputSet`, in CPU milliseconds (and MB allocated):

| Rows, batch size | Version | Build | Ciphertexts | Files |
|---|---|---|---|---|
| 60,000, 5 | Lookups, merge sort, a binary search for each row | 516 (156) | 530 (250) | 918 (425) |
| | Batch cache, counting sort, one merge walk | 90 (25) | 36 (23) | 255 (47) |
| | Also roots without copies, reserved buffers, six passes | 76 (13) | 32 (22) | 182 (32) |
| 600,000, 100 | Lookups | 2,365 (620) | 1,744 (3,007) | 4,646 (6,412) |
| | Cache for 128 MiB of bodies, 16 range scans for the rest | 660 (165) | 608 (544) | 1,923 (1,036) |

The changes within one row were not measured separately. The benchmark repeats a build without new arrivals, so it does
not show the reserved buffers, nor that a build skips the batches of the previous round. On the nine machines the step
from vote to input set then took 40 ms, and the step to the opened input list 70 to 80 ms. The aim was 30 ms. The largest
remaining part of a build is SHA-256 for the Merkle root, which depends on the final order.

Only reasoned about:

- **Keeping the IDs sorted as they arrive.** The sort is about a fifth of a build, and the decided tips can exclude any batch.
- **Caching all bodies.** That is 1 GB for 2,000,000 rows. A scan reads each block once, which is close enough.
- **Bodies in append-only files.** That would end their compactions, but needs a second sync for each commit and a second
  format to recover after power loss.

The admission index keeps 72 bytes for each ID, without a pointer, so the collector does not scan it. Its digest stays at
32 bytes: a sender can make many valid and invalid variants of one ID, so it must resist collisions.

## The cost of a submission

| Load at one entry of three | Proof check | Issuer signature | HTTP and JSON |
|---|---|---|---|
| 1,500/s, single submissions | 56 µs | 31 µs | 96 µs |
| 4,000/s, requests of 50 | 28 µs | 23 µs | 11 µs |

A verification pass has a fixed cost, and each causes a sync. The entry ran one every 5 ms, and a follower ran them without
a pause. They now run every 10 ms and every 5 ms. A submission at an idle operator still does not wait.

Three operators with eight cores each on a quiet machine, portable kernel, loopback, 18,000 single submissions at 3,000 a
second. Ranges of three alternating runs of 2b7d0b3 and aa4348f, which also differ in the index and the input set:

| | Before | After |
|---|---|---|
| Syncs at an entry; at a follower | 2,395-2,422; 1,879-1,972 | 1,434-1,485; 1,350-1,441 |
| CPU seconds of those processes | 15.4-15.8; 12.4-12.6 | 11.5-12.7; 10.3-11.6 |
| Receipt p50 | 16 ms | 21-23 ms |
| Receipt p99 | 52-72 ms | 53-81 ms |
| p99 of 15,000 more, while the entry with 87% of them freezes | 486-496 ms | 478-494 ms |

## Overlapping fetches

In a demo on an overloaded machine, one operator received 407 MB of frames for 33 MB of submissions. An operator that lags
hears a different tip of the same lane from each peer, and each fetch returned everything down to its stored tip. A first
request now ends where another fetch starts, and a test counts each batch sent once. The demo was not measured again.

## The tail at high rates

[receipt-latency.md](receipt-latency.md) has the causes, which were found after this section was written.

On nine machines in three regions, before these changes, 3,000 single submissions a second had a p99 of 329 ms and a
maximum of 1.2 s. After them, and with mixing on threads of lower priority, a steady 3,000 a second had a p99 of 236 ms.
30,000 a second for 67 s, in requests of 100, had a p50 of 174 ms and a p99 of 1,053 ms, which misses the goal of 500 ms.
In that entry's profile, verification took 40% of the CPU time, precomputation 21% and Pebble's table writes 7%. No sync
exceeded 64 ms. By calculation, a busy entry sends 0.6 Gbit/s at that rate, so overlapping fetches, which that run still
had, could fill its link.

Four bursts of 10,000 a second for 6 s, in requests of 20, had a p99 of 240 to 478 ms and a
maximum of 0.54 s. The delay arises between the entry and its peers, and 99% of that entry's syncs took under 32 ms. Two
causes are plausible and neither is confirmed: precomputation for the shuffle holds all cores during the burst, and the
data stream's TCP window must grow when the rate steps up from zero.

## Overload

[overload.md](overload.md) has the limits on delay.

Queues are bounded for each client address and served by deficit round robin. Single submissions have their own queue, so
a flood of batches through a shared proxy does not delay them. Exact copies and known invalid bytes are answered from a
cache and take no queue space. A flood of single submissions from the same address as valid ones shares their queue, and
new invalid bytes always cost a verification: an operator behind a proxy should limit rates there.

## Intervals, block size and the collector

Three operators with eight cores each on a quiet machine, loopback, 27,000 single submissions at 3,000 a second. Three runs each.
The last three rows each add one change to the second.

| Version | p50, ms | p99, ms | CPU of an entry, s |
|---|---|---|---|
| 1dca8c8 | 24, 23, 22 | 50, 64, 65 | 18.0-20.8 |
| Bodies encoded off the event loop, not reread, not hashed twice | 22, 21, 22 | 54, 63, 43 | 17.4-19.1 |
| Passes every 4 and 2 ms, not 10 and 5 (kept) | 18, 16, 16 | 58, 46, 43 | 22.8-25.0 |
| Verification blocks of 32, not 128 | 23, 22, 22 | 80, 133, 56 | 17.4-19.4 |
| `GOGC=300`, not 30 | 22, 21, 22 | 64, 81, 54 | 16.4-18.0 |

I expected the collector to be the tail, because it runs 17 times a second on a small heap. With 6 collections in place of 150, p99 did
not move. It follows how far the generator fell behind its schedule (20 to 56 ms), so these runs cannot resolve it.

The runs at 30,000 a second were void: the generator was 2 to 4 s behind its schedule in every one.

## Columns, the submissions file and the index

`BenchmarkInputSet`, single runs at a load average of about 6, with a reserve. Wall time, and MB allocated:

| Rows, batch size | Build | Rows, then columns | Files in six passes | Files by distribution sort |
|---|---|---|---|---|
| 60,000, 5 | 43 ms | 18, 19 ms | 190 ms (32) | 137 ms (23) |
| 60,000, 500 | 36 ms | 5, 3 ms | 61 ms (17) | 94 ms (19) |
| 2,000,000, 100 | 0.98 s; 1.26 s with a serial walk | 1.50, 1.56 s | 6.6 s (7,283) | 3.6 s (1,410) |

At 2,000,000 the columns come from a scan of Pebble, which allocates every block that it reads. The files are written from the decision
on, during the cascade. Their profile was mostly concurrent `pwrite` calls, which a mutex now serializes: 7.8 CPU-seconds, down from 11.7.

On nine real machines at 2,000,000, the build took 0.9 s, and reading and storing the columns 4.3 s more, beside the writer of the files and
with page faults at 4 ms a megabyte. The writer now waits for the columns, and buffers are touched in advance up to `max_round_size`, not
262,144 rows. Neither change has been timed.

The admission index now has a keyed 64-bit hash as its key, and the digests are beside each batch. A slot has 16 bytes, not 72.

## Lost receipts

The quorum of acks is stored with the next gossip tick, not before the receipt leaves, which would cost a sync. A crash within half a
second can therefore turn the evidence of a lost receipt into a warning.

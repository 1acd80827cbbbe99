# A load generator for 6,000,000 rows

The generator of 0.4.0 held a round's submissions, records and outputs in memory. Merging several generators meant copying their histories, which
take 2.7 GB for 6,000,000 single requests. It also collapsed below the rate that a pool is meant to take.

All figures are from one 32-thread EPYC machine that other work kept at a load average of 40 to 290. Its threads ran well below their idle speed, so
the comparisons alternate, and the absolute figures are pessimistic.

## Sending

A stub of nine operators on two threads batched requests for 40 ms, signed real receipts, and answered 100 ms later. The generator ran on two other
threads for 6 s, with failover and every receipt verified. A perfect generator would report a p99 near 145 ms.

| Generator | Single requests a second | CPU time a request | Receipt p99 |
|---|---|---|---|
| As in 0.4.0, with the new recorder | 7,000 | 163 and 356 µs | 0.18 and 4.2 s |
| | 10,000 | 331, 314 and 392 µs | 6.9, 6.2 and 8.6 s |
| One shared, larger connection pool, and `GOGC=400` | 7,000 | 182 and 192 µs | 0.19 and 0.22 s |
| And requests on the caller's goroutine | 7,000 | 132 and 140 µs | 0.16 and 0.16 s |
| | 10,000 | 128 and 141 µs | 0.17 and 0.21 s |
| | 12,500; 15,000 | 175; 158 µs | 2.8; 2.8 s, behind schedule |

So a thread sends 5,000 a second. Eight should send 40,000, and three or four such machines 100,000. **That is an extrapolation:** no more than two threads were measured.

The collapse feeds itself. A late reply causes a hedge and a new connection, whose goroutines and timers make the collector and the scheduler slower.
In the collapsed profile, dialling took 17%, the timer heap 15% and the collector 14%. I expected the collector's setting to be the main gain. It saved no time below the limit.
`http.Transport` hands each request through two more goroutines, and writing and reading on the caller's saved 27%. HTTPS, proxies and large batches still use it.
The inline transport dials with the request's context. The client's dial limiter ignores cancellation, so it would have held a hedged request's result for up to 10 s.

| Part of the remaining 140 µs | Share |
|---|---|
| HTTP, with the kernel's loopback delivery | 38% |
| Decoding the receipt with `encoding/json` | 22% |
| Verifying it, mostly the signatures that a batch shares | 12% |
| Failover | 10% |
| Scheduling and recording | 4% |

Skipping failover would be cheaper too, but then the latency is not the one that users see.

Encrypting and signing take 71 to 99 µs a row, before the round. The results now go to a scratch file, and memory keeps 16 bytes of schedule a request.

## After a stall

On separate machines, generators fell 3 to 9 s behind at 12,500 requests a second, which is a third of what their cores send. **Wrong guess:** that a request was too expensive. A generator lets only so many requests
be in progress, so it falls behind once replies take 1.3 s. It now says how long it has waited at that limit. But it then also stayed behind by itself:

| Finding | Change |
|---|---|
| The limit on requests exceeded that on connections, so dialling and closing took 27% of the time. | Requests take two thirds of the connections. A cancelled request keeps its own while an eighth is free. |
| An overdue request asked ten times a second whether it may hedge. In one collapse, the runtime's scans of its timer heap took 37%. | The interval doubles up to the hedge delay. A request has one timer in place of two, and never resets it. |
| `encoding/json` took 21 µs for a receipt. | A parser of the operators' exact layout takes 2.6 µs. Any other text still goes to that package. |

One core sent 4,000 a second for 7 s to a stub of nine operators that answer in 0.23 s. The runs alternated, and old is commit 10628c35. The changes were measured only together.

| | Old | New |
|---|---|---|
| CPU time a request, µs | 140, 120, 127 | 107, 118, 116 |
| The same when the stub stalls for 3 s | 258, 268, 254 | 185, 185, 198 |
| Median latency in the last second, 2 s after the stall, s | 3.6, 3.7, 2.9 | 1.3, 1.0, 1.5 |

Dialling remains a fifth of the time after a stall, because the client moves its load to other operators.

The entry was profiled too, and not changed. HTTP took a fifth of a worker's time, or about 70 µs a request, of which our own handlers are less than half. That is 0.8 of 8 cores at 11,000 a second. The rest was arithmetic and page faults.

## The start of a burst

On 36 machines at 100,000 single submissions a second, the first 3 to 4 s had a p99 of 1.2 to 2.6 s, and the rest 0.39 to 0.5 s. We did not find the cause. Steps of one second suggest repeated SYN packets, or chains of hedges.
`--warm-connections` opens connections before the burst, to separate their cost from the operators'. It is off by default, because clients that arrive together do open their own.

## Lookups

A lookup with its proof costs a generator 82 µs, a worker about 100 µs and the coordinator about 35 µs, at 3,000 a second in a round of 5,600. So 30,000 a second take 0.3 cores on each of eight generators, and
half a core on a busy coordinator. Caching the index's upper tiers there would save about 0.2 cores, and was not built.

Lookups had proofs from a real round only from the second loaded round on, and the report mixed a round's time with the rest. A generator now samples the inputs of an earlier round, and reports the proofs during a round separately.

## Checking

P1, P2 and P6 are two joins: of the sent submissions with the inputs by ID, and of their payloads with the outputs by hash.

| Option | Verdict |
|---|---|
| Compact arrays in memory | 780 MB for 6,000,000, calculated, and still unbounded |
| Truncated hashes, or one multiset hash | They cannot name the lost submission. A multiset hash also fails if another client submits. |
| An external sort, or Pebble | Sorting would compete with the burst, and the order is not needed. Not built. |
| **1,024 hash partitions in a scratch file** | One append during the run, one read after it, and each core holds a 1,024th of the records |

This replaces the compaction of old rounds, which could not see a duplicate two rounds later. The price is 256 bytes of disk for each submission of the whole run.
Memory still grows, by a 1,024th of the records for each core. The lists are downloaded to scratch files, and checked against their roots before they are recorded.

| Synthetic history of single requests | 60,000 | 6,000,000 |
|---|---|---|
| `loadgen check` of 0.4.0 | 2.0, 2.2 and 2.2 s; 90 MB | 210 s; 4,770 MB |
| `loadgen check` now | 1.0, 1.0 and 1.3 s; 108 MB | 110 s; 144 MB |
| Recording and checking without a history file (`BenchmarkCheck`), which includes making up the data | 0.2 s; 49 MB | 14 s; 112 MB |

The small files ran on four threads, and the large one once on three. Reading a history is nearly all strict JSON decoding, which now uses all cores.

## Merging

Generators share no submission, so each can join its own with the published lists, and the results add up. A summary has those results, the observed headers and the latency histograms.
It took 7.6 kB for a real round of 60,000, against 19 MB of history. P3, P4 and P5 run on the merged headers, and P3 shows that all generators read the same lists.

- A violation in the lists alone, such as a repeated input, is found by every generator. It counts once.
- Percentiles do not merge, so latencies are counted by their upper bound with three significant digits. They are at most 1% too high, and never too low.
- Every violation test runs again with each history replaced by its summary, and must give the same report.
- **What merged histories find and summaries do not:** one generator's payload repeated in a later round that only another generator has downloaded. That round then lacks the
  payload of some input, which its sender reports if that is a generator.
- Each generator downloads all outputs, 1.5 GB for 6,000,000. Its own are scattered over the sorted list, so a part would not do.

# The latency of a charge

The goal is a p99 of 50 ms at 30,000 charges a second, with eight cores each for the back end and PostgreSQL. [The outbox](payout-outbox.md#charges-at-a-fixed-30000-a-second) left it at 76 ms, with an unknown cause.
All runs below are of `walletbench --rows 300000 --rate 30000 --repeat 0` on an idle machine with 32 virtual cores and AVX2. Temporary code timed `Authorize` apart, printed the worst latency of each quarter second, and sampled
`pg_stat_activity` every 5 ms. The host differed between series, so only the rows of one table compare.

## Where the time goes

| Part of a typical charge in Go (ms) | Before | Now | Limit |
|---|---|---|---|
| Proof and signature, with the wait for a batch | 4.4 | 1.9 | 0.1 of CPU time |
| The wait for a group, its five round trips, its statements and its commit | 23 | 19 | 7 for the round trips of 1.4 ms |

The open transactions spent 62% of their time waiting for the client, 30% computing, and 5% writing the log. The back end used four cores: 73 µs a charge for the proof, 36 for the signature, and under 30 for the rest.
So neither side is saturated, and the typical charge mostly waits for round trips.

## Each change by itself

With eight cores each, recycled log files, and 1.4 ms added to the round trip. The four forms ran in turn, three times.

| Form | Median (ms) | p99 (ms) |
|---|---|---|
| Before | 33.0, 26.3, 27.8 | 199, 83, 77 |
| A batch of proofs for each two cores, in place of four | 25.1, 24.7, 24.9 | 81, 79, 91 |
| Another transaction begins for each 32 waiting calls, and 16 can be open in place of 8 | 24.4, 22.9, 22.5 | 98, 76, 79 |
| Both (kept) | 21.5, 21.2, 20.5 | 69, 74, 72 |

The first run was on a contended host. The two changes cost about a fifth more CPU time in the whole run, and a busy process holds up to 16 connections. Neither applies at a low rate.
The second was not ported to TypeScript, whose processes each see too few calls to reach its threshold.

## The slowest 1%

It consists of stalls, which the changes above do not shorten.

| Cause | Evidence | State |
|---|---|---|
| PostgreSQL fills a new log file with zeros, each 16,000 charges | One process in `WALInitWrite` and 15 in `WALWrite`. Once the recycled files ran out in a run of 30 s, the worst latency rose from about 45 to 140–230 ms, twice a second. | A server keeps the files of its last burst if `min_wal_size` is large. The manual says so, and `walletbench --rate` prepares that state. |
| Operators on the same cores | On 16 shared cores, `Authorize` stalled once for 150 to 430 ms, and six runs had a p99 of 554 to 782 ms. With separate cores, six had 80 to 144. | `--separate-cores` |
| The first 0.25 s: new connections, prepared statements and the first request for amendments | 105 to 250 ms in nearly every run. A tenth of a second is 1% of such a run. | Counted in every figure |
| Go's garbage collector, 16 times a run, with 9 kB allocated for each charge | `Authorize` then takes 10 to 20 ms, and the worst charge 45 to 70. | Left. `GOGC=400` made the cycles rare but longer, and gave 144 and 154 ms. |
| A stall each 5 s | 80 to 130 ms, also with the database in memory. `Authorize` is not delayed, and PostgreSQL showed no wait for a lock or for its log. | Not found. The proxy or the operators are suspects, but the runs that paused the operators fell on a contended host. |

The guess that the stall comes from the file system's journal was wrong, by that run in memory. The goal needs all of the last three causes removed, since each takes up to about 1% of the calls.

## The result

With `--separate-cores 8 --database-delay 1.1ms`, which also keeps the proxy apart. Old and new ran in turn. The host withheld 1 to 39 s of CPU time in each run, most in the first ones.

| | Charges a second | Median (ms) | p99 (ms) |
|---|---|---|---|
| Go, before | 30,000 | 36.2, 32.9, 32.3 | 135, 84, 85 |
| Go, now | 30,000 | 23.1, 20.9, 20.8 | 71, 97, 94 |
| TypeScript on Node.js 20, five processes | 24,177, 26,041, 28,281 | 1,080, 594, 397 | 2,452, 1,597, 684 |

So the median is a third lower, and the p99 is not measurably better. **The goal is missed in both SDKs.** TypeScript's earlier 93 ms had all 32 cores; on eight it does not keep the rate with 4,000 open calls.
The event loops need 73 to 92 µs a charge, and their children the CPU time above. With six processes and 18,000 open calls it kept the rate once, at a median of 154 ms, on a host that withheld 170 s.
That suggests that the limit on open calls, and not the cores, kept the backlog of the cold start from draining. On that host Go, too, fell to between 19,000 and 30,000 a second.

## Settlement

750,000 rows on eight AVX2 cores were not timed again. A profile of the verifier and the worker at 60,000 rows, with AVX-512, shows nothing of the store among its 40 largest functions: about 70% is field and group arithmetic, and 9% is SHA-2.
The two took about 113 µs of CPU time a row there, which would be 11 s for 750,000 rows on eight cores. With AVX2 it is [277 µs](verifier-pool.md#at-size), and 20 s need 213. So the obstacle is the AVX2 kernel, and no change to the store can close that gap.

| 60,000 rows on the contended host (s) | Three runs | To the verification before it |
|---|---|---|
| Verification alone | 2.64, 2.04, 1.99 | |
| Go, payable | 2.35, 3.36, 2.15 | 0.89, 1.65, 1.08 |
| TypeScript, payable | 2.39, 2.58, 2.40 | 0.91, 1.26, 1.21 |

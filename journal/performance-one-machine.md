# Release 0.5.0 on one machine

[The manual](../docs/performance-clients.md) has the clients' medians. Unless noted, these runs used a virtual machine with 32 Zen 3 cores and AVX2, and lists are in the order of the runs.
Its host sometimes withheld up to 900 CPU seconds in a run of a minute. Such runs are marked *contended*.

## Rounds

Nine operators share the machine, and release 0.4.0 ran alternately. Times are seconds from the cutoff to publication. Every round had nine shuffles and passed its check of the payloads.

| Case | Build | Runs | 0.4.0 | Ratio of medians |
|---|---|---|---|---|
| `demo`, 60,000 rows | 2d833976 | 7.79, 7.93, 7.17 | 8.64, 8.44, 8.17 | **0.92;** the goal is 0.8 |
| The same against the first working version, 75b4d10, which has no AVX2 kernel | 2d833976 | 8.23, 7.31, 7.99 | In its place 60.0, 51.0, 51.3 | 0.16 |
| Against 0.4.0 before the changes below, while `perf` sampled | 0bf8c9cc | 8.20, 7.99, 7.84 | 8.97, 8.49, 7.82 | 0.94 |
| One burst of `loadgen`, 1,000 rows; the second pair contended | 3aa02581 with db04b091 | 0.48, 0.55, 0.46 | 0.77, 0.57, 0.56 | 0.84 |
| 10,000 rows | The same | 2.57, 3.87, 1.93 | 3.17, 2.16, 2.54 | 1.01 |
| 200,000 rows | The same | 26.5, 33.7, 24.1 | 32.5, 32.7, 26.9 | 0.82 |
| There, the median operator's CPU µs a row | | 467, 529, 429 | 587, 547, 475 | 0.85 |
| `demo`, 20,000 rows on two busy Zen 5 cores, AVX-512 | bfc23532 | 13.3, 16.6, 17.0 | 17.1, 17.4, 12.7 | 0.97 |
| The same with AVX2 | | 28.0, 27.5, 28.3 | | 1.7 of AVX-512 |

| `--workers`, 60,000 rows, 3a38ca48; the first run contended | 0 | 1 | 2 | 4 |
|---|---|---|---|---|
| Seconds | 9.03, 7.40, 7.29 | 11.08, 7.47, 7.76 | 11.94, 8.64, 8.80 | 14.09, 10.70, 10.70 |
| CPU µs a row | 514, 424, 419 | 551, 430, 446 | 649, 499, 511 | 783, 617, 623 |

The workers share the same cores, so that table shows the cost of more processes and shorter ranges, and no scaling.

### What stands in the way of 0.8

The cores are 97% busy. This is the profile of the round of 7.84 s, in core-seconds of all nine operators.

| Decoding | Public sums | Shares | Prover | Projection | Rest of hops and combining | Go's scheduler | Transfers, hashes, event loop, collector and other | Idle |
|---|---|---|---|---|---|---|---|---|
| 64 | 49 | 38 | 20 | 16 | 10 | 13 | 23 | 6 |

The goal needs about 30 fewer, which is nearly everything that is not arithmetic. The spare and extra shares are about 9 by count, but they shorten rounds on separate machines.
Sending each square root beside its point would save most of the decoding here, and lose on any real link. The goal of 105 µs is for AVX-512, where [the arithmetic alone](pool-cpu.md) takes that long.

### Changes

| Change | Its own gain |
|---|---|
| One goroutine polls a loop's worker limit (47fcf7c1) | A second of a paused loop costs 27 to 31 ms of CPU time in place of 132 to 192 with 32 workers, and 19 to 26 in place of 52 to 65 with eight (Zen 5). |
| [Five operations fewer in an AVX2 product](kernel-avx2.md#zen-3) (b793567a) | Squarings 5% and multiplications 8% on idle cores; 2% and 1% with all cores busy |
| Decryption's workspaces in a `parallel.Pool` (1f22e334) | Not timed alone. With the first change, a round had 700,000 to 774,000 page faults in place of 752,000 to 824,000. |

Together they are inside the noise of a whole round.

| Failed | Result |
|---|---|
| `GOMAXPROCS=8` for each operator, against oversubscription | 9.29, 7.98, 9.16 s against 8.98, 8.12, 7.80, partly contended. It saves a sixth of the memory. |
| The AVX2 change with the old order of columns | 12 to 24% slower, which a whole round on a contended host did not show clearly |
| Guess: the polling explains the scheduler's time | A round still has about 600,000 context switches. We now suspect the preemption of goroutines that are locked to their threads, and did not test it. |

## Overload

Nine operators had three cores each and `GOMEMLIMIT=600MiB`, which a container's limit of 667 MiB gives. They got 10,000 submissions a second for 20 rounds of 12 s, in requests of 100 with `--single-attempt`.
An isolated round of 55,000 ran before and after. Each column is one run, and every receipt was published.

| | 3a38ca48 | 3aa02581 with db04b091 |
|---|---|---|
| Receipts; slowest round | 898,064; 37 s | 875,853; 14.2 s |
| Rounds with eight shuffles | 1 | 0 |
| p99 of refusals | 0.07 s | 0.05 s |
| Peak memory | **709 MiB** | 621 MiB |
| Isolated rounds | 8.18, 7.35 s | 8.18, 7.49 s |
| Rows a second, and their ratio to isolated rounds; the goal is 0.85 | 3,736; **0.53** | 3,833; **0.55** |

**The first run exceeded the memory limit.** In a shorter repetition all nine peaked at 674 to 700 MiB, and a heap profile had 154 MB in the prover's 24 reserved batches, which were sized for eight cores under any limit.
They now take at most a twentieth of it (db04b091). The second run never built a backlog: the memory limit made full rounds of 87,000 alternate with empty ones. So it tests the fix less hard than the first found the fault.
Files in memory took another 105 MiB at that peak. `isKeptInMemory` judges a share by the rows of its slice and not of its round, which may explain them. That is unchanged.

The ratio has [the known obstacle](admission-capacity.md#against-isolated-rounds): an isolated round does its intake and pads before the cutoff. In the second run, the memory limit also caps it at one full round in 24 s.

## Age

At 1f22e334, three operators with 262,800 rounds shared two Zen 5 cores, with their data on a tmpfs. [The earlier runs](age.md) used ext4.

| Seconds | Runs | Goal |
|---|---|---|
| A restart, until all transcripts count | 0.38, 0.39, 0.40 | 5 |
| An empty disk, until ready | 0.60, 0.61, 0.35 | 60 |
| A new monitor, until it has verified the latest round; with `--once` | 2.12, 2.10, 2.06; 0.68, 1.33, 0.78 | 10 |

The monitor of 0.4.0 was below round 1,000 after 10 s. The first start of the generated network took 60 s until all transcripts counted, with three operators starting at once and 60 rounds to catch up.

## Clients

| Figures of the manual | Build |
|---|---|
| Commands, and the first two rows of auditing | 5ee0f324 with the three changes above |
| Catching up, and `ThreadedIssuer`, at the same time on separate cores | 3aa02581 with db04b091 |
| 750,000 payouts, the browser and `petrel-verify` | bfc23532 |
| 60,000 payouts and charges | 2d833976 |
| The same on a contended host: payable after 1.81, 3.92, 1.20 s in Go and 1.87, 3.26, 1.68 s in TypeScript; p99 of 200, 67, 70 and 275, 178, 248 ms | 1f22e334 |

| Miss | Obstacle |
|---|---|
| 750,000 payouts on eight cores: 24.2, 25.2, 24.4 s against 20 | Verification alone takes 24.1, 24.8 and 23.0 s. With AVX2, 42% of its profile decodes points and 36% adds them to buckets. Decoding the submissions once would save about 7%. |
| Charge p99: 54, 65, 51 ms in Go and 106, 132, 164 in TypeScript, against 50 | [Stalls](charge-latency.md#the-slowest-1) at the start and in the collector, which we did not trace again. No change explains the improvement from 94 ms in Go, so we take it for a quieter host. |

These figures are worse than the manual's earlier ones. None was fixed or compared side by side with its old build, except the first two.

| Figure | Before | Now | What is known |
|---|---|---|---|
| `encrypt`, `issuer authorize` | 1.46, 0.83 s in 0.4.0 | 1.57, 0.88 s | The ranges overlap, but `encrypt` was slower in each pair. |
| Memory of `verify --transcript` | 300 MiB in 0.4.0 | 385 MiB | Probably the larger buffers of affine sums |
| TypeScript: 60,000 payable; charge p99 | 1.36 s; 93 ms | 1.83 s; 132 ms | Not isolated. These runs used Node.js 24. |
| A monitor's 100 rounds at 80 ms | 3.1 s | 4.6 s | It was 4.7 s [before the shared pipeline](shared-downloader.md) too. |
| The wallet's memory for 750,000 | 588 MiB | 719 MiB | Staging has since got two passes of eight transactions. |
| Memory of `petrel-verify` | 247 MiB | 362 MiB | Node.js 24 in place of 20 |

Not measured again: the commands with 600,000 items, `outputs --follow`, the rate of token sales and of one Node.js process, and the sizes in PostgreSQL. The earlier command times were from a machine with AVX-512, and do not compare.

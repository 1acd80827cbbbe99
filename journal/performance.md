# The bottleneck of a round in release 0.3.0

[The manual](../docs/performance.md) has the method, and [performance-0.2.md](performance-0.2.md) the work before this release. Times are seconds from the cutoff
until the load generator has seen five operators serve the round. That is about 0.1 s later than the operators' own timelines say.

[Release 0.5.0 on one machine](performance-one-machine.md) has its own entry.

## Final results

[The manual's tables](../docs/performance.md#rounds) have the goals and ratios. These are the runs behind them, and those that it omits. Every run finished its check of the payloads.
Networks of release 0.2.0 had a minimum size of 1. The last change to the system is f6c25dd. Since 4f5db4d, only disputes, backfill, the disk reservation and the timing of a busy entry's processor have changed.

| Case | Build | Rounds | 0.2.0, alternating |
|---|---|---|---|
| Healthy | f6c25dd | 2.55, 2.93, 3.33, 2.76, 2.94, 2.78, 4.46, 2.58, 2.88, 2.82 | Median 3.73, worst 4.10 |
| The same, 36 minutes earlier | 4f5db4d | 3.00, 3.65, 2.82, 2.84, 2.70, 2.79, 2.57, 2.63, 2.87, 2.58 | Median 3.59, worst 4.10 |
| A roster that alternates between regions | 4f5db4d | 3.04, 3.24, 2.96 | 3.74, 3.92, 3.28 |
| The same with ten-minute rounds | 4f5db4d | 2.69, 2.63, 2.82 | 3.52 |
| One down | f6c25dd; 4f5db4d | 2.40, 2.44, 2.68; 2.58, 2.67, 2.54 | 3.27, 3.11, 3.26; 3.87, 3.22, 3.16 |
| Two down | 4f5db4d | 2.22, 2.28, 2.24 | 2.99, 2.93, 3.03 |
| Four down | f6c25dd; 4f5db4d | 20.89, 20.88, 20.91; 20.83, 20.79, 20.84 | |
| One at 50 Mbit/s; one with a tenth of the CPU | f6c25dd; 4f5db4d | 2.54 to 3.24; 2.39 to 2.80 | |
| Killed at 1.2 s, and in 0.2.0 at 1.6 s | 4f5db4d | 4.19, 4.42, 5.07 | 7.74, 6.76, 6.70 |
| Frozen then | 4f5db4d | 4.29, 4.59, 4.58 | 7.61, 6.54, 6.51 |
| The second in the roster's order cut off from two peers at 0.2 s | 4f5db4d | 2.68, 3.56, 3.95, 2.64 | |
| Four in turn | 4f5db4d; f6c25dd | 7.94, 7.77; 7.44, 7.63, 7.44 | |
| 1% loss | f6c25dd | 2.92, 2.63, 2.81, 2.91, 2.86 | |
| 100; 200; 300 Mbit/s | f6c25dd | 12.46, 13.00, 12.07; 7.33, 6.73, 6.55; 4.43, 4.16, 4.28 | |
| AVX2 | 316e502 | 4.07, 3.99, 4.01 | 5.07, 4.93, 5.24 |
| Four; two cores | 316e502; f6c25dd | 3.62, 3.54, 3.50; 6.32, 6.40, 6.41 | |
| 5; 15 operators | f6c25dd | 2.51, 2.23, 2.97; 3.11, 3.18, 3.22 | |
| 25 operators, at 15,000; 3,000 submissions a second | f6c25dd | 17.28, 4.53, 4.42; 4.50, 4.46, 4.49 | 7.96, 7.28, 8.31; not run |
| 1,000; 10,000; 200,000; 600,000 rows | f6c25dd | 1.36, 1.02, 0.93; 2.02, 1.08, 1.07; 6.65, 7.16, 6.85; 21.17, 18.99, 19.25 | |
| 2,000,000 | 4f5db4d twice, f6c25dd | 55.7, 51.9, 52.7 | 77.4, 78.7, 87.7 |
| The same with failures at 21, 43, 64 and 84 s; at most 7.2 GiB | 4f5db4d, f6c25dd twice | 144.7, 146.1, 147.5 | |
| 5,000,000 | 4f5db4d, f6c25dd twice | 141.8, 141.1, 135.6 | |
| One machine, at 0.77 GiB. The first version, 75b4d10, took 41.7, 41.9 and 43.7, which gives a ratio of 0.36. | 4f5db4d | 15.3, 17.7, 13.7 | 21.0, 21.5, 20.2 |
| `petrel verify` on that machine, nine runs | f6c25dd | 1.17 to 1.30 | 1.41 to 1.68 |

The manual's receipt times are from f6c25dd, except for single requests ([busy-entry.md](busy-entry.md)) and overload ([receipt-latency.md](receipt-latency.md)). Its command times are from
[client.md](client.md) and [streamed-verification.md](streamed-verification.md). Those for one item, and the last four for 600,000, are from the first pass below.

| Event, at the median operator | 60,000: 0.2.0 | Now | Budget | 2,000,000: 0.2.0 | Now | Budget |
|---|---|---|---|---|---|---|
| Last stage signed | 1.47 | 1.27 | 0.95 | 22.0 | 14.1 | 15 |
| All proofs held | 2.24 | 1.79 | 1.55 | 49.7 | 29.7 | 26 |
| Chain verified | 2.60 | 2.18 | 1.7 | 56.8 | 41.0 | 36 |
| All slices received | 3.54 | 2.63 | 2.2 | 75.6 | 50.3 | 45 |
| Header certified | 3.64 | 2.75 | 2.3 | 78.6 | 52.7 | 50 |

### The misses

| Miss | Cause | Attempts |
|---|---|---|
| 60,000 rows, also with one down | From the last stage on, the cores are the limit. | [small-rounds.md](small-rounds.md), [encrypted-shares.md](encrypted-shares.md) |
| CPU time, `verify` and AVX2 | The multiplications are near the limit of their execution ports. Extra shares add 0.5 core-seconds and 3 MB. | [kernel-ports.md](kernel-ports.md), [kernel-reencoding.md](kernel-reencoding.md), [cpu-and-memory.md](cpu-and-memory.md) |
| 600,000 rows and more | CPU time, and the wait for each slice's fifth share | [large-rounds.md](large-rounds.md), [busy-entry.md](busy-entry.md) |
| A kill, once by 0.07 s | Two whole attempts | [failover.md](failover.md) |
| 25 operators after the faster burst | In the first round, a diagnosis began at 1.15 s, and a busy entry and another operator were excluded by 2.1 s. The last stage came only at 11.6 s, which we have not explained. The busy entry also missed the next round. Release 0.2.0 left nobody out. | None yet |

This is the round of 52.7 s, at the six operators that had published it when the trace was taken:

![Busy cores, link rates and jobs during a round of 2,000,000](images/large-round-trace-after.png)

### Disturbed runs

**One path between two machines was slow.** In the healthy rounds of 3.33 and 4.46 s, operator 6 finished its shuffle 0.6 and 2.0 s after operator 5. Twenty minutes later, we sent 19.2 MB over plain TCP between idle
neighbours, eight times. That pair needed 0.19 to 0.37 s. Four of the five other pairs within a region needed 0.16 to 0.18 s, and the fifth 0.22 to 0.25 s. So the path is a cause, but Petrel made the worst round
worse: the receiver changed its source, everybody fetched the list, and a shuffle was repeated.

![The round of 4.46 s](images/slow-hop-trace.png)

**Five of ten rounds with four failures in turn are omitted.** They kept seven to nine shuffles and took 2.6 to 4.0 s, so their failures came too late to spoil each attempt. The manual adds the three rounds of
[failover.md](failover.md), which took up to 9.3 s on an earlier build.

**The clocks differed by up to 0.13 s** until we set them, before these runs. The client of the small rounds had been about 0.1 s ahead, which the totals in the files on each attempt include.
Some machines of the rosters of 15 and 25 were not set.

## The first pass

This section describes the system up to b801b3f.

A ratio compares medians with release 0.2.0 (f20d607) on the same machines. Its networks had a minimum size of 1, so that it held no reserve back.
Rounds of the two builds alternated unless the row says otherwise. **Bold** misses its goal.

| | Case | Goal | Build | Median (worst) | 0.2.0 | Ratio |
|---|---|---|---|---|---|---|
| G1 | Ten rounds | 2.3 (2.6) | c3dcbb1 | **3.08 (3.33)** | 3.46 (4.00) | 0.89 |
| G2 | One down | 2.6 | 57de94a | **2.84 (2.99)** | 3.57 (3.62) | 0.80 |
| | Four down, by the operators' clocks | 21.5 | 3670656 | 21.04 (21.12) | | |
| | One at 50 Mbit/s, 20 rounds | 5 | c3dcbb1 | 3.6 (**5.8**; the other 19 under 5) | | |
| | The same before the limit for slow receivers, ten rounds on other machines | 5 | c37c794 | 3.2 (4.3) | | |
| | One with a tenth of the CPU, 20 rounds | 5 | 57de94a | 3.6 (**10.7**; the other 19 at most 4.1) | | |
| | Killed / frozen just before its proof | 5 | 57de94a | **5.1 (5.4) / 6.1 (6.9)** | | |
| | Cut off from two peers | 5 | 3670656 | 3.9 (4.96) | | |
| | Four in turn; the fourth had already proved | 10 | 57de94a | 9.1 (9.2) | | |
| G3 | 2,000,000, in the order old, old, new, old, new, new | 50, 7 GiB | c3dcbb1 | **70.7 (83.4)**, 6.4 GiB | 87.8 (91.7) | 0.80 |
| | The same with four in turn, one run | 150 | d6c7afa | **173** | | |
| | 5,000,000, one run on each build | 130, 16 GiB | c3dcbb1, 98c2d89 | **161, 167**; 15.05 GiB | | |
| G4 | p99 in ms: two runs of [receipt-latency.md](receipt-latency.md), whose entries were remote, and one with near entries | 230 | The last on c3dcbb1 | **263, 266**, 217 | 284, one run | |
| G5 | p99 in ms: killed / frozen / a tenth of the CPU | 450 | 57de94a | 263 (273) / 262 (285) / 268 (378) | | |
| G9 | Core-seconds; MB | 10.5; 100 | c3dcbb1 | **11.9 (12.7); 101** | 14.3; 99 | 0.84 |
| G10 | AVX2 | 3.7 | 57de94a | **5.9 (6.0)** | 6.4 (6.4) | 0.93 |
| | 100 Mbit/s, three rounds | 13 | fd85704 | 11.95 (12.97); one of four on the commit before took **14.2** | | |

[receipt-latency.md](receipt-latency.md) has G6, and [cpu-and-memory.md](cpu-and-memory.md) has G7 and G8. These were not measured: ten-minute rounds, a roster whose
every hop crosses regions, rosters of other sizes than nine, and G8's ratio to 75b4d10.

These rounds gave the first scaling curves. With 1% loss on every link (c37c794), rounds took 3.19, 3.42, 3.42, 3.73 and 3.65 s.

| Change | Rounds |
|---|---|
| 1,000 / 10,000 / 200,000 rows | 1.27, 0.96, 0.91 / 2.82, 1.09, 1.13 / 9.32, 8.26, 8.96 |
| Four / two cores | 4.98, 4.29, 4.43 / 6.88, 6.56, 8.06 |
| 300 / 200 Mbit/s | 4.81, 4.50, 4.27 / 7.10, 6.55, 5.98 |

### Finding the critical path

The event timeline could not tell an idle link from a busy core. So each operator now records its jobs, and samples its CPU time and traffic every 25 ms, and
`petrel trace` merges the nine records. Go's execution tracer was the alternative, but it needs each operator's private admin port, and shows goroutines where we
wanted files and peers. The records stay in memory, because they have no use once a round is old. We checked the file with tests and drew it with a plotting library; we have
not opened it in Perfetto itself.

Our wrong guess was that small rounds only wait. In the first trace, the cores were about three quarters busy from 0.1 to 2.2 s, before counting the tunnels. And the tail was one
host: eight slices had arrived at 2.75 s, and the ninth at 3.1 to 3.2 s, from the operator that finished verifying last. The first CPU savings therefore hardly showed
(80 and 81 s at 2,000,000 rows). Letting the proof run alone and taking no shares from the slowest hosts followed from those traces.
[wait-budgets.md](wait-budgets.md), [link-scheduler.md](link-scheduler.md) and [cpu-and-memory.md](cpu-and-memory.md) time each attempt by itself.

| Event, at the median operator | 60,000: 0.2.0 | Now | Budget | 2,000,000: 0.2.0 | Now | Budget |
|---|---|---|---|---|---|---|
| Input list open | 0.17 | 0.20 | 0.15 | 4.4 | 2.4 | 1 |
| Last stage signed | 1.30 | 1.15 | 0.95 | 27.6 | 31.9 | 15 |
| All proofs held | 2.13 | 1.81 | 1.55 | 55.1 | 47.4 | 26 |
| Chain verified | 2.45 | 2.16 | 1.7 | 64.2 | 55.9 | 36 |
| All slices received | 3.20 | 2.82 | 2.2 | 78.8 | 67.6 | 45 |
| Header certified | 3.32 | 2.95 | 2.3 | 81.3 | 70.5 | 50 |

The small rounds are medians of ten, and the large ones are one round of each build. This is the new one:

![Busy cores, link rates and jobs during a round of 2,000,000](images/large-round-trace.png)

### What was left to try

- **60,000 rows.** Decryption still takes 0.8 s after the gate opens. Sending encrypted shares before the gate, and only their keys through it, has not been tried.
- **2,000,000 rows.** The cascade takes 32 s for a list that crosses one link in under 6, and it was 4 s slower than in 0.2.0 in the rounds above. In an earlier trace, column 0 alone needed 15 s
  around the ring, at 20 to 50 MB/s in the first seconds of each hop. This is the largest gap. Check rows also start only once a slice is complete, which costs about 3 s.
- **A failure just before the proof** costs the first attempt, about a second to notice it, and a whole second attempt. In the worst round, decryption then took 1.9 s, for a reason that we have not found.
  At 2,000,000 rows each restart repeats the cascade.
- **The first round with a slow CPU.** The operator was not found before the cutoff, and spent its whole budget, 6.7 s. An operator measures its speed only if it holds 8,192 rows
  one second before the cutoff or the last round had that many. This burst lasted only 4 s, so we suspect that the slow operator held too few. With a burst of 20 s, three first rounds took 3.1 to 3.7 s.
- **The round of 5.8 s at 50 Mbit/s** was not traced.

### Disturbed runs of the first pass

- Our time limit stopped the generator before its check of the payloads in the run with four down and in the round of 83.4 s. Their times come from the operators, and their output counts match.
  We do not know why that round was 13 s slower than the next slowest.
- One round of 2,000,000 never started, because the previous run still held the ports.
- Three kills at 1.5 s came after the victim's proof, and cost nothing (3.3 to 3.5 s). We repeated them at 1.25 s.
- The first run at 100 Mbit/s took 52 s a round. That was a real fault, which [link-scheduler.md](link-scheduler.md) describes.

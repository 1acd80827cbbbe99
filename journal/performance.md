# The bottleneck of a round in release 0.3.0

[The manual](../docs/performance.md) has the method, and [performance-0.2.md](performance-0.2.md) the work before this release. Times are seconds from the cutoff
until the load generator has seen five operators serve the round. That is about 0.1 s later than the operators' own timelines say.

## Results against the goals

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

The scaling curves draw these rounds, besides those above. With 1% loss on every link (c37c794), rounds took 3.19, 3.42, 3.42, 3.73 and 3.65 s.

| Change | Rounds |
|---|---|
| 1,000 / 10,000 / 200,000 rows | 1.27, 0.96, 0.91 / 2.82, 1.09, 1.13 / 9.32, 8.26, 8.96 |
| Four / two cores | 4.98, 4.29, 4.43 / 6.88, 6.56, 8.06 |
| 300 / 200 Mbit/s | 4.81, 4.50, 4.27 / 7.10, 6.55, 5.98 |

## Finding the critical path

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

## The misses, and what is left to try

- **60,000 rows.** Decryption still takes 0.8 s after the gate opens. Sending encrypted shares before the gate, and only their keys through it, has not been tried.
- **2,000,000 rows.** The cascade takes 32 s for a list that crosses one link in under 6, and it was 4 s slower than in 0.2.0 in the rounds above. In an earlier trace, column 0 alone needed 15 s
  around the ring, at 20 to 50 MB/s in the first seconds of each hop. This is the largest gap. Check rows also start only once a slice is complete, which costs about 3 s.
- **A failure just before the proof** costs the first attempt, about a second to notice it, and a whole second attempt. In the worst round, decryption then took 1.9 s, for a reason that we have not found.
  At 2,000,000 rows each restart repeats the cascade.
- **The first round with a slow CPU.** The operator was not found before the cutoff, and spent its whole budget, 6.7 s. An operator measures its speed only if it holds 8,192 rows
  one second before the cutoff or the last round had that many. This burst lasted only 4 s, so we suspect that the slow operator held too few. With a burst of 20 s, three first rounds took 3.1 to 3.7 s.
- **The round of 5.8 s at 50 Mbit/s** was not traced.

## Disturbed runs

- Our time limit stopped the generator before its check of the payloads in the run with four down and in the round of 83.4 s. Their times come from the operators, and their output counts match.
  We do not know why that round was 13 s slower than the next slowest.
- One round of 2,000,000 never started, because the previous run still held the ports.
- Three kills at 1.5 s came after the victim's proof, and cost nothing (3.3 to 3.5 s). We repeated them at 1.25 s.
- The first run at 100 Mbit/s took 52 s a round. That was a real fault, which [link-scheduler.md](link-scheduler.md) describes.

# The goals of release 0.5.0

Each goal has its latest figure, or is listed as not run. R1 is the reference cluster, and R4 has pools of four such machines. Both had Zen 4 processors.
A star marks a build that admits larger rounds than the product, and that precedes the last changes to the schedule. We had no budget to run R4 again.

| Goal | Case | Goal's figure | Measured | Commit | Obstacle |
|---|---|---|---|---|---|
| G1 | R4, 6,000,000 rows | 45 s, then 35 s | **58.1, 61.6, 66.8 s**\* | bbb3c5db | [CPU time, and the first column](ranges-by-speed.md#what-stands-in-the-way-of-45-s) |
| | R4, 750,000 rows | 6 s | **11.5, 12.2, 14.8 s**\* | 0cdda105 | [The slowest hop and slice](worst-day.md#r4-with-smaller-rounds) |
| | 16 workers against 4 | 1.25 | **No valid run;** a disturbed one gave 1.08 to 1.25 | d702e748 | [Small machines measure fixed costs](pool-scaling.md) |
| G2 | R4, a region and a freeze | 70 s | **90.0 s,**\* once | f9c496ba | [Repeated shuffles and proofs](worst-day.md#r4-with-6000000-rows) |
| | R4, four in turn | 120 s | **205 s,**\* once | f9c496ba | The same |
| | R4, a worker dies | 1.45 times | **1.55,**\* once; a stalled disk **2.1** | 1be3c6e7; 90b4a057 | The same, and [a slow hop](real-step.md) |
| | R4, a worker freezes, or has half its speed | 1.45 times | **Not run** | | |
| | R1, 2,000,000 rows: a death during the proof | 55 s | **94.9, 95.6, 102.4 s**\* | f9c496ba | The same |
| | A pause of 2.5 s there | The pause and 5% | 59.7 to 63.9 s, against 65.5\* | f9c496ba | |
| G3 | R4, 100,000 single requests a second | p99 0.5 s | **0.7 to 4.1 s**\* | 1be3c6e7, 0cdda105 | [Unknown, in the first 3 s](worst-day.md#r4-with-smaller-rounds) |
| | The same while a region fails | 2 s | **Not run** | | |
| | R1, 15,000 a second with four down | 0.45 s | 271, 371, 221 ms | d702e748 | |
| | R1, 3,000 single requests a second | 0.35 s | 269, 241, 274 ms | d702e748 | |
| | R4, 30,000 lookups a second | p99 0.2 s; the round 5% slower | **0.45 s;**\* a slow pool hid the effect on the round | 1be3c6e7 | [The coordinators' CPU time](worst-day.md#r4-with-6000000-rows) |
| G4 | Overload: receipts and memory | All on time, within the limit | Met in one run, after one over the limit | db04b091 | |
| | Rows published | 0.85 | **0.55** | db04b091 | [Intake and pads](performance-one-machine.md#overload) |
| G5 | R1, 60,000 rows | 2.0 (2.4) s | **2.70 (2.96) s,** in six rounds | d702e748 | CPU time and messages, below |
| | R1, 2,000,000 rows | 40 s | **Refused above 1,792,632, which took 57.8 s;** 65.5 s\* | d702e748; f9c496ba | CPU time, below |
| | CPU time for a row | 105 µs | **208 µs** | d702e748 | [Arithmetic alone takes 105 on Zen 5](pool-cpu.md) |
| | One machine | 0.8 of 0.4.0 | **0.92** | 2d833976 | [The cores are 97% busy](performance-one-machine.md#what-stands-in-the-way-of-08) |
| G6 | 60,000 payouts in Go; in TypeScript | 2.5 s | 1.06 s; 1.83 s | 2d833976 | |
| | 750,000 on eight cores | 20 s | **24.4 s** with AVX2; 13.7 to **22.2 s** with AVX-512 | bfc23532; bbb3c5db | [Verification](performance-one-machine.md#clients) |
| | 6,000,000 on four machines | 60 s | 48.3 s, once | bbb3c5db | |
| | 30,000 charges a second | p99 50 ms | **54 ms** in Go; **132 ms** in TypeScript | 2d833976 | [Stalls](charge-latency.md#the-slowest-1) |
| G7 | After 262,800 rounds: a restart; a disk; a monitor | 5; 60; 10 s | 0.39; 0.60; 2.1 s | 1f22e334 | |
| | R4, catching up | 60% of the link | **13%,** once, on Zen 3 and before 1b2bb55a | | [Verification](pool-catch-up.md#on-r4) |

These cases of the manual of 0.3.0 were **not run again** on real machines: two operators down, slow links and processors, packet loss, a one-way cut, failures during a round of 60,000, 25 operators, 600,000 and 5,000,000 rows on R1,
AVX2 on R1, receipts while the busiest operator fails, and 30,000 a second. The simulation's stored plans cover the faults, with unchanged limits. [Some clients' figures became worse](performance-one-machine.md#clients).

## R1 on d702e748

Two networks ran on the same nine machines, with their cutoffs 8 s apart, so the rounds alternated. The cases with operators down shared the machines in the same way, and so did the two smallest sizes. Every check passed, except where noted.
The release differs from this commit by two rules against liars, and by the prover's reserve under a small memory limit.

| Case | Seconds, in order | Receipt p99, ms |
|---|---|---|
| 60,000 rows | 2.55, 2.52, 2.75, 2.64, 2.87, 2.96 | 278, 216, 217, 214, 218, 221 |
| The same with 0.4.0 | 2.78, 2.73, 2.85, 2.78, 3.05, 2.79 | 282, 223, 216, 234, 226, 221 |
| As single requests | 2.97, 3.56, 3.01 | 269, 241, 274 |
| One operator down | 2.58, 2.62, 2.76 | 277, 236, 229 |
| Four down | 21.45, 21.02, 20.89 | 271, 371, 221 |
| 1,000 rows | 1.10, 0.93, 0.82 | 283, 182, 233 |
| 10,000 rows | 2.15, 1.04, 1.06 | 276, 203, 203 |

The fourth round of 60,000, at 2.1 times its limit of 1.22 s:

| Phase | Half | 90% | Last | Computing | Transferring | Disk | Waiting, and for what | Stolen |
|---|---|---|---|---|---|---|---|---|
| Agreement | 0.24 | 0.24 | 0.24 | 4% | 15% | 0% | 81%: votes 38%, seals and the proposal 25%, batches 16% | 4% |
| Cascade | 0.92 | 0.93 | 0.93 | 37% | 30% | 0% | 32%: stages 28%, columns 4% | 5% |
| Proving | 1.49 | 1.50 | 1.52 | 87% | 8% | 0% | 5%: proofs 3% | 4% |
| Verifying | 2.02 | 2.42 | 2.48 | 97% | 0% | 0% | 3%: files 2% | 3% |
| Decrypting | 2.55 | 2.71 | 2.78 | 65% | 15% | 0% | 20%: files 9%, slices 5%, signatures 4% | 5% |
| Publishing | 2.60 | 2.74 | 2.78 | 0% | 0% | 7% | 93%: signatures 89%, publication 4% | 3% |

The median operator used 13.1 CPU seconds in the sixth round, which is 1.6 s on its cores. With 0.45 s of messages, that alone exceeds the goal.

**We offered 2,000,000 rows, and the operators admitted 1,792,632.** Release 0.4.0 accepts them all, and had taken 68 to 91 s on such machines. The rule allows a predicted 60 s, and the round took 57.8, so the prediction was good.
The generators downloaded the outputs, and then waited for the refused submissions' second round, until our timetable stopped them. So their check did not finish. That round, at 2.5 times its limit of 23.4 s:

| Phase | Half | 90% | Last | Computing | Transferring | Disk | Waiting, and for what | Stolen |
|---|---|---|---|---|---|---|---|---|
| Agreement | 0.26 | 0.28 | 0.29 | 56% | 0% | 0% | 44%: votes 16%, seals and the proposal 14%, batches 13% | 4% |
| Cascade | 19.64 | 19.67 | 19.71 | 80% | 8% | 2% | 10%: stages 10% | 3% |
| Proving | 33.74 | 33.77 | 33.78 | 97% | 3% | 0% | 0% | 4% |
| Verifying | 48.54 | 60.80 | 62.69 | 100% | 0% | 0% | 0% | 2% |
| Decrypting | 57.74 | 66.70 | 69.22 | 72% | 5% | 0% | 22%: slices 13%, files 9% | 1% |
| Publishing | 57.78 | 66.70 | 69.22 | 0% | 0% | 30% | 69%: signatures 69% | 0% |

The median operator used 373 CPU seconds, or 47 s on its cores. The last to verify needed 207 CPU seconds for that, against 110. [The probes](real-step.md) measured 569 to 640 Mbit/s at seven operators, and 222 and 451 at two, which gave steps of 11 to 31 s.

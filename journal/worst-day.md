# Failures at the peak, on separate machines

## The question

The simulator predicts what a failure costs in a round of 6,000,000 rows, but only one such failure has run on real machines, at half that size and not at its worst moment.
What do these take on R4: a region that is lost in the burst with a fourth operator frozen, four operators that fail in turn, and a lost or slow worker? What do receipts and lookups take meanwhile?
One machine cannot hold nine pools of that size, so this needs R4: 36 machines with 8 cores, and eight for the load. The cases for R1 run as four networks side by side on the same machines.

## Method

The worst moment is the end of the first shuffler's proof, because all shuffles and proofs are then repeated. No log line comes early enough, so the measured build has one added call
before a range writes its proof, which runs a command such as `pkill -STOP`. That patch is not committed. Each run is round 1 of a fresh network.

The first cluster showed [a larger problem](ranges-by-speed.md) in its healthy rounds. Its hosts then became so busy that a generator needed two minutes for 15 s of encryption, and we gave it back.
The second has the same question, and one more: what do ranges by speed gain by themselves, alternately with equal ones?

The second had no AVX-512, so a round took twice as long as on the reference machines. It showed two faults, and measured [a catch-up](pool-catch-up.md#on-r4). The third has the first two questions again.

Eleven more machines run the cases for R1 beside it, alternately with release 0.4.0.

The third had Zen 4 processors, which need about 200 µs of CPU time for a row, where Zen 5 needs 133. Operators refuse over 4,400,000 rows there, so **the measured builds also admit rounds of up to 180 s in place of 60 s.**
Their generators prefer different operators for their downloads, and end their lookups 5 s after the publication. In the healthy rounds, three to seven of the 36 machines lost over a fifth of the time that they asked for.

## R4, with 6,000,000 rows

[Healthy rounds](ranges-by-speed.md#its-own-gain) took 58 to 67 s. The factor is to their median of 61.6 s. **Each case ran once, and not three times,** because a run takes five to seven minutes with its check.

| Case | Commit | Shuffles | Seconds | Factor | Goal | Generators that finished their check |
|---|---|---|---|---|---|---|
| A worker of the second shuffler is killed at the end of its proof | 1be3c6e7 | 8 | **95.4** | **1.55** | 1.45 times | 8 of 8 |
| A region is cut off 29 s before the cutoff, and the second shuffler freezes at the end of its proof | f9c496ba | 5 | **90.0** | 1.46 | 70 s | 2 of 8 |
| Four first shufflers freeze in turn, each at the end of its proof | f9c496ba | 5 | **205.0** | 3.3 | 120 s | 2 of 8 |
| 30,000 lookups a second | 1be3c6e7 | 9 | **98.0** | **1.59** | 1.05 times | 8 of 8 |

The third run missed the deadline of 180 s, at a size that these operators would have refused. At the same time for each row, the 4,400,000 that they admit would take 150 s. The checks found no other violation.
The unfinished ones were stopped by our timetable: an API process serves downloads at 50 MB/s, and all eight generators used one coordinator.

| Case | Cascade | Proving | Verifying, half and last | Published | Where the time went |
|---|---|---|---|---|---|
| Healthy, 58.1 s | 19.9 | 34.4 | 47.9, 61.5 | 58.2 | Machines computed for 58%, 88%, 76% and 64% of these phases. |
| The lost worker | 51.3 | 64.5 | 82.8, 92.2 | 95.5 | The next attempt began 0.4 s after the kill, at 33.5 s. All of the extra time is seven repeated shuffles and eight repeated proofs. |
| The region and a freeze | 44.5 | 54.4 | 70.0, 74.9 | 90.0 | Computing 75%, 92%, 79% and 54%. With five operators the slowest gate counts, and each slice is larger. |
| Four in turn | 154.2 | 168.6 | 177.3, 189.3 | 205.0 | Computing 67% of the 154 s. An attempt takes about 34 s, and each after the first computes its pads on the way. |
| Lookups | 37.8 | 69.6 | 76.5, 82.6 | 97.9 | Operator 9, which got few lookups, needed 32 s for its proof and 20 s for its slice, against 9 to 14 s and 2 to 5 s. So this run does not show what lookups cost. |

**What stands in the way:** a failure at the worst moment discards a cascade and all proofs, which are 55% of a healthy round, and the machines are busy while they repeat them. Only keeping that work would help: a worker's range that another takes over,
or seeds in escrow. Both let a permutation outlive its machine, and neither is built. [The schedule's own waits](large-round-failures.md) are about 4 s.

The lookups were all answered, 5,797,356 in all. During the round their median was 23 ms and their p99 **447 ms,** against a goal of 200 ms. The two busy coordinators used 40 to 65 more CPU seconds than the others. The earlier round that they asked for had only 160,000 rows.

### A failure that we did not plan

The only run of 90b4a057 at this size was meant to be healthy. It took **131.3 s** with eight shuffles, and all receipts were checked. We kept only its trace, and not the operators' logs.

| Phase | Half | 90% | Last | Computing | Transferring | Disk | Waiting, and for what | Stolen |
|---|---|---|---|---|---|---|---|---|
| Agreement | 0.48 | 0.65 | 0.66 | 0% | 0% | 0% | 100%: votes 60%, batches 18%, seals and the proposal 16% | 1% |
| Cascade | 83.41 | 83.56 | 83.60 | 45% | 6% | 3% | 46%: stages 30%, lists 14% | 6% |
| Proving | 102.21 | 102.37 | 102.39 | 65% | 7% | 7% | 22%: proofs 13%, columns 4%, files 3% | 8% |
| Verifying | 113.11 | 143.82 | Over 167.60 | 50% | 2% | 10% | 39%: signatures 14%, the gate 13%, slices 5% | 5% |
| Decrypting | 131.21 | 158.80 | Over 167.60 | 68% | 3% | 0% | 29%: signatures 12%, slices 7%, publication 7% | 7% |
| Publishing | 131.45 | 158.84 | 167.60 | 1% | 0% | 1% | 98%: signatures 98% | 2% |

The first cascade ended at 22.8 s. The second shuffler's coordinator then paused for 10 s, on a machine that waited for its disk 73% of the time, and was excluded at the end of its proof. That is the worst moment, and explains about 95 s.

**The other 35 s are open.** The next shuffler needed 39 s for its new shuffle, against 11.5 s after the killed worker. It left the origin of its input after 11 s, and then tried twelve sources, most for under 3 s. Every other operator
fetched or checked that list for about 20 s, as in a dispute. The receiver had a worker with 33% stolen, and the origin one with 38%. So we suspect that a receiver which is slow itself blames its sources.
We did not rule out the last changes to the schedule. Three operators also reported `storage_failed`, which we did not examine then. [The causes](real-step.md#the-round-of-131-s) were found later.

## R4, with smaller rounds

**100,000 single requests a second** for 20 s ran three times, from eight generators. The goal is a p99 of 0.5 s. Our timetable stopped some checks early, and those generators have no total.

| Commit | Rows in the round | Finished checks | Median | p99 by generator | Note |
|---|---|---|---|---|---|
| 1be3c6e7 | 2,000,000 | 7 of 8 | 356 ms | **0.72 to 1.64 s,** and 4.07 s at one | That one fell 3 s behind. Without it, p99 was 0.35 to 0.74 s in each of the last twelve seconds. |
| 0cdda105 | 1,879,422 | 5 of 8 | 386 ms | **1.07 to 2.65 s** | One generator fell 17 s behind. |
| 0cdda105, with 5,000 connections a generator opened in advance | 1,978,305 | 2 of 8 | 542 ms | **1.60 and 1.67 s** | One fell 4 s behind. |

The first three seconds of each burst have a p99 of 1 to 2.6 s. We guessed that opening connections causes that, and the third run speaks against it. The cause is unknown. The case with a failing region has not run.

**750,000 rows** took **14.8, 12.2 and 11.5 s** in three consecutive rounds of 0cdda105, all with nine shuffles and checked. The goal is 6 s, and Zen 5 had taken 7.8 to 9.9 s. The first of them:

| Phase | Half | 90% | Last | Computing | Transferring | Disk | Waiting, and for what | Stolen |
|---|---|---|---|---|---|---|---|---|
| Agreement | 0.31 | 0.47 | 0.48 | 15% | 4% | 0% | 82%: batches 36%, seals and the proposal 27%, votes 18% | 9% |
| Cascade | 6.11 | 6.23 | 6.28 | 34% | 12% | 1% | 54%: stages 48%, lists 3%, columns 2% | 13% |
| Proving | 9.15 | 9.31 | 9.32 | 76% | 6% | 0% | 18%: proofs 10%, columns 4%, files 2% | 11% |
| Verifying | 10.46 | 13.32 | 14.43 | 74% | 1% | 0% | 24%: the gate 12%, slices 7%, files 5% | 16% |
| Decrypting | 14.83 | 15.27 | 16.30 | 23% | 8% | 1% | 69%: slices 61%, signatures 5% | 7% |
| Publishing | 14.92 | 15.31 | 16.38 | 3% | 0% | 3% | 94%: signatures 84%, publication 10% | 4% |

At 200 µs a row, its arithmetic alone takes 4.7 s. Over half of the cascade and of the decryption is waiting for the slowest hop and slice.

Three machines then each settled the last of these rounds alone, at the same time, with the worker of bbb3c5db. They took 13.7, **20.7 and 22.2 s,** against a goal of 20 s, and verified it in 17.8, 23.2 and 21.3 s.

## R1

Commit f9c496ba alternated with release 0.4.0 on nine other machines of that cluster. The load was 25,000 a second for 80 s, and every receipt was checked.

| 2,000,000 rows | Seconds | Shuffles | Goal |
|---|---|---|---|
| Healthy | **72.0, 65.5, 65.2** | 9, 9, 9 | 40 s |
| Healthy, release 0.4.0 | 80.1, 90.8, 68.3 | 8, 9, 9 | |
| The first shuffler is killed at the end of its proof | **94.9, 95.6, 102.4** | 8, 8, 8 | 55 s |
| It pauses for 2.5 s there | 59.7, 63.9, 62.8 | 9, 9, 9 | The pause and 5%, which is met |

The ratio of the medians to 0.4.0 is 0.82. That the paused rounds were faster than the healthy ones shows the noise of these hosts. In the last healthy round the machines computed for 81% of the cascade and all of the proving and verifying,
and the median operator used 211 µs of CPU time for a row, against a goal of 105. So this processor cannot reach 40 s: 211 µs on eight cores are 53 s.

| 60,000 rows, twelve rounds in three networks each | Median | Range | Goal |
|---|---|---|---|
| f9c496ba, all with nine shuffles | **2.88 s** | 2.55 to **3.67 s** | 2.0 s; worst 2.4 s |
| 0.4.0, three of them with eight | 2.90 s | 2.66 to 3.33 s | |

The receipts' p99 below are of three consecutive rounds each, of commit 10628c35 on the first cluster, and all were checked.

| Load | p99 | Median of all | Goal |
|---|---|---|---|
| 15,000 a second in requests of 50, with four operators down | 332, **470 and 465 ms** | 199 ms | 450 ms |
| 3,000 single requests a second, from one region to all three | 314, 257 and 326 ms | 198 ms | 350 ms |

## Runs that were lost

- Six rounds on R1 of the first cluster took 63 to 121 s. At 40,000 a second their intake was overloaded, and two of their faults did not fire, because they expected nine shufflers.
- One round on R4 began 25 s late, and had 4,500,000 rows. It took 64.9 s with the first version of ranges by speed, on hosts that took about a third of the time that intake asked for.
- A script that created networks hung for ten minutes while the first cluster idled, and our patch to the generator crashed a run of single requests.

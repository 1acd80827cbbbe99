# 6,000,000 rows on 36 machines

## The question

One 32-core machine cannot hold nine pools with 6,000,000 rows, and has no link that could be the limit. So only separate machines can show
whether such a round completes, how long it takes, and whether the cores, the 2 Gbit/s links or the waits between workers set that time.
The smallest cluster that answers this is R4 itself: 36 machines with 8 cores, and three more for the load.

## On one machine first

`petrel demo --json` on an idle 32-core EPYC with AVX2, in alternating runs. Times are seconds from cutoff to publication.

| Rows | Build | Runs | Median |
|---|---|---|---|
| 60,000 | 0.4.0 | 9.26, 8.89, 8.14, 8.46 | 8.68 |
| 60,000 | 002c258, in-process worker | 8.65, 8.10, 8.28, 8.85 | 8.47 |
| 120,000 | 4445ff9, in-process worker | 17.5, 16.2, 15.9 | 16.2 |
| 120,000 | 4445ff9, `--workers 4` | 23.0, 19.7, 20.7 | 20.7 |

The default is no slower than 0.4.0. With 36 more processes on the same cores, a round takes 1.28 times as long. A worker's peak memory was 0.69 GB,
against 1.53 GB for the single process, and the coordinator's 0.45 GB.

## First runs on R4

Nine operators with four 8-core machines each, in three regions 80 ms apart, with 2 Gbit/s a machine. The coordinator shares the first machine. Each run is
round 1 of a fresh network. The hosts are shared: they took 0 to 46% of a machine's CPU time during a round, and traffic passes through tunnels on the machine's own cores.

| Run | Build | Rows | Shuffles | Cutoff to publication | Note |
|---|---|---|---|---|---|
| a | 3fb89fa | 750,000 | 9 | 11.9 s | Intake still on the coordinator |
| b | 3fb89fa | 5,806,570 | 9 | 66.6 s | The disk estimate charged every row to the coordinator, and refused the rest. |
| c | 82854f5 | 6,000,000 | 9 | 48.2 s | Intake on the workers, at 80,000 a second in requests of 200. One of four generators was stopped before its check had ended. |
| d | 82854f5 | 6,000,000 | 9 | 52.6 s | With a floor of 230 MB/s on each worker's link rate |
| e | 82854f5 | 1,576,972 | 9 | 23.2 s | 100,000 single requests a second were offered, but four generators could send only 17,000 each. |
| f | 82854f5 | 750,000 | 9 | 11.6 s | |

Runs c to f logged each sample of the link scheduler, which is not in that commit.

**Run b lost 12 s at one hop.** One worker had 50 to 80% of its CPU time stolen for 12 s. After its operator had finished the shuffle, the successor needed another
11 s for the list, with idle cores on both sides. We suspect the link scheduler: it takes a delay to all peers as a full link, halves its rate, and then records
that halved rate as the capacity. That run had no log of the scheduler, and in run c no worker's capacity fell below its initial 125 MB/s. So this is unconfirmed.

**Wrong guess.** Run c showed that a worker's scheduler starts at half of the link's rate, and needs about 12 s to find the rest. Run d removed that ramp, and was slower,
because two machines had a third of their time stolen. One run each cannot show a gain below that noise, so the floor was not kept.

## The second question

The sort now overlaps the arrival of the slices, and the load generator needs less CPU time. Do three rounds of 6,000,000 rows meet 45 s, with every payload checked,
and can the pools take 100,000 single requests a second? That needs R4 again, with eight machines for the load.

All runs are of commit 18d45d7. The batches of 200 arrived at 80,000 a second, 80% of them at two operators.

| Run | Rows | Shuffles | Cutoff to publication | Receipt p99 | Checked | Note |
|---|---|---|---|---|---|---|
| g | 1,999,943 | 8 | 30.1 s | 2.7 to 4.8 s | 3 of 8 generators | 100,000 single requests a second for 20 s. Five generators ran out of file descriptors afterwards. |
| h | 5,336,199 | 7 | 56.8 s | 23 s | 5 of 8 | A worker of a busy entry had 47% of its time stolen, and the other 663,801 rows missed the cutoff. Three generators timed out in their download. |
| i | 6,000,000 | 8 | 47.0 s | 1.25 s | All | |
| j | 5,986,368 | 9 | 49.4 s | 1.43 s | All | 13,632 late submissions went to the next round. |
| k | 750,000 | 9 | 11.1 s | 0.77 s | All | |

No check found a violation. **The goals of 45 s, 6 s and 0.5 s are all missed,** and no three clean rounds of 6,000,000 rows with nine shuffles exist on one build.
Release 0.4.0 refuses these rounds, so there is no alternating run. It took 25 µs a row on one machine, and a pool of four takes 8.2.

The missing shuffles are new since run f. The measurement before the cutoff now covers large rounds, and left out operators as slow. In runs h and i each
had a worker with about half of its time stolen. The operator of run i needed 60 s to verify the round, against 36 s for the median one. In run g the busier entry was
left out, whose workers were saturated by intake and would have been idle after the cutoff. That exclusion cost a shuffle for nothing.

## Where the time goes

From `petrel trace --summary`. Run j, at 2.9 times its limit of 17.3 s, which is 90 µs a row on 32 cores and 0.45 s of messages:

| Phase | Half | 90% | Last | Computing | Transferring | Disk | Waiting, and for what | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Agreement | 0.32 | 0.33 | 0.34 | 6% | 0% | 0% | 94%: votes 47%, seals and the proposal 28%, batches 17% | 6% |
| Cascade | 20.38 | 20.39 | 20.40 | 39% | 11% | 1% | 48%: stages 44%, columns 3% | 8% |
| Proving | 30.57 | 30.59 | 30.59 | 74% | 12% | 0% | 13%: columns 6%, proofs 6% | 7% |
| Verifying | 39.18 | 45.29 | 51.03 | 73% | 2% | 0% | 25%: slices 11%, files 7%, the gate 6% | 7% |
| Decrypting | 49.17 | 52.75 | 61.65 | 44% | 8% | 0% | 47%: slices 35%, publication 6%, signatures 5% | 5% |
| Publishing | 49.32 | 52.84 | 61.74 | 0% | 0% | 20% | 79%: signatures 68%, publication 11% | 3% |

Run k, at 4.3 times its limit of 2.56 s:

| Phase | Half | 90% | Last | Computing | Transferring | Disk | Waiting, and for what | Stolen |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Agreement | 0.40 | 0.41 | 0.43 | 23% | 13% | 0% | 63%: votes 27%, seals and the proposal 21%, batches 14% | 13% |
| Cascade | 4.88 | 4.89 | 4.89 | 22% | 21% | 1% | 56%: stages 52%, columns 3% | 10% |
| Proving | 6.82 | 6.83 | 6.84 | 55% | 23% | 0% | 23%: proofs 12%, columns 8% | 11% |
| Verifying | 7.68 | 9.20 | 10.01 | 57% | 5% | 0% | 39%: slices 12%, files 12%, the gate 10% | 11% |
| Decrypting | 11.05 | 11.10 | 12.39 | 13% | 10% | 0% | 77%: slices 63%, signatures 9%, files 4% | 7% |
| Publishing | 11.12 | 11.13 | 12.44 | 0% | 0% | 7% | 93%: signatures 88%, publication 5% | 2% |

Release 0.4.0 with 2,000,000 rows on nine machines, at 1.9 times its limit. Its causes of waiting were not measured.

| Phase | Half | 90% | Last | Computing | Transferring | Disk | Waiting |
|---|---|---|---|---|---|---|---|
| Agreement | 0.5 | 0.6 | 0.6 | 44% | 0% | 0% | 56% |
| Cascade | 16.2 | 16.2 | 16.3 | 69% | 16% | 1% | 14% |
| Proving | 27.6 | 27.7 | 27.8 | 90% | 10% | 0% | 0% |
| Verifying | 40.8 | 44.8 | 50.1 | 96% | 2% | 0% | 1% |
| Decrypting | 49.8 | 50.6 | 55.3 | 72% | 9% | 0% | 19% |
| Publishing | 50.0 | 50.0 | 50.0 | 0% | 0% | 29% | 71% |

In run c a worker used 177 to 247 CPU seconds, with a median of 195, and the coordinator 15 to 19. That is 133 µs a row for an operator, as in 0.4.0, or 25 s on 32 cores.
A worker's peak memory was 4.8 to 5.1 GB, and the coordinator's 1.5 to 1.7 GB. In runs c and d, the coordinators with the least traffic moved 65 to 75 LAN bytes a row.
The others moved 100 to 650. We infer that the generators' downloads caused that, since the outputs then passed through the coordinator at 256 bytes a row.

**The sort's gain.** From the last slice to the sorted outputs, the five fastest operators took 2.7 to 3.5 s in run c, and 1.0 to 1.3 s in run j.

## What stood in the way

1. **A pool is as slow as its slowest worker, and a chain as its slowest pool.** In runs c, d, i and j, two to four of the 36 machines lost over 20% of their time to the host.
   In run j the first four shufflers each had one. The hops after the first took them 2.6 to 3.8 s, and the other operators 0.5 to 1.2 s. The last proof ended 4.6 s after the first. The slow
   machines changed between runs five minutes apart, so weights would have to be measured seconds before the cutoff, or work would have to move during the round.
2. **The last slice ends 6 s after the first.** A slow operator combines a slice like any other, and its default shares are replaced only once the others' gates have
   opened. Smaller slices for slow operators, or extra shares that are prepared in the cascade's idle half, would cut that.
3. **The cascade computes for under half of its time.** A hop waits for a whole column, its exchange, and a link that carries both.
4. **750,000 rows** spend over half of the round waiting: 4.5 s in the cascade, and 3.4 s from the fifth gate to the sorted outputs. We did not separate the stolen time from cold connections there.
5. **Single requests.** One busy entry had a worker with half of its time stolen. The workers of the other were saturated: about 43% user time, 28% system time, and up to 22% stolen. In a profile of one, the weighted sum
   took 21% of the process's time and precomputed pads 8%, both at background priority. Verifying submissions took 18%, and HTTP 12%.

## The third question

A hop's first column takes 1.2 s, and a slow worker's hop three times as long as its arithmetic explains. Is that the link scheduler, the exchange, or
background work that the nice values fail to hold back? And why does combining take 2.3 s for 0.6 s of arithmetic? On one machine all nine operators share the cores, which hides each
of these. Nine operators with two 8-core workers and 3,000,000 rows give each worker the rows of R4, on half the machines.

The answer is in [slow-workers.md](slow-workers.md), with the changes that followed.

## The fourth question

Do those changes bring R4 to its goals, on hosts that steal time, and what does each phase take now? Only 36 machines have R4's tail, so this needs R4, with eight machines for single requests.

Runs p to r are of commit 0c96b4bc, with added logging. Eight generators checked every receipt, and found no violation.

| Run | Rows | Shuffles | Cutoff to publication | Receipt p99 | Note |
|---|---|---|---|---|---|
| p | 750,000 | 9 | 12.6 s | 0.6 s | One worker had 51% stolen. Its operator's slice was 1.3 s after all others. |
| q | 6,000,000 | 9 | 76.8 s | 0.7 to 4.5 s | Three workers had 28% to 48% stolen. One shared its machine with the coordinator of the last shuffler, which was 26 s behind on batches at the cutoff. |
| r | 988,766 | 9 | 38.6 s | 8.6 to 30 s | Invalid as a test of 100,000 single requests: the generators were still encrypting when the burst was due, and then opened all their connections at once. |

## The fifth question

In those runs, machines with 20% to 45% stolen moved only 25 to 45 MB/s on the LAN and between regions, with half of their cores idle and no limit from the link scheduler. Is that BBR, whose window follows the
lowest round-trip time and not the jitter? A small transfer benchmark on sixteen machines answers that, and has enough of them to meet some busy hosts.

That benchmark met only light steal, and no collapse. Medians were equal. The slowest tenth of 6 MB transfers over 80 ms took 379 ms with BBR, and 163 ms with CUBIC. On the LAN it was 52 against 33 ms.

## The sixth question

So the cause is BBR's stale rate, the small send backlog under slow wake-ups, or the serial exchange and write of a column. Twenty rounds of 750,000 rows on R4, with the variant changing every round, separate them on the same hosts.

They did not: [no variant differed](slow-workers.md#what-r4-showed-afterwards). The sixteen rounds of commit e4b5cac6 took 7.8 to 9.9 s, with a median of 9.1 s, all with nine shuffles.
A round of 6,000,000 on the same machines (run t) took 50.1 s with nine shuffles, and receipts 0.67 s. Three of its workers had 26% to 40% stolen.

| Phase | Half | 90% | Last | Computing | Transferring | Disk | Waiting, and for what | Stolen |
|---|---|---|---|---|---|---|---|---|
| Agreement | 0.25 | 0.28 | 0.42 | 1% | 0% | 0% | 99%: votes 40%, seals and the proposal 34%, batches 22% | 2% |
| Cascade | 20.04 | 20.07 | 20.08 | 47% | 9% | 0% | 43%: stages 41% | 6% |
| Proving | 32.10 | 32.12 | 32.12 | 77% | 11% | 0% | 11%: proofs 5%, columns 5% | 6% |
| Verifying | 39.46 | 53.21 | 61.60 | 71% | 1% | 0% | 28%: the gate 11%, slices 7%, signatures 6% | 6% |
| Decrypting | 49.89 | 61.67 | 69.26 | 62% | 6% | 0% | 32%: slices 16%, publication 7%, signatures 6% | 5% |
| Publishing | 50.07 | 61.70 | 69.31 | 0% | 0% | 7% | 93%: signatures 92% | 1% |

Its first column left the first shuffler at 3.2 s and the last at 11.7 s. The other nine followed at the pace of the slowest pool, 0.9 s each.

## The seventh question

With the changes of [slow-workers.md](slow-workers.md), what do 6,000,000 and 750,000 rows take on R4, against the first full-size pool on the same machines? What do 100,000 single requests a second take,
and the target itself: a region lost in the burst, and a fourth operator frozen during its proof? The four machines of an auditor then verify such a round. None of these fits on one machine.

The first attempt (run u, commit ce390e4d) answered none of that. These machines had an older processor, five had 25% to 43% stolen, and we gave the generators too little time: they began
12 s late, with a backlog. Operators then refused rows from 2,550,000 on, since their self-tests predicted over 60 s. After the round they reported 4,420,000, so the early figure was too low.
A self-test now decodes twice and keeps the faster pass, because its 16 ms start on idle cores. Round 1 had 3,858,720 rows and eight shuffles, and took 62.9 s. Round 2 had the other 2,141,280, and took 31.1 s.
Every receipt was published once, and its p99 was 38 s. We gave that cluster back.

A cluster has one kind of processor, which we cannot choose. The runs a to k and p to t had EPYCs with `avx512_vp2intersect`. The next two clusters had the older kind, on busy hosts, and a third had no AVX-512, so we gave it back unused.
All of these runs are of commit 508f0c47.

**6,000,000 rows were refused again** (run v). The operators admitted 4,063,242, and reported a capacity of 4,380,000 to 4,580,000 afterwards, so the second pass of the self-test seems to help. The refusal was right: with the other 1,936,758
arriving meanwhile, and four workers at 31% to 47% stolen, the round took 68.4 s with nine shuffles. Every receipt was published once.

**750,000 rows against the first full-size pool** (9907aaf), alternately, each as round 1 of a fresh network:

| Build | Seconds | Shuffles | Workers with 20% or more stolen | CPU seconds a worker |
|---|---|---|---|---|
| 508f0c47 | 16.9, 18.9, 15.4 | 9, 9, 9 | 11, 13, 8 | 47, 48, 46 |
| 9907aaf | 17.5, 13.6, 17.6 | 8, 8, 9 | 18, 8, 11 | 45, 43, 47 |

**That shows no gain.** The new build kept all nine shuffles, and its one comparable pair is within the noise. With a third of the workers slow, nearly every pool has one, so the five fastest pools are slow too, and
nothing in [slow-workers.md](slow-workers.md) helps with that. The same load took 30 CPU seconds a worker on the newer processor.

**100,000 single requests a second** (run x) on those machines: a generator that kept its schedule saw a p99 of 1.3 s, and one whose log we lost 1.6 s. Five fell 3 to 9 s behind, with 12% to 22% of their own time stolen, and saw 6 to 11.5 s.
The eighth had 60% stolen, and a third of its submissions expired unsent or unanswered. Five of the eight busy workers had 29% to 62% stolen. All 1,916,811 receipts were published once, in rounds of 1,475,705 (34.2 s) and 441,991 rows.
So the network was not offered the full rate.

**The target's failures, at 3,000,000 rows** (commit c4047bcf), on a further cluster of the older processor, which would have refused 6,000,000. Eight generators found no violation.

| Run | Faults | Shuffles | Cutoff to publication | Receipt p99 by generator |
|---|---|---|---|---|
| y | None. Six workers had 23% to 47% stolen, and the operator with two of them was left out as slow. | 8 | 37.1 s | 0.65 to 0.74 s |
| z | A region was cut off 30 s before the cutoff, and a fourth operator froze 14 s after it. | 6 | 44.4 s | 0.7 to 2.0 s |

In run z the frozen operator had already delivered its proof, so that was not the worst moment. With five operators left, every gate counts: one worker had 39% stolen, and its operator verified at 34.1 s, against 21 to 23 s for
the others. All five then combined the frozen operator's slice as well as their own. The slowest thousandth of receipts took 2 to 12 s.

Run y shows the changes of [slow-workers.md](slow-workers.md) at work. All eight combinations began within 0.05 s of the fifth gate, against up to 4 s in run t, and ended within 3.7 s.

| Phase | Half | 90% | Last | Computing | Transferring | Disk | Waiting, and for what | Stolen |
|---|---|---|---|---|---|---|---|---|
| Agreement | 0.29 | 0.29 | 0.29 | 7% | 0% | 0% | 93%: votes 34%, seals and the proposal 31%, batches 26% | 9% |
| Cascade | 13.69 | 13.70 | 13.70 | 50% | 5% | 0% | 45%: stages 38%, columns 3%, a skipped operator 3% | 13% |
| Proving | 23.04 | 23.10 | 23.12 | 67% | 8% | 0% | 25%: proofs 13%, columns 8%, files 4% | 11% |
| Verifying | 29.22 | 38.32 | 40.61 | 69% | 1% | 0% | 30%: the gate 11%, slices 10%, signatures 7% | 11% |
| Decrypting | 36.92 | 42.54 | 47.60 | 52% | 1% | 0% | 47%: slices 17%, publication 12%, signatures 12% | 12% |
| Publishing | 37.01 | 42.57 | 47.70 | 0% | 0% | 1% | 99%: signatures 98% | 2% |

**Without workers,** on an idle 32-core machine with AVX2, 60,000 rows took 8.47, 8.65, 8.05, 8.01 and 8.42 s (commit 5faf3482), against 9.80, 8.73, 8.10, 7.96 and 8.21 s for 0.4.0, alternately. That is a tie.

## What stood in the way then

1. **The slowest worker of the fifth-fastest pool.** With one machine in four slowed by its host, most pools have one. Only moving work inside a pool during the round can help with that.
2. **Arithmetic.** It takes 103 to 110 µs a row ([pool-cpu.md](pool-cpu.md)), or 20 s on 32 of the newer cores, and only the shares and some decoding can overlap the cascade.
3. **The first column's way around the ring,** 8.5 s in run t, during which most machines have nothing to do. Each hop must hold a whole column before it sends any of it.
4. **No round of 6,000,000 has run since the last changes,** because the last five clusters had slower processors.

The later rounds are in [ranges-by-speed.md](ranges-by-speed.md) and [worst-day.md](worst-day.md).

# Admitting what can be mixed

## Problem

Release 0.4.0 refused submissions only once a round was 180 s late, or two full labels were waiting. Five healthy operators on two cores therefore gave receipts for rounds that
took 218 s. Its memory limit covered one round, so a backlog took every operator past that limit at the same moment.

## Two measurements, because neither suffices

| Source of the mixing rate | Sees shared cores, slow links and disks | Liars can lower it | Known before the first large round |
|---|---|---|---|
| The duration of published rounds | Yes | Yes, to almost nothing: they can delay a round of 400 rows for 180 s | No |
| A self-test that decodes points on every worker | No | No | Yes |
| The duration of the own proof | Shared cores only | Twofold, with concurrent work | No |
| CPU time against idle time from the kernel | Shared cores only | Through restarts and floods | No |

The last two were not built. An entry uses the first two in different places:

- **A round that waits for no other** may have 60 s of rows at the self-test's rate. Heartbeats carry each operator's time for a row, and the fifth-lowest of those that are up counts. It lies between those of
  two honest operators, whatever four others report. With ten-minute rounds, no round waits while the deadline holds, so liars have no effect.
- **A round that waits** must end within 60 s of its cutoff by the observed durations. Liars that delay a round do lower this capacity, for as long as the backlog really exists.

The 60 s are a third of the deadline. In 0.4.0, 2,000,000 rows took 50 s, and were the largest round that met 180 s while four operators failed in turn.

A row of a round counts as `16 + 2n` decodings of a row, for `n` operators. A point takes 0.5 µs to decode with AVX-512, so that is 170 µs of CPU time for nine operators. Release 0.4.0 measured 134 to 162 µs
of CPU time, and 200 core-µs of wall time. The share of each operator is an estimate from the cost of one more projection and proof.

The self-test had 256 rows, which eight cores finish in a fraction of a millisecond. It now lasts 16 ms on all workers, and the fastest of the last 15 to 30 minutes counts. A slower one has shared the cores with a burst,
and a capacity that falls during a burst would refuse exactly the round that it was measured for. A pool that loses workers scales its samples at once.

## Observed durations

| Rule | Reason |
|---|---|
| The time beyond the prediction is scaled down to a smaller round, but never up | A round of 400 rows takes 2.5 ms a row, nearly all of it message delays. |
| It is at most 15 times the prediction | A stalled round of a few rows is a fault, and no low rate. |
| Earlier rounds keep half their weight | After one small round, the next large one would have no correction. |
| An overdue running round counts with three times its delay so far | See below. |

**Wrong guess.** The first version took the running round's elapsed time as its duration. That is a lower bound, and three more rounds are admitted before the first one ends. `TestOverloadMeetsTheDeadlineAndKeepsMixing`
models 200 networks with 1.5 to 3.5 times the possible load, on machines up to eight times slower than their self-test. Its slowest round took 167 s. With the last two rules together it takes 88 s, and the operators mix for over 95% of the time.

## Memory

The largest pending round counts with 2,400 bytes a row, and every other with 300 for its indexes and input set. The cache of bodies used to take up to a quarter of the limit besides. It now keeps labels after the next round's only while all pending
bodies fit a sixteenth of the limit, and evicts them otherwise. The mixer's optional caches get what the waiting rounds leave.

A full round is refused before its submissions are verified, so the refused load takes few of the cores that the backlog needs. As the capacity runs out, each entry may have only its share of the rest in transit.

## Measurements

Five operators shared two cores of a machine that other programs also loaded. The second figures are from a later run, with the cache of bodies on the worker.

| Load | | 0.4.0 | Now |
|---|---|---|---|
| 8,000 a second for 8 rounds of 10 s, with a limit of 667 MiB | Peak memory | 708 MiB | 612 and 602 MiB |
| | Slowest round | 148 s | 72 and 76 s |
| | Rows a second, from the first cutoff to the last publication with rows | 2,040 | 2,000 and 1,760 |
| 4,000 a second for 16 rounds of 12 s | Slowest round | 218 s, on another day | 65 and 71 s |

On 7f1d84b9 both reproduction scripts exit with 0, unchanged and on quiet cores. With one core for each operator, 8,000 a second peak at 635 MiB of 667, and the slowest round takes 20 s.
On two shared cores, 4,000 a second give 442,045 receipts, and the slowest round takes 60 s.

### Against isolated rounds

Five operators shared three threads, each with a limit of 667 MiB, while the machine's load average was 85 to 125. They got 5,500 a second for 20 rounds of 12 s, which is 2.3 times what they published.
Two isolated rounds ran before that and two after it, each with 25,400 to 29,900 rows that arrived in 4 s.

| | Isolated | Overloaded | Ratio |
|---|---|---|---|
| Rows a second, from the cutoff | 2,950 to 3,400 | 2,390 | **0.76** |
| Rows a second, from the first submission | About 2,100 | 2,280 | 1.09 |
| An operator's CPU time for a row, idle work included | 300 to 377 µs | 265 µs | |

All 633,902 receipts were published, the slowest round took 78 s, the peak memory was 622 MiB, and 99% of the refusals took under 0.9 s. An earlier run on a busier machine had a ratio of 0.58 against larger
isolated rounds, and a p99 of 9.6 s for refusals while a compiler shared the generator's thread.

**The goal of 0.85 is missed if an isolated round counts from its cutoff.** It has verified its submissions, computed its pads and summed its rows by then. Under overload the three threads are saturated,
and those steps are about a third of a profile, so no schedule can hide them.

**On one quiet core the ratio is 0.54,** on c4c70404. Five operators got 2,600 a second, which is 3.1 times what they published: 826 rows a second, against 1,529 and 1,548 in isolated rounds of 13,000.
The first of those had only four shuffles. All 206,589 receipts were published, the slowest round took 70 s, and the peak memory was 603 MiB. Refusals took 0.04 s in the median, but 2.7 s at p99.
So other programs had not caused the miss. An isolated round keeps one core busy throughout, and the ratio is then the part of the CPU time that follows the cutoff. One operator's profile under overload has:

| Work that an isolated round does before its cutoff, or not at all | CPU time |
|---|---|
| Verifying submissions, the weighted sum, and pads | 23% |
| The API, with its refusals | 5% |
| Self-tests, which run during a backlog | 3% |
| Measuring the link, and sampling the round | 4% |

Without the last three rows the ratio would be about 0.61, so we changed nothing. The first row alone keeps it below 0.77 on saturated cores.

Separate machines do wait during the cascade. So an operator now computes the pads of a waiting round once the running one has its first stage, if they fit the memory. By calculation that saves the next first
shuffler a tenth of a round's CPU time. The memory limit above leaves no room for them, and the gain is not measured.

On nine pools of four machines with 22 GB free each, the first run stopped at 5,806,570 submissions. The coordinator's disk was still charged with 3.8 kB a row, although the workers keep the transcript, and no output named the limit.
A pool's workers now count, and refusals, a metric and the log name the limit.

## What liars can add

A malicious entry ignores the capacity, and honest operators store and ack its quota of `max_round_size` submissions a label. Refusing those acks would not help, because the liars' own seals list the batches.
`TestMaliciousEntryExceedsTheCapacityByItsQuotaAtMost` measures exactly that excess for one liar. Four that show each honest operator different batches reach 20 times `max_round_size`, which [stays open](bugs/round-too-large.md).
The simulation of that case now also fails above that factor.
Liars that report a high speed raise the capacity to that of the fastest honest operator, and no further.

## Limits

- A round that waits for no other is admitted by the self-test alone. On shared cores, or with less than about 125 Mbit/s for each core, only `max_round_size` protects it.
- The fixed limit of 2,000,000 on a new `max_round_size` is gone. Multiplying it by a declared worker count was the alternative, but nothing would have checked that count.

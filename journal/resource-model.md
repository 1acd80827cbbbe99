# Link rates and CPU time in the simulation

## Problem

The simulation gave every job and every download 15 to 30 ms, whatever its size and whatever ran beside it. It predicted 5.2 s for a
one-way cut that took 12.0 s on real machines, and it could not express a slow link. So nobody could tune the cascade's waits against it.

## Options

| Option | Assessment |
|---|---|
| A duration from each job's size, without sharing | Not built. Eight downloads from one peer would each get its whole link, and a list would not stream through the ring. |
| Packets and TCP | Not built. One round moves 900 MB, or 600,000 packets, and a search needs thousands of rounds. |
| Flows that share capacities in steps of 5 ms (chosen) | About 0.2 core-seconds a round. In a profile of the search, the model took 9% and the state machines most of the rest. |

`TestSeeds` keeps the fixed durations. It looks for wrong answers, which need many orders of events more than true times.

## The model

Each operator has an uplink, a downlink and a CPU. A flow is a transfer or a computation. In each step, the flows that can advance share their
resources by max-min fairness. A file has an available fraction, so a shuffle follows its input, and a relay sends what it has received.

- A transfer uses both links, and 12 ns of CPU a byte at each end. That is an estimate. In a round of 2,000,000 rows, all kernel time came to 17 ns a byte.
- Priorities are strict at the sender only. The first version ordered the receiver's link too, which no operator can do. Peers share a priority equally, however many requests they open.
- The cost of each job comes from the benchmarks in `projected-shuffle.md` and `threshold-decryption.md`. Those of building and opening the input
  list, sorting and checking evidence are estimates.
- A saturated link adds 40 ms. That is a guess, and was not varied.
- One number was fitted: a link delivers 68% of its nominal rate. Bare TCP reached 55% to 90% on the reference cluster. With 72%, the usual round took 2.8 s.
- One submission ID stands for 500 rows, so a batch has 500.

## Calibration

Commit 45e1047 has the model with the scheduler of release 0.2.0. Seconds from cutoff to publication, from
`go test ./internal/testing/simulation -v -run TestPredictions -print-predictions`:

| Case | Real | Model | Error |
|---|---|---|---|
| 60,000 rows | 3.3 | 2.9 | -12% |
| Its phases: input open, last stage, all proofs, verified, all slices | 0.26, 1.3, 2.0, 2.3, 3.1 | 0.22, 1.15, 1.83, 1.90, 2.67 | -8% to -17% |
| 10,000 rows | 1.8 | 1.4 | -22% |
| 200,000 rows | 9.4 | 7.6 | -19% |
| 600,000 rows | 25.5 | 21.5 | -16% |
| 2,000,000 rows | 70, 81 | 68 | -3%, -16% |
| Four cores; two cores | 4.0; 7.2 | 4.0; 6.7 | 0%; -7% |
| 100 Mbit/s everywhere, first round | 18.8 | 19.3 | +3% |
| A one-way cut to two peers, 0.5 s after the cutoff | 12.0 | 9.9 to 10.8 at five positions, 4.2 and 4.6 at two | -10% for the worst |
| One operator at 50 Mbit/s: the first round | 18.3 | 14.8 to 17.7, by position | -3% to -19% |
| Its later rounds | 3.2, 2.8, 13.7 | 2.7 once it is left out, 9.8 when it leads, 15 to 18.5 while it is in | -28% if the 13.7 s was a round that it led |

The model is nearly always too fast, because all its hosts are equal and a real round waits for the slowest. Add about 15% to its times.

### With the present scheduler

The 28% above belongs to a round that the slow operator led, which no longer happens. We changed no cost and compared again, with the runs of [failover.md](failover.md).

| Case | Real | Model | Error |
|---|---|---|---|
| One operator at 50 Mbit/s: medians of two runs | 2.81, 2.45 | 2.55 | -9%, +4% |
| Their first rounds | 3.26, 2.93 | 2.5 | -23%, -15% |
| Their worst rounds | 5.34, 4.82 | 2.7 | **-49%, -44%** |
| 50 Mbit/s from 0.5 s before the cutoff | 3.96 | 3.8 to 4.0, by direction | -4% to +1% |
| A one-way cut to two peers: median; worst | 3.71; 4.22 | 4.0; 4.4 | +8%; +4% |
| A tenth of the leader's CPU from -0.4 s; from 0.5 s | 4.61; 4.97, 4.70 | 4.0; 5.2 | -13%; +5%, +11% |
| Two cores | 7.01 | 7.3 | +4% |

The model is within 25% of 38 of the 40 rounds with a slow link. It has no TCP, and so misses the rounds in which one hop between healthy operators is slow.

## Wrong guesses

- **Batches as parallel transfers.** The first version ran for six minutes in place of twenty seconds. All batches to a slow peer shared its link, so
  none arrived, and each was requested again. A link now sends them in order.
- **One queue for batches.** At 100 Mbit/s, the second and third rounds then took 26.7 and 32.7 s, where real ones took 15.8 and 18.8. Replies to repeated requests
  filled the entries' links. The operator has a separate queue for replies, drops duplicates without verifying them, and backs off when it sees them. So does the model now.
- **A one-way cut that leaves the other direction working.** TCP needs acknowledgments, so both directions stop. With heartbeats still arriving from an operator that
  received nothing, the search found rounds of 7.1 s that no packet filter can cause. The fault `cut` now blocks the second direction after 0.3 s, and `stall` keeps the old meaning for proxies and liars.

## Left out

The model has no packet loss for transfers, no slow start, no disk except the duration of a sync, no memory limit, no CPU time for control messages, and no bytes for them.
So it says nothing about floods of messages, or about 1% loss.

The costs of jobs were not measured again after the arithmetic became faster. With the rebuilt scheduler, the model gives 2.8 s for 60,000 rows and 61 s for 2,000,000.
Real hosts, of which the slowest were 1.5 times slower than the fastest, gave about 3.6 s and 74 to 80 s at that time.

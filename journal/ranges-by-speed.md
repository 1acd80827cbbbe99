# Giving a slow worker fewer rows

## Problem

A healthy round of 5,682,049 rows took 149.6 s on R4, and the next, of 6,000,000, took 84.5 s (commit 10628c35, on Zen 4 with the capacity limit raised). Both had nine shuffles.
In the first, two coordinators' machines lost 60% to 70% of their time to their hosts. One of those operators signed its stage 59 s after its predecessor. We have no trace of it,
but in the second round another coordinator was verifying batches itself, which it does once a worker takes none for 3 s. In the second round:

| Phase | Half | 90% | Last | Computing | Transferring | Disk | Waiting, and for what | Stolen |
|---|---|---|---|---|---|---|---|---|
| Agreement | 0.30 | 0.31 | 0.32 | 10% | 0% | 0% | 90%: seals and the proposal 34%, votes 33%, batches 21% | 6% |
| Cascade | 33.16 | 33.19 | 33.21 | 30% | 6% | 0% | 63%: stages 50%, lists 10%, columns 3% | 7% |
| Proving | 55.40 | 55.56 | 55.64 | 83% | 4% | 0% | 13%: proofs 8%, columns 3% | 7% |
| Verifying | 70.48 | 90.77 | 109.17 | 62% | 0% | 0% | 38%: slices 16%, the gate 13%, files 5% | 8% |
| Decrypting | 84.31 | 101.52 | 114.57 | 48% | 3% | 0% | 49%: slices 36%, publication 7%, signatures 5% | 6% |
| Publishing | 84.49 | 101.54 | 114.57 | 0% | 0% | 12% | 88%: signatures 82%, publication 7% | 2% |

That is 4.9 times the limit of 17.3 s. One worker, with half of its time stolen, set the pace three times, while the other three of its pool were a quarter busy in the cascade:

| Job | Pools without a slow worker | That pool |
|---|---|---|
| Shuffle, which all later hops follow | 6.5 s at the first position | 21.1 s |
| Proof, which every verifier needs | 9.7 to 10.9 s | 22.1 s |
| Combining a slice, which every sort needs | 2.9 to 4.0 s | 12.0 s |

## Wrong guess

[We had rejected](slow-workers.md) ranges by speed, because only about half of the slow workers had shown stolen time before the cutoff. We had looked at the stolen part of the *wall* time, which is small
on a machine that is two thirds idle. The stolen part of the time that a machine *asked for* shows all four slow workers of this round a minute ahead: 63%, 45%, 46% and 56% before the cutoff, and 51%, 35%, 35% and 50% after it.

## Choosing the estimate

We replayed the counters of 72 machines from two rounds. The figure is a pool's time for its slowest range, against a pool without stolen time, as the mean of 18 pools.

| Weights | Earlier samples keep 0.6 of their weight in 5 s | 0.8 | 0.9 |
|---|---|---|---|
| Equal | 1.65 | | |
| Busy time, over busy and stolen time | 1.31 | 1.29 | 1.29 |
| The same, with stolen time multiplied by the machine's utilization (chosen, with 0.7) | 1.27 | 1.27 | 1.27 |
| With the square of the utilization | 1.25 | 1.27 | 1.28 |
| Known from the round itself, which is also the limit for moving work during it | 1.16 | | |

A core that often idles is stolen while it wakes, so the plain ratio overstates: 57% before the cutoff became 12% to 17% in the round. With it, the pools changed their weights every 5 to 15 s.

**Moving verification and decryption during the round** could reach the last row at best, which is 9% better. It would help neither the shuffle nor the proof, whose secrets cannot move, and those were 27 of the 36 s that this worker cost. We did not build it.

## Design

| Choice | Reason |
|---|---|
| Weights belong to a round, and not to the layout | A new layout drops the pads, the cached rows and the weighted sum. |
| The ID's predicted owner follows the present weights, and each cached chunk names those that it was split with | With a fixed prediction, weights of 1, 3, 3, 3 move 30% of the rows after the cutoff, half of them out of the slow worker, and the sum's corrections exceed its gain. |
| A change must gain 15% | Each one moves the rows that were predicted before it. |
| The self-test counts only on an idle pool, and only below 0.7 of the fastest worker's | It is the only measure of a slow processor, of another program, and of stolen time at a low load. See below for the first condition. |
| A worker's self-test keeps its nominal size | A smaller test has more overhead for each row, which would shrink a small range further. |
| A round whose larger ranges would exceed a worker's memory or disk gets the nominal weights | The capacity was promised for those. |
| A peer that asks with old weights is refused, and resumes | Asking before each round would add a round trip to all of them. |
| A sender charges a worker more for a batch while earlier ones are unanswered | A backlog there ended in a timeout, which sent the sender's batches to the coordinator. |

Peers can slow one worker's self-test with a flood. That moves at most four fifths of its rows to the others.

## The first version's faults

Its first whole round ran on Zen 3, without AVX-512, where intake kept the machines 60% to 85% busy. It took 138.9 s with eight shuffles.

- **Self-tests beside a burst measured the burst.** The coordinator's machine looked half as fast as the others, and one pool started the round with weights of 106, 255, 255 and 255 on four equal machines. It verified in 59 s, against 29 to 38 s.
- **The input list was background work** at all but the first shuffler, in 240 steps that each wait for eight threads. Beside a shuffle it took 16.5 s in place of 3 to 5. No stage is signed before it ends, so the schedule
  excluded that operator, and the later shuffles were repeated. The same wait had held the chain for 4 s in the second round above. The list now has the normal priority everywhere.

With those two fixed (9f5c936d), a round on Zen 4 took 65.6 s with nine shuffles. It showed three more:

- **A slow self-test outlived its cause.** Three pools kept weights from their first seconds, because no test counted during the burst. A test under load now counts if it is faster.
- **Returning to the nominal weights had no margin,** and one pool did so 14 s before the cutoff. Under load, the present weights now come first.
- **One range that gives up its weighted sum costs all ranges theirs.** The two pools that changed their weights last verified in 32 and 35 s, against 16 to 25 s. We infer that from 176 more CPU seconds, since no log says so.
  A range now corrects its sum up to half of the round's rows, and not of its own.

## Its own gain

Commit bbb3c5db alternated on one R4 of Zen 4 machines with the same build whose weights never change. Both have the sender's rule for backlogs and the input list's priority, whose own gains were not measured.
Each round had 6,000,006 rows and nine shuffles, and six generators checked every receipt and payload. [The builds admit more rows](worst-day.md) than the product does on this processor.

| Weights | Seconds | Cascade | Last proof | Fifth gate | Machines with over 20% stolen, in percent |
|---|---|---|---|---|---|
| By speed | **58.1** | 19.9 | 34.4 | 47.9 | 21, 31, 36 |
| Equal | 81.9 | 43.5 | 62.1 | 71.2 | 23, 24, 31, 41, 47, 50, 59 |
| By speed | **61.6** | 20.5 | 35.3 | 50.8 | 21, 36, 44 |
| Equal | 85.2 | 35.8 | 53.7 | 71.0 | 22, 27, 30, 37, 47 |
| By speed | **66.8** | 28.3 | 47.2 | 56.1 | 20, 23, 29, 53 |
| Equal | 67.9 | 26.8 | 40.7 | 56.6 | 20, 24, 25, 34, 34 |

The ratio of the medians is 0.75, and the last pair is a tie. The rounds with equal weights had more stolen time. Some of that follows from them, since a machine with more rows asks its host for more, and the rest is chance.
So three pairs do not give the gain exactly. The replay above predicts 0.77 for the mean pool.

The first of those rounds, at 3.4 times the limit of 17.3 s:

| Phase | Half | 90% | Last | Computing | Transferring | Disk | Waiting, and for what | Stolen |
|---|---|---|---|---|---|---|---|---|
| Agreement | 0.26 | 0.34 | 0.35 | 1% | 0% | 0% | 99%: votes 35%, seals and the proposal 32%, batches 30% | 2% |
| Cascade | 19.81 | 19.88 | 19.89 | 58% | 7% | 0% | 35%: stages 34% | 5% |
| Proving | 34.35 | 34.40 | 34.44 | 88% | 4% | 0% | 8%: proofs 5%, columns 3% | 6% |
| Verifying | 47.89 | 60.04 | 61.54 | 76% | 1% | 0% | 23%: slices 8%, files 6%, the gate 6% | 4% |
| Decrypting | 57.92 | 66.53 | 68.38 | 64% | 2% | 0% | 34%: slices 20%, publication 5%, files 5% | 4% |
| Publishing | 58.17 | 66.54 | 68.47 | 0% | 0% | 3% | 97%: signatures 96% | 1% |

The last three pools to verify were the three with a machine that lost over 20%.

## What stands in the way of 45 s

1. **CPU time.** An operator used 189 to 214 µs for a row in that round, which is 35 to 40 s on its 32 cores. The limit assumes 90. No run on Zen 5, which needed 133, has had these changes.
2. **The cascade's first column,** which crosses the nine hops in turn. Machines wait for stages during a third of that phase.
3. **A machine that slows down after the cutoff,** which no weight foresees. We suspect that of the pool which made a round take [98 s](worst-day.md).

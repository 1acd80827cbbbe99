# Waits and measurements of large rounds

All times are simulated seconds from the cutoff. A pool is modelled as one machine with the cores and links of its workers. None of this has run on a cluster.

## A pause against a freeze

A silence of 1.5 s excluded a shuffler, and so discarded up to 40 s of shuffles. Until it ends, a pause looks like a freeze, so any tolerance delays the rounds with a real one.
We drew 24 moments in rounds of 600,000 and 2,000,000 rows, and ran each with a pause of 2.5 s and with a freeze.

| Tolerated silence | Mean with a pause | Mean with a freeze | Worst factor with a freeze |
|---|---|---|---|
| 1.5 s, as in 0.4.0 | 49.3 | 49.5 | 1 |
| Half of the round's age or of the step | 40.0 | 57.0 | 1.29 |
| The same, with the peer still used as a source | 40.0 | 57.0 | 1.29 |
| A quarter of the attempt's age or of the step, up to 6 s | 41.0 | 50.5 | 1.06 |

We chose the last. Waiting for as long as the work at stake is optimal against an unknown outage, but real pauses are short, so a fraction gains nearly as much.
The step keeps the rule out of rounds of 60,000 rows, and so out of the bound. A pause in the first 10 s of an attempt still excludes the operator.

## One slow operator missed the deadline

A round of over 200,000 rows was never measured, because its burst keeps the links busy before the cutoff. Its step then assumed 128 Mbit/s, which is 60 s for 2,000,000 rows, with a budget of 300 s.
Measuring at the cutoff would be unfair too, since the first list goes before all padding. A network that permits such rounds now takes its baseline up to two minutes earlier, while little arrives.

| One operator | 600,000 rows, before and after | 2,000,000 rows |
|---|---|---|
| Uplink of 50 Mbit/s | Over 180, 18.3 | Over 180, 59.3 |
| A tenth of the cores | 64.3, 17.8 | Over 180, 57.7 |
| Passes its probes, and serves no files | 152.2, 72.9 | Over 180 in both |

The last case stays open: it costs a whole budget. An operator that slows down after the baseline costs one too, because large rounds have no diagnosis.

The shorter step has a price. With it, the means above are 42.2 s for a pause and 51.6 s for a freeze. One freeze went from 99.8 to 119.8 s: three operators finished their verification 20 s late, and we have not found out why.
A peer that is down during the early baseline must pass a probe during the burst, and may miss that round's shuffles.

## Pools

Heartbeats carry the number of workers, which divides the time for a list. Processor times need no such factor, because the pool measures them as a whole.
We count workers, and not measured capacity, since a large machine may have a single link. It only gets longer waits.
Withdrawing does use measured capacity, the self-test's time for a row, so that a large machine is never taken for a small pool. The self-test keeps its best of 15 to 30 minutes, so it misses a recent slowdown.

| 6,000,000 rows, four workers each | Time |
|---|---|
| No fault | 44.3 |
| One operator has a single machine, and withdraws | 33.4 |
| A pause of 2.5 s; a freeze | 57.7; 58.9 |
| A region is down, and a fourth operator freezes after its stage | 52.8 |
| One operator serves no files | 158.3, and over 180 without the early baseline |
| All workers of each pool share one link | 147.7, with nobody excluded |

The second row has eight shuffles, and so less work. Each row is one run.

## The rule failed at 6,000,000 rows

The step of a pool of four is 7.7 s at that size, so a quarter of it tolerated 1.9 s, and a pause of 2.5 s still discarded every shuffle. The step is there only to keep the rule
out of small rounds, so it no longer has a divisor. We ran three rules on pools of four, with one operator that pauses for 2.5 s or freezes. The healthy round took 44.2 s.

| Operator's position, and time | 1.5 s, as in 0.4.0: pause, freeze | A quarter of the age or the step | Half of the age, up to the step and 4 s (chosen) |
|---|---|---|---|
| 1st, 6 s | 49.4, 48.5 | 49.4, 48.5 | 52.6, 50.5 |
| 5th, 9 s | 49.5, 49.0 | 52.9, 51.1 | 46.7, 56.3 |
| 2nd, 13 s | 55.9, 54.9 | 56.5, 55.4 | 43.9, 57.2 |
| 8th, 17 s | 54.8, 53.7 | 55.2, 54.1 | 45.7, 56.1 |
| 1st, 21 s | 64.4, 63.6 | 64.9, 64.1 | 45.7, 66.1 |
| 6th, 25 s | 71.1, 75.6 | 73.0, 75.6 | 45.2, 73.1 |
| Mean | 57.5, 57.6 | 58.7, 58.1 | 46.6, 59.9 |

So a pause gains 10.9 s, and a freeze loses 2.3 s. The rule pays off if at least one in six silences ends within 2.5 s. A pause in the attempt's first seconds still excludes the operator.
With 2,000,000 rows on single machines, a pause in the first shuffler's proof took 79.4 s with the rule of 0.4.0, and 60.6 s with both others, against 59.1 s without it.

## Failures at the worst moment

The worst moment is just after the first shuffler has signed its proof, before its files have left. Every shuffle and proof is then repeated.

The timelines showed that the first new shuffle took 12 s in place of 5. The old chain had all its proof records, so everybody went on verifying it, although one proof's files were lost.
An earlier chain now waits while no reachable operator has one of its files.
They also showed an error of the model. It downloaded the whole last list where the product stops after column `A`, so an honest origin fell behind. The last column has that corrected.

| 6,000,000 rows on pools of four | Goal | Before | Lost chains wait | Corrected model |
|---|---|---|---|---|
| No fault | | 44.2 | | 43.8 |
| A region is lost in the burst | | 41.5 | 41.5 | 42.0 |
| Then the first shuffler freezes after its proof | 70 | 69.4 | 62.8 | 58.7 |
| Or the third does | 70 | 68.7 | 70.5 | 67.2 |
| The leader's region is lost, and the new first shuffler freezes after its proof | 70 | 69.8 | 63.3 | 59.2 |
| Four first shufflers freeze in turn after their stages | 120 | 74.1 | 74.1 | 73.2 |
| The same after their proofs | 120 | 159.2 | 137.3 | 126.3 |
| Four later shufflers freeze in turn after their proofs | 120 | 143.2 | 131.2 | 130.0 |

**Four failures in turn miss the goal by 10 s.** Each costs over 20 s: 4 s of waiting, about 12 s of shuffles without precomputed pads, and 6 s of proofs. The timeout of 0.4.0 would save 10 s of that, by calculation.
We kept the wait, since one pause is far more likely than four freezes. The model's workers have links of 1 Gbit/s, half of those in the goal.
A first shuffler that dies during its proof takes 2,000,000 rows from 57.5 to 82 s in the model, and its goal of 55 s is missed even by the healthy round.

## An operator that slows down after the baseline

That cost a whole budget, and so missed the deadline at 2,000,000 rows. Large rounds now have the diagnosis too. It starts only after twice the usual time without progress,
and an operator uses its results only if it has seen that stall itself. A pool that has a fifth of its cores for 8 s stays in the round.

| From 1 s after the cutoff, one operator has | 600,000 rows, before and after | 2,000,000 | 6,000,000 on pools |
|---|---|---|---|
| A twentieth of its uplink | 74.6, 31.1 | Over 180, 94.8 | 156.6, 68.2 |
| A tenth of its cores | 59.8, 30.7 | Over 180, 93.5 | 109.6, 67.0 |

An operator that serves only padding was [fixed later](large-round-failures.md).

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

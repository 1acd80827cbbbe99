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

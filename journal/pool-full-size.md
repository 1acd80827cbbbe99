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

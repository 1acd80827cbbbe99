# What the fixes of 0.4.0 cost

Release 0.3.0 and commit dc92257 ran alternately, with all nine operators on one machine of 32 AMD EPYC cores. These are all runs.

| Case | 0.3.0 | dc92257 |
|---|---|---|
| `petrel demo --submissions 60000` on 16 cores with AVX2: seconds from cutoff to publication (shuffles) | 16.9 (9), 16.5 (8), 13.6 (9) | 14.1 (9), 17.6 (6), 14.2 (9) |
| `petrel loadgen` at 3,000 a second: receipt p99 in ms | 411, 237, 163 | 228, 147, 173 |

The differences are within the spread. The run with six shuffles had no fault, and is [unexplained](bugs/honest-shuffler-excluded.md).

Commit e10a30c ran against 0.3.0 in the same way, with both demos at once on separate cores. Other tenants slowed the host in some runs.

| Seconds from cutoff to publication (shuffles) | 0.3.0 | e10a30c |
|---|---|---|
| 60,000 on 16 cores with AVX2 | 17.5 (7), 13.5 (8), 20.2 (9), 22.9 (7) | 14.4 (9), 27.0 (9), 19.7 (9), 16.3 (9) |
| 63,419 on 8 cores | 30.0 (9), 28.5 (9), 34.9 (8), 38.8 (9) | 27.5 (9), 47.3 (9), 37.3 (9), 30.2 (9) |

Commit 6df19c1 includes [the wait for a batch's holders](bugs/receipt-with-one-honest-ack.md). It ran against 0.3.0 on all 32 cores, with `petrel cluster up` and
`petrel loadgen --burst-rate 3000 --burst-duration 20s`. Each run gave 60,000 receipts, and no violation.

| Case | 0.3.0 | 6df19c1 |
|---|---|---|
| Median time to a receipt in ms | 15, 13, 13 | 22, 22, 22 |
| Receipt p99 in ms | 216, 168, 163 | 221, 205, 244 |
| Seconds from cutoff to publication (shuffles) | 10.0 (7), 9.5 (8), 8.0 (9) | 7.7 (9), 7.7 (9), 7.5 (9) |

Commit 77a5f2c, after the last change to intake and mixing, ran in the same way, again with 60,000 receipts and no violation in each run. Other tenants slowed the host in the first three of the six runs.

| Case | 0.3.0 | 77a5f2c |
|---|---|---|
| Median time to a receipt in ms | 26, 24, 15 | 29, 25, 24 |
| Receipt p99 in ms | 405, 353, 179 | 205, 264, 197 |
| Seconds from cutoff to publication, all with nine shuffles | 10.4, 9.9, 9.3 | 9.6, 8.7, 8.9 |

These operators share a machine. Between regions, each receipt also takes one more message delay.

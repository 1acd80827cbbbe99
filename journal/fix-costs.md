# What the fixes of 0.4.0 cost

Release 0.3.0 and commit dc92257 ran alternately, with all nine operators on one machine of 32 AMD EPYC cores. These are all runs.

| Case | 0.3.0 | dc92257 |
|---|---|---|
| `petrel demo --submissions 60000` on 16 cores with AVX2: seconds from cutoff to publication (shuffles) | 16.9 (9), 16.5 (8), 13.6 (9) | 14.1 (9), 17.6 (6), 14.2 (9) |
| `petrel loadgen` at 3,000 a second: receipt p99 in ms | 411, 237, 163 | 228, 147, 173 |

The differences are within the spread. The run with six shuffles had no fault, and is [unexplained](bug-honest-shuffler-excluded.md).

Commit e10a30c ran against 0.3.0 in the same way, with both demos at once on separate cores. Other tenants slowed the host in some runs.

| Seconds from cutoff to publication (shuffles) | 0.3.0 | e10a30c |
|---|---|---|
| 60,000 on 16 cores with AVX2 | 17.5 (7), 13.5 (8), 20.2 (9), 22.9 (7) | 14.4 (9), 27.0 (9), 19.7 (9), 16.3 (9) |
| 63,419 on 8 cores | 30.0 (9), 28.5 (9), 34.9 (8), 38.8 (9) | 27.5 (9), 47.3 (9), 37.3 (9), 30.2 (9) |

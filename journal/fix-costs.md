# What the fixes of 0.4.0 cost

Release 0.3.0 and commit dc92257 ran alternately, with all nine operators on one machine of 32 AMD EPYC cores. These are all runs.

| Case | 0.3.0 | dc92257 |
|---|---|---|
| `petrel demo --submissions 60000` on 16 cores with AVX2: seconds from cutoff to publication (shuffles) | 16.9 (9), 16.5 (8), 13.6 (9) | 14.1 (9), 17.6 (6), 14.2 (9) |
| `petrel loadgen` at 3,000 a second: receipt p99 in ms | 411, 237, 163 | 228, 147, 173 |

The differences are within the spread. The run with six shuffles had no fault, and is [unexplained](bug-honest-shuffler-excluded.md).

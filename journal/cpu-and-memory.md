# An operator's CPU time and memory

## Problem

In release 0.2.0 an operator spent 14 to 15 core-seconds on a round of 60,000 rows, and 400 to 450 on one of 2,000,000. The goals were 10.5 core-seconds,
0.75 of the time with nine operators on one machine, and 50 s for the large round.

`perf record -a` over `petrel demo --submissions 60000`, from cutoff to publication, gave these shares for 0.2.0. They overlap.

| Work | Share |
|---|---|
| Decoding and encoding points | 20% |
| The kernel clearing fresh pages, two thirds of them for the heap | 15% |
| The verifier's sums | 15% |
| The sums of the prover, the shares and the check rows | 9% |
| Shares | 7.5% |
| Projecting | 4% |
| Scheduling and starting threads | 5% |

## The limits

Counted in field multiplications, a row cost about 37,500: 15,500 for 72 square roots, 6,000 for the verifier's 36 column sums, 5,200 for shares and 2,800
for the projection. The savings below remove 13 square roots, 8 column sums and the proofs of four shares, which is about 5,000. A multiplication takes
3 to 4.7 ns a lane on these hosts, depending on their other tenants. So 32,500 are 5.9 to 9.2 core-seconds for 60,000 rows, before any transfer.

CPU time for 1 GiB on one of the virtual machines:

| Operation | Seconds |
|---|---|
| First write to heap memory, with or without huge pages | 3.7 to 4.3 |
| First buffered write to a file | 4.1 to 4.7 |
| Overwriting that file / reading it | 0.24 / 0.13 |
| Writing it with `O_DIRECT` | 0.13, in 0.45 s of wall time |

So a fresh page costs as much as 17 to 30 copies. Removing copies matters less than never growing after the cutoff.

## Bytes handled more than once

| Data | Release 0.2.0 | Now |
|---|---|---|
| Batch bodies beyond 128 MiB | Read from the store twice | Kept in memory until both files are written |
| Input list | A buffer of 320 bytes a row, then a file, then read to hash it | Gathered 2 MiB at a time, and hashed as it is written |
| Submissions file | Written twice and read three times | Written once, and read once for its hash |
| Plaintexts | Hashed on arrival and again before publication | Hashed once |
| Outputs | Two arrays of 256 bytes a row, then the file | One array in recycled blocks, then the file |
| Shares and input list of a small round | Files | Memory |

Dropping the second hash of the plaintexts trades SHA-256 for the CRC-32C that every read of a work file checks. The threat is a faulty disk,
not an attacker, and the proofs' inputs already had only that check.

The peak disk use is 3.86 kB a row at 2,000,000 rows and 4.07 kB at 5,000,000, so it has not fallen there. In the demo it went from 5.8 to 5.2 kB at
60,000 rows, and from 4.5 to 4.1 kB at 300,000. Three lists of 320 bytes a row must stay until publication, and the store holds each submission.

## Changes that were kept

A host's speed changes by 20% within minutes, which hides a single change in whole rounds. Unless a benchmark is named, a figure is the change's
share of the profile above, before and after.

| Change | Effect |
|---|---|
| Blocks and sum buffers reserved before the cutoff, slices combined 64 rows at a time, and reserved files | Page clearing 2.3 → 0.6 core-seconds. With only the blocks and the 64 rows: 1.6. |
| The hint for the first list | Eight fewer decodings and sums a row: about 0.8 core-seconds, from the costs of those steps. Intake pays as much, at low priority. |
| The verifier takes its own two projections from the prover | Decoding 77.8 → 66.4 µs a row in `BenchmarkCascade` (median of five, on a host that is four times as slow) |
| The prover hashes the consumed column `A` | One square root and one fixed-base product a row, 0.9% of the profile |
| Combining without share proofs | 6.1% → 3.0% |
| Unrolled gathers and scatters, and bucket conflicts found once for all columns | `BenchmarkSums`, median of 31 alternating runs: public 1,532 → 1,377 ns a term, secret 1,810 → 1,721. With AVX2: 2,629 → 2,568 and 3,340 → 3,421. Their separate gains were lost in the noise. |
| Issuer signatures on the vector kernel | `BenchmarkBatchSizes`, 100 signatures: 17.5 → 6.8 µs each; AVX2 20.3 → 6.7; portable unchanged |
| The input list streamed from cached batches | At 2,000,000 rows it opens after 2.4 s in place of 4.7, and the first hop starts at 1.0 s |
| Garbage limited to 256 MiB, and the smaller arrays above | 6.0 to 6.2 GiB at 2,000,000 rows, in place of 8.0 |
| Threads with a nice value are reused | About 1% for `clone` and `exit`; not visible in whole rounds |
| Spare pads for rounds of up to 262,144 rows | A second attempt saves 12 to 16 µs a row (not timed). Unused pads serve the next round. |

The input list is not kept sorted during intake. Sorting 2,000,000 IDs and hashing their tree takes 0.57 s, and gathering all columns 0.53 s
(`BenchmarkInputSet`). The rest of the old 4.7 s was the store's scan and page faults.

### What the gains cost

- A combination that verifies its shares decodes them twice, and takes 40% longer (`BenchmarkSlice`). It runs only after a failed check, for a slice that is
  taken over, and for transcripts of format 1.
- A check row takes 17% longer on one core. On eight, the old one faulted in more memory than it saved.
- In bursts of 15,000 submissions a second, receipt p99 was 344 ms against 365 in one comparison, and 439 against 366 in a later one. With AVX2 it was 501 and 633
  against 384 and 413. The link probe and the work that moved before the cutoff both fall into that burst, and we did not separate them.
- A small round's operator has about as much resident memory as before, 0.8 to 0.9 GiB, because it keeps its reserves.

## Attempts that failed

| Attempt | Result | Commits |
|---|---|---|
| Rows sorted by bucket, with one table for all cores | 1,550 ns a term against 1,260. Gathering was 38%: the cores of a virtual machine need not share a cache. | 512c696 |
| The same, with each core sorting its own 8,192 rows | 1,150 against 1,240 in the benchmark, and a tie in operators. Huge pages, touching the next records early and other segment sizes gained nothing. | 6a4d3d2, removed in 61ca8b1 |
| Operand conversions shared by an addition's last four products, and a squaring loop inside the kernel | 4% fewer vector operations. Decoding 580 → 582 ns and key products 3,143 → 3,182, in 21 alternating runs. | cfa632e, removed in 4ffb628 |
| Gathering the input list in two short loops | 177 → 168 ns a point. Page-table walks are the likely limit. Kept, since the code is no longer than before. | 215af1e |

Only counted: eight columns in the lanes for the last list and the check rows (1.6%), combs with five teeth (0.6%), and not decoding one's own share
and plaintexts (0.7%). Nothing else of a proof can precede the weights, because its first challenge binds both projections.

## Wrong guesses

- The message of 61ca8b1 says that sorted rows were 30% to 40% slower in operators. They were not. Go's profiler misses most threads that live under 10 ms,
  so it undercounted release 0.2.0. For each column, relative to the shares in the same profile, both methods cost the same. The simpler one stays.
- Huge pages looked like the cure for page faults. The cost is the host's, and is the same for each byte.
- Faulting a large array on all cores looked faster. Decoding the proofs' scalars that way cost 14 ms of CPU time for each MB, against 4 on one core.

## Results

Nine machines, alternating with release 0.2.0, at 3c8b686. They include the new scheduler and transfers.

| Case | Release 0.2.0 | Now | Goal |
|---|---|---|---|
| Core-seconds for 60,000 rows, four rounds | 14.4 to 15.7 | 12.0 to 13.1 | 10.5 |
| Seconds with AVX2, four rounds | 5.5 to 6.0 | 4.8 to 5.3; earlier 4.5 to 4.6 against 5.2 to 5.6 | 3.7 |
| Nine operators on one machine, four runs | 18.7 to 19.8 s | 13.1 to 14.9 s, a ratio of 0.74, at 0.77 GiB | 0.75 |
| `petrel verify`, median of nine | 1.28 s | 1.12 s | 1 |
| 2,000,000 rows, one round in each of two builds | Not repeated | 75.0 and 73.8 s, the second at 360 core-seconds | 50 |
| 5,000,000 rows, one round at 98c2d89 | Not repeated | 166.7 s | 130 |

The small round's remaining time is 9.2 core-seconds of arithmetic on the profiled host, which is the limit above, and 2.5 for transfers, hashes and the runtime.
The large round uses 360 of the 590 core-seconds that its 74 s offer. Its first column needs 15 s to cross the ring, the slowest host takes 15 s to prove and
21 s to verify, and sending the plaintexts takes up to 10 s.

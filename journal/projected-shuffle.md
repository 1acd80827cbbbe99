# Projected shuffle and its proof

## Problem

In format 1 each operator verified nine Terelius-Wikström proofs on ten-column lists. The projected cascade proves each stage on two
columns, all stages at once, after the last list is fixed. Two wall times then matter: from the weights `c` to the proof, and from the
proofs to the verdict.

The old prover (`crypto/wikstrom`: `pool.go`, `shuffler.go`, `prove.go`) was last present in commit cd9ca57. Its verifier is tested against a
stored 577-row shuffle from that prover, the format 1 vectors, and the plain test prover in `prooftest`, which stays for its cheating variants.

## Source opened

Swiss Post, *Cryptographic Primitives of the Swiss Post Voting System*, version 1.2.0, algorithms 8.10 to 8.26. Bayer and Groth's paper was not
opened. Algorithm 8.12 takes the product for `b` over 1 to `N` where the prover's 8.11 takes 0 to `N - 1`. We follow the prover.

## Choices in the format

| Choice | Why |
|---|---|
| The four points that the verifier could compute itself (`cH_0`, `cH_7`, `cZ_9`, `cM_8`) are sent and checked | 128 bytes keep the proof comparable with the published algorithms line by line. |
| All three sub-arguments commit in one message | The diagonals, the largest job, then run beside the whole product argument. |
| Row `n·i + j` is entry `j` of vector `i`, as published | Interleaving the rows would put a matrix column in the eight lanes, but the sums that won do not need that. |
| All `c_j` are even | Both projections are encoded as doubles: 0.17 µs a point where a square root takes 0.63. |
| The generators are those of format 1 | One derivation and one cache, in both verifiers. |

## Method

`BenchmarkCascade` in `crypto/shuffle` times the steps of the middle operator of nine:

    GOEXPERIMENT=simd go test ./internal/crypto/shuffle -run '^$' -bench Cascade -benchtime 3x -rows 60000

"Prove" runs from `c` to the proof, after `Precompute`. "Verify" is all eight foreign stages, added at the same moment, with decoded lists
(above 262,144 rows it includes their decoding). Variants were temporary switches in one binary, run in turn.

### CPU time at 60,000 rows

Microseconds a row, in three alternating runs, with AVX-512 and two workers on a heavily loaded machine. Identical code varied by 25% between
runs, so smaller differences show nothing.

| Variant | Prove | Verify | Proof bytes a row |
|---|---|---|---|
| Chosen: 8 matrix rows and every change below | 19.4, 24.7, 24.3 | 45.8, 43.2, 41.5 | 20 |
| 4 matrix rows | 19.1, 17.0, 22.9 | 37.9, 41.2, 45.6 | 40 |
| 16 matrix rows (two of the runs came later) | 32.6, 32.7, 27.1 | 38.1, 40.2, 46.3 | 10 |
| Diagonals term by term, eight vectors in the lanes, in place of Toom-Cook | 33.2, 32.2, 32.6 | | |
| Projection with plain non-adjacent digits, in place of width 4 | 22.8, 29.2, 22.9 | | |
| Two sums for each projection, in place of one | | 47.1, 47.5, 56.0 | |
| Sums split by rows with 0.1.0's narrow method, in place of by windows | | 45.1, 63.2, 59.9 | |
| Terelius-Wikström, compiled for two columns | 7.9, 8.6, 7.3 | 90.7, 81.8, 84.9 | 160 |

The last row leaves out the two projections and the ten-column sums at the ends, which all others include. With about 9 µs for those projections,
its prover is a little faster than ours, but its verifier takes twice the time and its proof eight times the bytes. Four matrix rows save about 3 µs a row, or
25 ms on eight cores, but eight proofs then add 9.6 MB, or 120 ms at 80 MB/s. Sixteen cost about 60 ms and save as much. So eight stay.

The other steps of the chosen variant: pads 11.2 to 11.9, the hop 10.8 to 13.6, the prover's precomputation 1.7 to 2.0, and decoding the
verifier's 36 columns 17.5 to 19.4. At 1,000 rows, the mean of ten iterations was 13 core-ms for the hop, 40 to prove and 92 to verify. A prepared
shuffler of 300,001 rows held 1,078 bytes a row.

Not measured: wall times of the final code on eight idle cores, the benchmark at 2,000,000 rows, and the separate gains of the block reserve,
of the large cache and of prefetching in the prover's sums.

### Wall time on eight idle cores, with a slow kernel

An earlier comparison ran on an idle host where everything took about six times as long, presumably on the portable kernel. It measures
the number of additions more than the caches. Seconds to verify 60,000 rows, in three runs:

| Public sum | Seconds |
|---|---|
| 0.1.0's narrow method, split by rows | 2.00, 2.06, 2.44 |
| One bucket set for all lanes, split into spans of 7,500 rows | 2.06, 2.28, 2.41 |
| The same with 3,750 rows | 2.40, 2.36, 2.62 |
| Split by windows, any number of sums at once | 1.66, 1.57, 1.67 |
| Split by windows, two sums at once | 1.73, 1.61, 1.69 |

Wrong guess: that spans which fit the L2 cache would be as good as splitting by windows. Three sums at once were chosen, which bounds the memory
at 33 MB. In those runs, proving and verifying both kept more than 7.5 of the 8 cores busy.

## The public sum, on one thread

Nanoseconds a term with 253-bit scalars and AVX-512: the least thread CPU time of nine alternating runs, on a nearly idle machine.

| Method | 7,500 rows | 60,000 rows |
|---|---|---|
| 0.1.0's narrow sum: each lane in its own window | 960 | |
| Eight columns in the lanes, which must share their scalars | 561 | |
| One bucket set for all lanes, windows of at most 11 / 12 / 13 bits | 771 | 1,059 / 938 / 882 |
| The same, reading 16 packs ahead | 754 | 710 / 826 / 726 |
| The same, reading 64 packs ahead (chosen, at 11 bits) | 754 | 658 / 717 / 713 |
| 16 packs, and also the next 64 buckets | 828 | 791 / 814 / 782 |

- Wrong guess: that the hardware prefetches a sequential pass. Without explicit reads the longer list was slower for each term, although it
  needs fewer additions.
- Wrong guess: that 13-bit windows would win, since their buckets fit the L2 cache. The points stream through the same cache.
- A Bayer-Groth claim has weights of rank one, so it fits the eight-column method. But the two claims on a projection merged have rank two,
  and one general sum (658) beats two such sums (1,122). For the two end lists the eight-column method would still gain about 2 µs a row.
  It was not built, to keep one mechanism.

## Considered and not built

| Idea | Why not |
|---|---|
| One generator sum for all proofs | Each has `N/8` terms, so all eight cost about 0.8 µs a row by the table above. Merging would move that work after the last proof, and need a second pass to name a cheater. |
| Sparse or structured `c_j` | By operation counts, 128 bits of entropy cost within 10% of width-4 digits, and the separation argument would no longer be two lines. |
| Multiples of the output points, computed before `c` | Each needs another 576 bytes a row, and the last shuffler has no idle time. |
| Doubling the list at every hop, to encode without square roots | Recovering the plaintexts would take a full multiplication for each point. |
| Caching every list of a large round | Only the last list is read more than once. It alone is cached, up to 2^21 rows, at 1.25 GiB. |

## Cheating provers

Eleven of the 15 equations are isolated by one false statement. The prover doubles the plaintext of a row. To satisfy M2 and M5 it must halve
that row's exponent, but V4 needs the honest exponent, so somewhere between them it has to switch to the honest values. Each possible
switch breaks exactly one of M3, H1, Z1 to Z4, H2 and V1 to V4. A tag of `G` gives M1, M4, and each column of M2 and M5. A plain verifier lists
the failed equations of each prover, and the test requires that list to be exactly the intended one.

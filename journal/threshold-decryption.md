# Threshold decryption

## Problem

Nothing may be decrypted before the last shuffle is verified, so all of this work is on the critical path. Done as in a textbook, a
row needs nine variable-base multiplications for the share, and 45 products with full-size Lagrange coefficients to combine five.

## Sources opened

The documentation of `BatchDLEQProof` in `challenge-bypass-ristretto`, whose composites take the key and both lists of points, and of
`cloudflare/circl/zk/dleq`. Both batch many bases under one key. Weighting nine keys as well is our extension, and `docs/spec.md` has
its argument.

## Decisions

**Segments.** The weights must be hashed from all the elements that they cover. With one proof for a whole share, no verifier could
start its sums before the last byte. So each segment of 1,280 rows has its own proof, and creation, transfer, verification and
combination overlap. Verification and combination use the same decoded points.

**Integer coefficients.** Operator `k` divides its key share by `k!(n-k)!`. That clears the denominator of its Lagrange coefficient for
every quorum, so a share does not depend on which others join it. One divisor `n!` for everybody would also work, with
coefficients larger by a binomial factor. The coefficients' greatest common divisor is applied once, after the sum.

**Doubled encodings.** The share is computed with half of each key and encoded as a double, which needs no square root. The
plaintexts cannot be encoded that way, because nobody holds their halves.

## Measurements

60,000 rows, operators 1, 3, 4, 7 and 9, AVX-512 kernel, a shared 8-core AMD EPYC under other load. CPU seconds, the range of three
alternating runs. Combination includes verifying four of the five shares. The variants with plain encoding and with full-size
coefficients have the right operation counts, and served only for timing.

| Variant | Share | Combination |
|---|---|---|
| As built | 2.40-2.74 | 6.26-7.00 |
| Full-size coefficients | | 17.7-20.0 |
| Integer coefficients without factoring out their divisor | | 7.03-7.29 |
| Plain encoding of the share | 2.97-3.17 | |
| Segments of 640 rows | 2.70-2.93 | 7.09-7.46 |
| Segments of 2,560 rows | 2.63-2.89 | 6.40-6.96 |

Operation counts predicted that 2,560 rows would save about 0.35 s through wider bucket windows. No gain shows above the noise. The
last segment to arrive is processed on one core, so the smaller size stays.

Sharing a row's doublings among the nine keys was measured on one thread, against one comb for each key with its own doublings.
A product took 2.8-3.4 µs shared and 6.5-7.7 µs unshared, a ratio of 2.3 in each of three alternating runs.

## Everyone combines, or each combines a slice

Commit 427d8fe added a program that runs only this phase, in both ways, and commit 5ab6385 removed it.

- **All rows.** Each operator streams its whole share to four successors, and verifies and combines five shares.
- **Sliced.** Each operator combines a ninth of the rows, so it computes shares for only five ninths. It sends its plaintext points
  `M` to everybody. For each slice, everybody hashes weights from `M`, computes the weighted sum of the rows `(A, B - M)` from
  their own copy of the list, and exchanges proved shares of those nine sums. Each must decrypt to the identity.

60,000 rows on nine machines with 8 cores and 1 Gbit/s, in three regions 80 ms apart, over warm TCP connections. Five alternating
runs after a warm-up, every output checked. Seconds count from a barrier that can be skewed by 40 ms.

| | All rows | Sliced |
|---|---|---|
| Fifth operator to finish, in each run | 1.51, 1.44, 1.49, 1.54, 1.76 | 1.43, 1.67, 1.84, 2.02, 1.60 |
| First operator | 1.16-1.25 | 1.35-1.82 |
| Last operator | 2.54-3.14 | 1.47-2.07 |
| Core-seconds of the median operator | 8.5-8.6 | 3.2-3.4 |
| MB received | 69.1 | 23.1 |

The guess was that slices would win by about half a second. They save 60% of the CPU time, but everybody waits for the slowest
machine and for two more exchanges. Publication needs the fastest five, so combining all rows is as fast or faster, and 0.1.0 kept it.
It also needs no timeout and no replacement for a combiner that stalls or lies. With 2,000,000 rows, two cores or the portable
kernel, CPU time outweighs the exchanges and slices should win. Those cases were not measured.

## Slices in transcript format 2

Format 2 takes the sliced design, because five whole shares were 1,440 of the transcript's bytes for each row, and 8.5
core-seconds for each operator. One thread, one slice of 6,667 rows, a decoded list (`go test ./internal/crypto/decrypt -bench Slice -cpu 1`, one run):

| Step | ms | Times for each operator and round |
|---|---|---|
| Elements of a share, before the gate | 176 | 5 |
| Its proofs, after the gate | 10 | 5 |
| Combining, with four shares verified | 441 | 1 |
| Share of a check row | 7 | 9 |
| Computing the check row | 79 | 9 |
| Verifying its five shares | 4 | 9 |

**Segments fit the slice.** Segments of 1,280 rows would cut this slice into six, and leave two of eight cores idle. Smaller fixed
segments cost more for each row, as measured above. The size now follows from the slice, so that the segments fill eight cores evenly.

**A check share is a segment of one row.** A proof made for one point would save the weight and a small sum. Reusing the segment
leaves one prover, one pair of equations and one paragraph of specification, and verifying five takes 4 ms.

**A prepared share keeps its points.** The first plan tied it to the list's address in memory. A list can be downloaded again behind the
same value, and the early elements would then have decrypted rows that no gate had seen. It now keeps the points `A`, at 64 bytes a row,
and each segment compares them.

**Skipping the combiner's checks** until a check row fails would save about a third of the combination. It was not built: it weakens
no result, but it lets one bad share cost every operator a failed check.

### Removing each defence

Each line was removed alone, and the tests of `decrypt` or the published vectors were run. All 17 removals failed a test.

| Removed | A test or vector that failed |
|---|---|
| D1; D2 | `TestEachEquationCatchesItsCheatingProver`, `TestEachEquationCatchesItsCheatingCheckShare` |
| D3; distinct weights; distinct weights from block to block | `TestCheckRowCatchesEachCheatingCombiner` |
| The plaintexts, the list or the range from the weights | `TestCheckShareBindsEveryField` |
| The comparison in a prepared share | `TestPreparedShareIsUsedOnlyForItsOwnPointsAndKey` |
| One chain for all slices | "valid slice of another chain" |
| A share names its slice's plaintexts | "check share of other plaintexts" |
| Adjacent slices | "one row in two slices and one in none" |
| Equal projections between neighbours | "shuffle of an unsigned list that differs in column 9" |
| Files match their records | "list.bin that no record names" |
| Outputs equal the payloads; are sorted | "one output in place of another"; "outputs swapped" |
| Linked stages in evidence | "valid proof with another first list" |

With nine real operators, a gate without the decision and the release rule fails `TestUndecidedSetGetsNoShare`, one without verification
fails `TestOnlyGatedChainGetsShares`, and removing D3 fails `TestEqualFalsePlaintextsAreNotPublished`.

## What is left

Of 5.4 core-seconds in one profile of the combination, 2.2 are decoding, 1.8 the verifier's sums, 0.7 the coefficients and 0.5
encoding. Sums of different segments or shares cannot be merged, because each has its own challenge, and merging would turn
128-bit weights into full scalars. A fifth of the decoding is the operator's own share, which could stay decoded at 576 bytes a row.

# Execution ports and memory traffic of the arithmetic

## Problem

An operator spent about 12 core-seconds on 60,000 rows, three quarters of them in arithmetic, and the goal was 10.5. In a profile of `petrel demo`, square
roots were 17% of all CPU time, the verifiers' sums 17%, shares 11%, the prover's sums 6% and the projection 5%. The largest saving has
[its own entry](kernel-reencoding.md).

## The limits

Loops of independent 512-bit instructions on a virtual CPU of an AMD EPYC (Zen 5), where a cycle took 0.35 ns:

| Instructions | ns each | Each cycle |
|---|---|---|
| Integer additions | 0.097 | 4 |
| Any one of: floating-point products, 64-bit products, floating-point additions, shifts, conversions | 0.17 to 0.18 | 2 |
| Products of either kind, alternating with additions | 0.09 | 4 |
| Floating-point products, alternating with 64-bit products | 0.174 | 2 |

So both kinds of product share two ports. A multiplication's 130 operations need 1.41 ns a lane, and so did its 65 products alone. A squaring needs 1.05.
With AVX2, the 74 fused operations of a multiplication need 3.2. A busy second hardware thread can double each figure, which is what [kernel](kernel.md) had measured.

Removing one part at a time from a public sum of 60,000 rows and two columns, on eight busy cores, divides its 1,370 ns a term:

| Part | ns |
|---|---|
| The additions themselves | 630 |
| Reading the points once for each of 23 windows | 250 |
| Gathering and scattering buckets, of which about 40 are cache misses | 250 |
| Digits, loading the points and summing the buckets | 230 |

Proving kept 7.5 of eight cores busy and verifying 7.7, so their scheduling was left alone. Go 1.27.3 adds no vector instruction that these kernels could use, and
compiles their products to as many instructions as 1.26.8.

## Field operations

The old and new functions were linked into one program and called in turn 4,000 times. The figures are ns a lane: the 10th percentile, median and 90th percentile.

| Change | Before | After |
|---|---|---|
| AVX-512 multiplication: quotients from a bias, which leaves 60 products, and no spill (5bf670d) | 2.29, 2.51, 3.01 | 1.99, 2.14, 2.71 |
| AVX2 multiplication: each constant loaded once (317219f) | 4.42, 5.80, 7.82 | 4.20, 5.57, 7.50 |
| Then columns `i` and `i + 5` together (a77f91a) | 4.20, 5.57, 7.50 | 4.18, 5.45, 7.23 |
| AVX2 squaring: each constant and limb loaded once | 2.86, 3.92, 5.19 | 2.76, 3.79, 5.03 |
| AVX-512 squaring: the same operations | 1.37, 1.60, 2.06 | 1.35, 1.59, 2.05 |

The orders came from timing about 1,000 generated variants. The compiler merges repeated loads of a constant, and may keep the last one. Every use then waits for
it, which undoes the generator's order. In whole steps these gains shrink to between 0 and 3%.

## Changes above the field

Unless noted, variants were temporary switches in one program, run in turn 31 or 61 times on eight cores. A figure is the median ratio of CPU time, and repeats differ by about two points.

| Kept | Effect |
|---|---|
| Secret sums read their points once for ten windows (933b9c3) | -11%, in 11 alternating runs of `BenchmarkSums` |
| Public sums take two windows in a pass (ebeccc0) | -4 to -5%. With pairs alone, a lone sum's wall time rose by 8%, so its last tasks have one window. |
| One call to negate an addend (8c9edaf, as are the next three) | -1.5% for sums |
| The product that depends on no sum comes first | -2% for public sums, -1% for the projection, +1% for secret sums |
| Record addresses passed in registers | -0.6% for sums |
| Addends hold `2z`, and no `t` is computed before a doubling | Not timed. The second saves about 100 of a projection's 2,840 multiplications. |
| 2,048 submission proofs in one sum, decoded 128 at a time (e85195c) | -2% for `BenchmarkTranscript`, in 21 alternating runs. A failing batch of more than 512 is summed once more. |
| Plaintexts subtracted in place (9645adb) | Not timed. The copy's page faults were 0.3% of the profile. |

| Failed | Effect |
|---|---|
| Three or four windows in a pass | -2%, so worse than two |
| Two windows' additions interleaved | No better than one after the other |
| Four packs gathered before their additions | -2%, without yet handling their conflicts |
| Reading ahead by 16, 4 or 1 packs, or not at all | +2%, +5%, +5%, +10% |
| Reading ahead across pages, in four streams, unrolled, or every second line | +5%, 0, 0, +16% |
| Huge pages for the points | -2% on one machine, +6% on another |
| The squaring loop inside the kernel, or unrolled outside it | +1%, -1% for decoding |
| Biased quotients in squarings | +7% on an idle core. For non-negative limbs only, -5% in a timing prototype, at the price of a third bound proof. |
| Four combs, or one pack of products at a time | -1% for key multiplication, inside the noise |
| A joint addition chain for the projection's eight weights, by beam search | A prototype needed 208 additions in place of 237. That is 0.4% of a round, and the search takes 1 to 14 ms. |

Only counted: batched affine buckets save a fifth of the operations, and lose them again to the inversion and to conflicts in batches that fit the L2 cache. A hint for
the last list would save under 2% and need a new message. `petrel verify` decodes nine points of each submission twice, which is about 5% of its time, but
skipping one pass would make the check of a submission depend on that of a shuffle.

## Wrong guesses

- The entropy of a joint chain suggested 164 additions. Each table entry is the sum of two others, so many digit strings denote the same value.
- The hardware prefetcher, page walks and latency each looked like the reason why reading the points is slow. No order of reads helped, and only reading less did.

## Results

Commit b801b3f against the same commit with only these changes. The benchmarks ran on eight cores at 60,000 rows, and their figures are medians. Only the
verifier's rows include the two AVX2 changes.

| Case | Before | After |
|---|---|---|
| `BenchmarkCascade`, three runs: µs a row for the hop, the proof and all verification | 14.7, 25.9, 45.0 | 9.5, 23.2, 42.8 |
| The same with AVX2 | 33.3, 55.6, 84.7 | 22.2, 52.7, 87.4 |
| `BenchmarkTranscript` in a new process, 15 runs | 0.94 s | 0.87 s |
| The same while the host was busier, 11 runs, without e85195c | 1.09 s | 1.02 s |
| The same with AVX2, 15 runs | 1.73 s | 1.71 s, and 0.95 as the median ratio of pairs |
| Nine machines, four rounds: core-seconds | 12.8, 12.7, 11.5, 12.4 | 11.6, 11.6, 10.5, 10.9 |
| Seconds to publication | 3.03, 3.04, 2.99, 2.96 | 2.99, 2.85, 3.14, 3.22 |
| Seconds to publication with AVX2 | 4.95, 4.72, 5.27, 5.11 | 4.74, 4.79, 4.78, 4.81 |

The two slower rounds lost their time in one hop, which took 0.39 and 0.48 s while the earlier shufflers were sending at full rate. Faster hops may start that
traffic sooner, but we did not isolate the cause. From the last list to the certificate, rounds took 1.59 to 1.78 s in place of 1.69 to 1.81.
Rounds of 2,000,000 rows were not timed with these changes alone.

# AVX2 kernel and Go 1.27

## Problem

Without AVX-512, a round of 0.1.0 took 3.5 to 4 times as long. The aim was half of the portable kernel's CPU time, and at most 2.4
times that of the AVX-512 kernel. [That kernel's method](kernel.md) does not carry over: AVX2 has no 64-bit multiplication, no
64-bit arithmetic shift and no conversion between `int64` and `float64`. An `Element` must also stay 320 bytes, or the other kernels
would pay for its padding.

## Representations

| Design | Vector operations for four lanes | Result |
|---|---|---|
| Ten 25.5-bit limbs, widening 32-bit multiplication | About 290 | A timing-only prototype, with no tuning of its order. 2.5 times as slow as the chosen design. |
| Five `float64` limbs, products split by FMA, every sum carried | 137, squaring 98, addition 20 | Chosen. `field/avx2.go` derives its bounds. |
| The same without carries in additions | | Only counted: from a magnitude product of 2, a column's remainders no longer sum exactly |
| Six `float64` limbs | Over 144 | Only counted. It needs 384 bytes. |
| The AVX-512 method, with the low words from two 32-bit multiplications | About 230 | Only counted |

The AVX-512 multiplication is 130 operations for eight lanes, so the floor of the ratio is 2.1.

Three things keep the count low. The rounded parts of a column accumulate in the FMA's addend, so a product costs four operations.
Limbs are stored as fractions, so a carry is one rounding instruction. And the factor 19 is applied inside the last carry step.

## Variants

All were linked into one program and called in turn, 600 times each, on one thread of an AMD EPYC (Zen 5) under heavy other load.
The figures are ns for a lane: the median, and in parentheses the 75th percentile.

| Variant | Multiplication | Squaring |
|---|---|---|
| AVX-512 kernel | 2.11 (2.19) | 1.27 (1.60) |
| Portable kernel | 14.9 (18.8) | 11.7 (14.2) |
| Ten integer limbs | 10.7 (12.8) | 5.33 (6.87) |
| FMA, a loop over the two halves | 4.43 (5.84) | 2.80 (4.02) |
| One call for each half (kept) | 4.17 (5.51) | 2.63 (3.65) |
| Both halves unrolled | 4.14 (5.26) | 2.85 (3.95) |
| Unrolled, columns in descending order (order kept) | 4.18 (5.26) | 2.60 (3.43) |
| Unrolled, middle column first | 4.17 (5.33) | 2.77 (3.93) |
| Unrolled, columns i and i+5 together | 4.25 (5.26) | 2.99 (4.22) |
| Unrolled, one operand reloaded for each column | 4.15 (5.32) | 2.71 (3.56) |
| Unrolled, reloaded for each FMA | 4.42 (5.60) | 2.72 (3.86) |

The medians are at the floor. Two fifths of the instructions are moves, many because Go emits only the FMA form that overwrites a factor.

## Zen 3

A column's accumulator starts at 3, and subtracting that took an operation. It now cancels against the first remainder of the next column, which leaves 132 operations, and 93 in a squaring.
We linked 120 variants into one program, and ran them in turn for 2 ms each. The figures are median ns a lane in the first of three runs, which differed by at most 4%.

| Variant | Multiplication, two threads | 32 threads | Squaring, two threads | 32 threads |
|---|---|---|---|---|
| Before | 5.46 | 7.70 | 3.34 | 5.19 |
| Fewer operations, in the old order of columns | 6.12 | 8.68 | 4.15 | 5.88 |
| The same with the new constant loaded once | 7.02 | 9.99 | 3.26 | 5.08 |
| Then the best of 20 orders (kept) | 4.99 | 7.51 | 3.18 | 5.08 |

So the compiler's schedule matters more than the count of operations, and with all cores busy little is left of the gain.

## Whole stages

`petrel bench`, CPU seconds of all stages at 60,000 rows, with each kernel in turn on three idle machines.

| Kernel | Runs | Ratio of medians |
|---|---|---|
| AVX-512 | 21.1, 22.9, 20.6 | 1 |
| AVX2 | 43.0, 45.2, 45.1 | 2.1 |
| Portable | 123.3, 122.3, 131.3 | 5.8 |

No CPU without AVX-512 was timed. One with fewer floating-point units will gain less.

## Portable kernel

Its profile is 60% the library's multiplication and squaring, and 15% additions and subtractions. On seven multiplications with three
sum-and-difference pairs, one loop for both results gained 2%, and our own addition on the library's limbs gained 7%. Neither was
kept. The second depends on a private layout, which a program that imports Petrel can change by requiring a newer library.
Nothing was measured on arm64.

## Go 1.27

Go 1.27.0's `simd/archsimd` has no IFMA and no 512-bit widening multiplication, and its compiler still allocates 15 vector registers
(`simdregmask` in `AMD64Ops.go`). The AVX-512 multiplication has the same 175 instructions with both versions, and had them before this work.

It renames the loads, the stores, rounding and a permutation. Loads and stores are now pointer conversions, which both versions
compile to one instruction, and three one-line functions cover the rest. A later version gets the portable kernel and a warning,
where a build error would be the alternative.

## Checks

- With both Go versions, the disassembly of the AVX2 functions has no EVEX prefix. `TestEmulatedCPUs` runs the package under QEMU as a
  Haswell, a Haswell without FMA and a Nehalem.
- The only conditional branch in the AVX2 products, sums and selections is the stack check.
- Three mutations were tried: one accumulator for a whole column, no centering in `SetWords`, and no separate rounding of `t[4]`.
  The last passed 48,000 random products of extreme limbs. `TestAVX2LargestMiddleColumn` constructs the case, and fails without that step.

## Wrong guesses

- The widening multiplication looked like the natural choice. It needs 100 products, and about 40 live values for 15 registers.
- Spills looked like the cost to remove. Reloading operands gained nothing, because a load takes the slot of the move that it replaces.

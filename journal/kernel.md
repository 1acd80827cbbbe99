# Arithmetic kernel

## Problem

For 60,000 rows, one operator does some 400 million point additions and eight million decodings. At the library's 0.24 µs and
6.8 µs, that is about 150 core-seconds, and a ten-second round on eight cores has 80. All of it is the same arithmetic on
independent points. The project is plain Go, without assembly of its own, and Go 1.26's `simd/archsimd` has neither IFMA nor a
widening 512-bit multiplication.

## Sources opened

- The method list of `simd/archsimd` and the register sets in the compiler's `AMD64Ops.go`, both of Go 1.26.8.
- `field/fe.go` of `filippo.io/edwards25519`, which is the portable kernel.
- The documentation of `RistrettoPoint::double_and_compress_batch` in curve25519-dalek, for encoding doubles without square roots.

The code names the sections of RFC 8032 and RFC 9496 that it follows, and the tests compare every operation with the library.

## Design

A field element holds eight values, one in each lane. Only that layer exists once for each kernel, so the point formulas and the proofs have one
implementation to audit.

| Representation | Multiplication, ns a lane | Origin of the figure |
|---|---|---|
| Library, one lane at a time | 14-21 | A prototype that preceded this code |
| Twelve `float64` limbs with exact products | 15-21 | The prototype |
| Ten integer limbs | 5-8 | The prototype, timing only |
| Six `float64` limbs, each product split in two by FMA | 4.2-7 | The prototype |
| Five 51-bit limbs, each column computed twice: high bits in `float64`, low bits in `int64` | 2.9-3.7, squaring 1.9-2.5 | `BenchmarkField`. Chosen. |

The chosen form needs 25 products of three instructions, where six split limbs need 36 of four. `field/avx512.go` derives its bound.
The compiler allocates 15 vector registers and spills to an unaligned stack, so a generator orders the statements to need no spill.

Above it:

- **Sums** use Pippenger's method. Eight columns share a row's scalar, so with columns in lanes all lanes use one bucket. The two
  other columns, and the proofs' single columns, have rows in lanes and gather their buckets.
- **Decoding and encoding** interleave four exponentiations, because one chain of squarings is bound by latency.
- **Key multiplication** uses signed combs that the nine keys share, with constant-time lookups.

The AVX2 kernel and Go 1.27 have [their own entry](kernel-avx2.md).

## The limit

A loop of independent instructions, on one virtual CPU of a shared AMD EPYC (Zen 5) at about 3.2 GHz, takes 0.14-0.16 ns for each
512-bit addition and 0.18-0.26 ns for each multiplication. That is two instructions a cycle, probably because the other hardware
thread of the core is busy. The machine has no performance counters to confirm it.

A squaring is 97 vector operations and takes 15-20 ns, so decoding is at that limit. A multiplication is 130 operations, or 20 ns,
and takes 23-30. The two were 72% of the profile of an operator's steps. So only fewer instructions help, and scheduling does not.
[Later measurements](kernel-ports.md) found four instructions a cycle on an idle core, where scheduling does help.

## Changes, each by itself

Both versions were linked into one program and called alternately on one thread, at least nine times each, while the machine was
under heavy other load. The figure is the median ratio of thread CPU time. Repeats differ by up to five points, so small figures
show only a direction. "Long" is a sum of 7,500 rows with 253-bit scalars, one core's part of a list. "Short" is 1,280 rows with
128-bit scalars, a segment of a share.

| Kept | Effect |
|---|---|
| Digits read from a biased scalar, windows of mixed widths, 17 multiplications for a bucket instead of 18 | Eight columns: -2% long, -4% short. One column: -8 to -14%. Two columns: none. |
| Calls through function variables, so that the dispatch inlines | -2 to -7% for sums, -4% for decoding and key multiplication |
| One constant for 19 and the scale factor | -1% for decoding |
| Two products of an addition fused with the sums that follow them | -1 to -5% for sums |
| A public sum copies the first row of each bucket | -5% long, -6% short |
| Ten-bit windows for eight columns, after that copy | -6% long |
| Keys in lanes, so that a lookup is a lane permutation, and ten additions for a comb instead of 14 | -8% for key multiplication; +4% with the portable kernel |
| Share coefficients planned once, with affine additions and runs of doublings | -14% for that step |
| Portable lookups by AND and OR of words, instead of the library's `Select` | -10% for portable key multiplication |

| Failed | Effect |
|---|---|
| Loading the next row's addend early | +36% long |
| Loading the next gathered buckets early | +3 to +7% |
| Two or four windows in each pass over the rows | +2%, +7% |
| Rows sorted by bucket and added straight to the running sum | -1 to +1% long, -9% short: no better than the copy, and it reads rows at random |
| Two columns in one gathered record | +19% long, none short |
| Bucket indexes computed 64 steps ahead | None |
| Ten-bit windows for gathered buckets | +6 to +13% |
| The multiplication reordered: by column, with paired products, or scaled last | -4 to +6%, inside the noise |
| Fixed-base digits read between the gathers | +14 to +17%, because the cache misses no longer overlap |

Only counted, not built: rounding by a large constant in place of conversions (at most 6 operations of 130, and signed columns need
them back as a correction); affine comb tables (3%); one window for each core over the whole list (23% fewer additions, but every
core would stream 72 MB for each window).

## Wrong guesses

- Long sums stream 7 MB of addends for each window, so memory bandwidth looked like the limit. Every attempt to hide or reduce that
  traffic lost: Go has no prefetch instruction, and an ordinary load blocks retirement.
- Squaring at under two operations a cycle looked like a latency problem. It was the throughput of the virtual CPU.
- Gathered buckets still cost about 1.4 times as much as columns in lanes. Four of the failures above were attempts at that.

## Whole steps

`GOEXPERIMENT=simd go test ./internal/tool/bench -run '^$' -bench Steps -benchtime 1x`, 60,000 rows, core-seconds. "Before" is commit
f365f5b. The portable columns are the median and range of five alternating runs, on eight cores of an otherwise idle virtual
machine without AVX-512. The AVX-512 columns are of three alternating runs on eight cores under heavy other load.

| Step | AVX-512 before | AVX-512 after | Portable before | Portable after |
|---|---|---|---|---|
| Precompute | 1.60 (1.46-1.63) | 1.40 (1.26-1.44) | 6.2 (5.9-7.1) | 5.9 (5.7-6.6) |
| Input list to output list | 0.99 (0.96-1.00) | 0.87 (0.76-0.94) | 6.4 (5.9-6.7) | 5.7 (5.5-6.5) |
| Prove | 1.37 (1.31-1.38) | 1.09 (1.04-1.24) | 6.0 (5.5-6.4) | 5.2 (5.1-5.5) |
| Decode one list | 0.46 (0.46-0.46) | 0.42 (0.40-0.46) | 3.0 (2.9-3.3) | 2.8 (2.6-3.4) |
| Absorb one proof | 1.33 (1.22-1.48) | 1.21 (1.11-1.21) | 6.1 (5.7-7.0) | 5.6 (5.1-6.5) |
| Finish verification | 0.91 (0.83-0.94) | 0.89 (0.84-0.95) | 5.0 (4.2-5.5) | 4.4 (3.9-5.2) |
| Share | 1.89 (1.84-2.08) | 1.95 (1.93-2.12) | 17.9 (16.9-20.7) | 16.3 (15.7-19.3) |
| Verify four shares and combine | 4.70 (4.59-4.80) | 3.80 (3.75-4.59) | 30.4 (29.4-32.1) | 28.5 (26.3-29.9) |
| One operator: eight decodings, nine proofs, the rest once | 27 | 24 | 151 | 139 |

The calculated floor for the AVX-512 total, without the first two rows, is 21, and the measured sum is 22. Two cores have 360
core-seconds in 180 s, so the portable kernel fits.

Most ranges overlap, because the host's load changes from run to run. The share shows no gain with AVX-512 here, although key
multiplication of a whole segment took 12% and 13% less in two comparisons on one thread.

## Memory

In a virtual machine, the first touch of a page that the host has reclaimed costs 3-5 ms for each MB. A decoded list of 60,000 rows
is 38 MB, so its page faults cost up to a third of its decoding. In one profile on separate machines, the stores into such lists
took 0.6 of 20.8 core-seconds. Decoded rows are now blocks that pass from list to list. The shuffler adds each input row to its
re-encryption factor in place, and touches its output buffers while it awaits its turn. The gain was not timed by itself.

Before that change, an operator's live heap reached 553 MB at 60,000 rows: 106 for the sums' addends, 190 for the shuffler and its
secrets, 73 for two decoded lists, and about 50 each for transfer buffers and the database. The collector's default headroom doubled it.

At 2,000,000 rows no list is cached, and the shuffler is the largest user. Precomputing, shuffling and proving allocated 4,439 MiB
in all and peaked at 4,414 MiB, with the 610 MiB input in memory (one run, portable kernel, 32 cores).

# The CPU time of a row on a pool

## Problem

With 6,000,000 rows on four workers, an operator spent 133 µs of CPU time on a row after the cutoff. The goal was 105 µs, and 0.8 of the time of release 0.4.0 with
all nine operators on one machine. We expected 90 µs of arithmetic, and 43 of hashing, copies, page faults and TLS that could be removed. **Both goals are missed.**

## Where the time goes

These are the workers' own CPU profiles from [36 machines](pool-full-size.md) with AVX-512: eight workers in run c, and six in run j. The coordinator adds 2 to 3 µs.

| µs a row | Run c | Run j |
|---|---|---|
| Public sums: 33 terms of 253 bits, counting those of the check rows as half | 29.7 | 31.0 |
| Reading and decoding their 33 points | 19.3 | 20.0 |
| Shares: seven to nine for each worker, where five would do | 20.2 | 24.1 |
| Prover, and the verifier's scalars | 12.5 | 12.9 |
| Projection | 9.7 | 10.1 |
| Hop | 7.8 | 8.0 |
| Combining | 3.8 | 4.2 |
| **These steps** | **103.0** | **110.3** |
| Transfers to peers, with their file reads and the link's measurements | 7.4 | 7.7 |
| Content hashes | 3.0 | 3.1 |
| Go's scheduler | 2.9 | 3.2 |
| File writes | 2.7 | 2.4 |
| LAN | 1.9 | 2.0 |
| Input list and submissions | 1.5 | 1.7 |
| Garbage collector | 1.5 | 1.6 |
| Sorting outputs | 1.2 | 1.1 |
| Other, with pads and the weighted sum, which were almost complete at the cutoff | 1.7 | 1.7 |
| **Total** | **126.8** | **134.8** |

So the overhead is half of what we expected, and has no large part. The 90 µs were measured with five shares and a square root of 0.5 µs. On a busy host a root takes
0.6 to 0.7. So these steps alone took as long as the goal allows, or longer.

## Method

A host's speed changes by 20% within seconds, which hid each of these changes in alternating runs. So both builds ran **at the same time on one core**, on each of four
cores of a Zen 5, and a figure is the median ratio of their CPU times in 4 to 16 pairs. Two such medians differ by about two points. This shows neither contention among cores
nor waiting.

## Changes that were kept

| Change | Its own gain, with the best and the worst pair | In a row of run c |
|---|---|---|
| Key shares with three combs of five teeth (c219312f) | 12% of `MultiplyByKeys` (14 to 9). AVX2 12% (15 to 9), portable none. | 2.2 µs |
| An addend is negated, and `z` doubled, inside the addition's sums (9c2cf976) | Public sums 2% (6 to 0), secret sums 3%, key shares 3%, pads 4%. AVX2: 5, 5, 3 and 8%. | 1.3 µs |
| Signs and comparisons with vector instructions (ba4fceeb) | Decoding 2% (5 to -4), encoding a double 7% (16 to -8) | 0.7 µs |
| The TLS records of a write in one system call, in place of `TCP_CORK` (021a9dff) | 10% of a download on loopback (19 to 4) | 0.5 µs |
| The machine's counters without `fmt.Sscanf` (59d85c9b) | A sample takes 116 µs in place of 509, in one run each | 0.2 µs |
| The constant-time sum has a window in each lane, so a lookup is one permutation (267b7291) | 39% of `BenchmarkInputSum` (44 to 35). AVX2 33%. | 6 µs before the cutoff, a twelfth of a worker's intake |

The last column applies each ratio to its part of the profile, and was not measured on the pool. Together that is 5 µs after the cutoff.

Nine keys do not fill eight lanes, and a table of 16 entries for two rows does not fit one permutation. That is why five teeth had been counted as a small gain. Eight keys now
share a row's pack. The ninth looks up eight offsets at once, and transposes them.

The counters cost little on real machines. But with `petrel demo --workers 4` on four cores, 45 processes sampled them for a minute, which was a ninth of all CPU time.

**What they cost.** The portable lookup must now hide which half of its table it reads, which gives back 12% of the constant-time sum. Additions with a public sign no longer choose their operands
by address: `BenchmarkMatrix/Combine` is 2% faster on Zen 5, but 8% slower on Zen 3, and 3% slower with the portable kernel.

| `petrel bench`, CPU time after to before | Zen 5, AVX-512, four pairs | Zen 5, AVX2 | Zen 3, AVX2, three alternating runs on an idle machine |
|---|---|---|---|
| `shuffle` | 0.96 to 0.99 | 0.98 to 0.99 | 0.97 to 1.00 |
| `verify_shuffle` | 0.93 to 0.97 | 0.97 to 1.00 | 0.92 to 0.98 |
| `share` | 0.87 to 0.93 | 0.83 to 0.87 | 0.86 to 0.93 |
| `verify_share` | 0.86 to 1.00 | 0.98 to 1.10 | 0.96 to 1.03 |
| `combine` | 0.85 to 1.06 | 1.00 to 1.03 | 0.93 to 1.01 |

## Public sums with affine additions

[The last table](#attempts-that-failed) had dismissed batched affine additions, because an inversion took 30 additions. But public points may be inverted in variable time: the eight lanes fold into one
value, and division steps invert that in 1 µs, against 4.5 for the exponentiation and 2.2 for `math/big`. A batch of 2,048 additions then fits the L2 cache.

An addition takes 5.75 multiplications in place of 7, and a point or a bucket 80 bytes in place of 120 or 192. So three windows of 12 bits share a pass, in place of two of 11 bits. Signed residues
need 252 bits, which makes 21 windows in place of 23. The formula fails for equal and opposite points, so every bucket starts from a random point, with signs that cancel. A batch needs distinct buckets, so equal scalars,
which a prover can choose, would take 50 µs a term. The planner notices that, and the sum then starts again with the complete formulas, as it does after a zero denominator.

Both versions ran in turn in one process, on three cores of a busy Zen 5. A figure is the median ratio of CPU times, with the best and the worst pair.

| Rows, columns, bits | Before, ns a term | AVX-512 | AVX2 |
|---|---|---|---|
| 262,144, 2, 253 | 901 | 0.86 (0.77 to 0.95) | 0.92 (0.69 to 1.29) |
| 131,072, 10, 253 | 829 | 0.85 (0.74 to 0.90) | 0.88 (0.84 to 0.88) |
| 60,000, 2, 253 | 857 | 0.87 (0.73 to 1.03) | 0.89 (0.77 to 1.03) |
| 166,000, 10, 128, without the inversion that a check row also saves | 502 | 0.94 (0.80 to 0.95) | 0.97 (0.95 to 1.15) |
| 7,500, 1, 253 | 1,215 | 1.04 (0.70 to 1.40) | 1.01 (0.73 to 1.38) |

That is about 3.5 µs of a row. We had expected 15, from the count of multiplications. But they are only half of the 35 ns of an addition: transpositions take 7, planning 4.5 and reading the points 3.
The three buffers take 57 MB in place of 36. With 16 threads on three cores the first ratio was 0.89 to 0.92, because a thread now needs 875 kB of cache.

| Variant, at 65,536 rows and 2 columns | Ratio to the old sum |
|---|---|
| First version: `math/big`, separate subtractions, and records split over two arrays | 0.96; 1.1 without reading the points ahead |
| Fused subtractions, records of 80 bytes, division steps, and digits extracted while their scalars are cached | 0.88 |
| Two chains of products (kept) | 0.865 |
| Batches of 1,024; also two windows in a pass | 0.91; 0.96, each against 0.88 |
| Reading the buckets ahead | No gain |
| Gathering a bucket again, in place of keeping it until the inversion | 0.91 to 0.92 |
| No final sum of the buckets, which bounds the gain of keeping them between segments: 12, 13, 14 and 15 bits | 0.81, 0.81, 0.79, 0.81 |

Later changes, each by itself:

| Change | Gain |
|---|---|
| A batch's conflicts are found 64 at a time, before any digit moves | Planning fell from 10.5% to 6.2% of the sum's profile. The ratio above did not move beyond its noise. |
| Buckets are updated in place, with two carry steps fewer for AVX2 | 0.88 (0.77 to 0.95) with AVX2, from 0.92 |
| The plans' memory is reserved before the cutoff | Its page faults were 0.6 µs a row in a profile of 100,000 rows on two workers. |
| A long sum has two segments in progress, because a pass over two columns is only 14 tasks | A lone sum keeps 99% of three cores busy, in place of 91 to 94%, in four alternating runs. By count, eight cores were 87% busy. |
| The prover's diagonals use the nodes 0 and ∞ in place of ±16 | 60 of 272 point operations for each entry, or 0.4 µs by count. `BenchmarkCascade` proved in 0.94, 0.96 and 1.03 of the time. |

`BenchmarkSums` on eight cores of an idle machine with AVX2 gave these milliseconds, in three alternating runs. Short sums use no more CPU time than before, but have one more barrier and
fewer tasks. That of 7,500 rows took 7.1 to 7.3 ms until it was split into seven groups of windows in place of three.

| Rows, columns | Before | After |
|---|---|---|
| 262,144, 10 | 1,000 to 1,046 | 679 to 705 |
| 1,048,576, 2 | 765 to 864 | 559 to 618 |
| 60,000, 10; 60,000, 2 | 236 to 241; 51 to 53 | 201 to 215; 46 to 49 |
| 7,500, 1; 2,000, 2 | 4.7 to 4.9; 3.7 to 3.8 | 5.6 to 6.0; 4.2 to 5.4 |

With these changes, `BenchmarkCascade` verified 60,000 rows in 0.92 to 0.93 of the time, in three pairs that shared a core each.

Rows sorted by bucket would need 16 windows and no scatter. But a random read of a cache line takes 11 to 21 ns here from 8 MB on, with or without huge pages, and 2 to 4 ns up to 4 MB.

## Verifying submissions

`BenchmarkVerifySubmissions` takes about 400 µs for a pass and 13.5 for each submission, of which the 14 square roots are 6. Both equations of a proof now share one sum, with a weight each, and
the two generators are terms of it. In three pairs, passes of 4, 16 and 48 took 0.75, 0.82 and 0.90 of the time. From 128 on the gain is inside the noise, so a burst gains nothing.

## Attempts that failed

None was committed.

| Attempt | Result |
|---|---|
| Profile-guided optimization, with a profile of run j | Decoding, sums and pads 2 to 8% slower, key shares 4% faster |
| Gathering and scattering a sum's buckets between the products of another addition | 4% on one core. It needs two windows in a task, which under half have with eight threads: then 1%, and 2.5% with twice the buffer. A first version gained nothing, because a vector load of eight fresh indices stalls. |
| Digits and bucket conflicts in 16-bit fields of one word | 2% in one comparison, and -2% in another |
| Segments of 28,000 rows for check rows, in place of 7,200 | 3% of that sum, or 0.2 µs, for 75 MB |
| Eight columns in the lanes, with rows sorted by bucket | 53 ns an addition with 9,000 rows and 63 with 36,000, against 45. Reading 960 bytes at random costs more than the addition. |
| Huge pages for a sum's points, for its buckets, for both | 1%, 2%, 6% of the inner loop. Go's heap offers no lasting way to ask for them. |
| Two, three or eight interleaved square roots | 3%, 0% and 0% slower than four |
| An AVX2 multiplication without spills, which stores limbs early and reloads one operand | 3 to 5% slower, and a squaring 7 to 13%. Not timed on Zen 3, where a model of its scheduler predicted worse. |
| Affine additions for the prover's secret sums, with plans padded to a fixed shape and a blinded inversion | Two columns 0.87 at 37,500 rows and 0.90 at 20,000; one column 1.02 and 1.08. That is 0.5 µs, for a new argument about timing. |
| Affine additions with eight columns in the lanes, which need no transposition | 0.86 to 0.95 of the old sum for ten columns, against 0.85. Their buckets of 640 bytes need 29 additions a term in place of 23. |
| Vector transpositions for encodings and compact points | Decoding and a hop 1.00, storing 1.3 |
| Loading compact points in runs that are read ahead | 16 ns in place of 19, or 0.2 µs a row |
| Doubling or adding two or four packs in turn | Doublings 2 to 5% faster, additions unchanged: one pack is not bound by latency. |
| A Bos-Coster chain for the projection | 363 additions, against 237 and 128 doublings |
| A peer's clock in a header, so that the response is one frame | No change from 85 µs a reading on one core, or 230 across cores |

Only counted:

| Idea | Gain | Why not |
|---|---|---|
| No TLS on bytes that are hashed anyway | 1.4 µs | The hash is checked at the end of a file, and names its sender. Anybody on the path could then get an honest operator blamed, and read the plain shares. |
| Lists and shares of large rounds in memory | 2 µs | 2 GB more for each worker, and a copy to disk for the list that turns out to be the last |
| Batched affine additions for sums or shares | 10 to 15% of those | An inversion takes as long as 30 additions, so a batch that amortizes it overflows the L2 cache. |
| Gathering nine columns of the input list in one pass | 0.7 µs | Not built. It is off the critical path of eight operators. |
| One sum over the generators for all eight proofs | 0.85 µs | An invalid proof would be found only after the last one. |
| Combs with six teeth | 4% of the shares | A lookup in 32 entries would cost AVX2 12%. |
| Affine additions for the projection | None | A batch needs 1,024 rows, whose tables take 2.6 MB. |
| A connection of its own for clock readings | 1 µs | Not built |
| One sum for the two lists beside an operator's own shuffle | 1.5 µs | Its weights would depend on the permutation. |

## What stands in the way

**The multiplier.** We timed the compiled AVX-512 multiplication from C, with parts changed. It takes 19 ns. Its 165 instructions without any dependency take 16, and 130 independent
additions take 13. Removing its 16 register moves gains nothing, and 21 more additions cost 4%. So no order of instructions can gain more than 15%. A large gain needs IFMA, which Go lacks.

**The sums' transpositions.** An addition to a bucket takes 33 ns a lane even from the cache, of which the arithmetic is 22. A permutation across 128-bit lanes issues twice a cycle,
and a 512-bit store once. Reading the points from memory adds a tenth, which only a prefetch instruction could hide.

**Counts of operations.** On an idle core a product takes 1.67 ns a lane, a square 1.12, a doubling 12 and an addition 14.5. That is 26% and 8% more than their products alone.
A row needs about 50 square roots, 800 additions to buckets, 365 operations for the projection and 100 for each share. No remaining idea in the tables above is worth more than 1.5 µs, except keeping files in memory.

**Spare shares.** Each costs 2.4 µs a row. Large rounds now prepare up to nine while the cascade idles, which shortens the round and raises this figure. A later profile of four workers, before the first two changes above,
had 28 µs of shares.

## All nine operators on one machine

`petrel demo --submissions 60000` on an idle 32-core Zen 3 with AVX2, alternately. Times are seconds from cutoff to publication.

| Build | Runs | 0.4.0 | Ratio of medians |
|---|---|---|---|
| ba4fceeb | 8.45, 7.75, 8.45 | 9.20, 7.93, 8.42 | 1.00 |
| 1d0a8fc6, with the first six changes | 8.71, 8.74, 8.55, 8.48 | 8.71, 8.50, 8.09, 8.31 | 1.03 |
| bec391dd, with affine additions | 7.69, 8.09, 8.15 | 9.00, 8.06, 8.64 | 0.94, inside the range of 0.4.0 |

With nine operators and 30,000 rows on three cores of a busy Zen 5, an operator reported 156, 179 and 164 µs a row after the cutoff (247a3865), against 175, 178 and 160 for 0.4.0, alternately.
That is a tie within the noise, and the long round inflates both with timers.

The cores are 97% busy, and 90% of that is in the arithmetic loops: 236 to 242 core-seconds, against 14 for all other user time and 14 in the kernel. So only less arithmetic can give 0.8.
The steps of `petrel bench` are faster by the ratios above, but the round is not. Other changes lie between the two builds, such as that no operator is exempt from shares any more, and we did not isolate the cause.

A field operation takes four times as long there as with AVX-512 on Zen 5, at about two vector operations a cycle for each core. With `GOMAXPROCS=8`, the kernel's time was 11 to 30 core-seconds
in place of 15 to 41, but the host was busy in that comparison, and the rounds took 9 to 18 s either way.

## Wrong guesses

- Page faults looked like the largest overhead. Clearing and copying memory are 4.7 µs with their faults, because most is reserved before the cutoff.
- Nine operators on four cores looked like a small model of the pool. Their round is 100 times as long for each row, so timers, clock readings and the scheduler were over half of that profile.
- `runtime.asyncPreempt` has 5% of the workers' profiles. We take it for a sample that was delivered together with the preemption signal, and count it for its caller.
- The times of four kernels were proportional to their instruction counts, moves included. Deleting the moves showed that to be a coincidence.

# Shuffling, proving and verifying on several machines

In release 0.4.0 one process held a whole list, so more machines could not shorten a round. The shuffle, its proof and its verification now
run on ranges: intervals of the entries of the proof's eight vectors. The proofs keep their bytes, and the list is still permuted uniformly as
a whole. [The specification](../docs/spec-shuffle.md#several-machines) has the resulting rules.

## Who runs the protocol

| Option | Result |
|---|---|
| A coordinator collects partial sums, adds the blinds and runs Fiat-Shamir | Not built. It needs two implementations of each step, one for each role, and one more machine knows the permutation. |
| Every range runs the same function, with blinds from a shared seed | Not built. The commitments that precede the chain would need that seed, and so an exchange in work that is optional and cancellable. |
| **Every range runs the same function, with its own blinds** | Each point and scalar of a proof is linear in the vectors, blinds and masks. So a range is the old prover on its own entries, and each message is one sum. |

Only the single value product argument is not linear. One exchange carries each range's product and its first `d`, `δ` and `g`. `cδ` is
committed early without its last entry, which one scalar multiplication adds later. So no nonce is agreed in advance, and a range whose `Prove`
never started keeps its unused nonces while the others draw new ones. `τ_8` is summed in input order by Horner's rule, since only the
owner of an input row has its pad. A proof takes six exchanges of at most 2,272 bytes, beside column B and two hashes.

## The permutation

All ranges need one permutation, and each derives it whole from a seed. That is the only work that does not shrink with more ranges.

| 6,000,000 rows, four cores, mean of five | Time |
|---|---|
| 0.4.0: one Fisher-Yates shuffle on one core | 500 ms |
| Rao-Sandelius buckets and the routes, for 1, 4 and 16 ranges | 77, 95 and 73 ms |

The old shuffle made one dependent access to a fresh 24 MB array for each row. Now each row joins one of up to 256 uniform buckets, and each bucket
is shuffled within the cache. That is exactly uniform too. The key stream is AES-256 in counter mode. A permutation in which a range touches only
its own rows needs exact hypergeometric samples of the counts between ranges, and could save at most 0.1 s of 45, so it was not built.

## The exchange

- A sender packs its rows in output order. With one range, the packed column is the output, so nothing is padded, copied or decoded again.
- The first interface shuffled one column for each call. Then no core computes while a column crosses the LAN: by calculation 38 MB or 0.15 s
  for each column, on four workers with 6,000,000 rows. `ShuffleColumns` overlaps a column's exchange, write and hashes with the next one's arithmetic.
  It also removed the errors for a wrong order of columns. The overlap was not measured on a real network.
- A send buffer cannot simply be reused: an exchange returns when the messages are taken, not when they are unpacked.
  In one process, a range that then wiped its buffer would make another serve identities in exactly the rows that came from it. An empty
  second exchange after unpacking fixes that, and also means that no range serves a column before all hold theirs. A buffer whose exchange failed is dropped unwiped.
- Decoded points must not leave a process, so several ranges decode both output columns again. `Precompute` does column A after the shuffle.

## The verifier

- The ranges compare whether they trust a stage and whether they hold the hint, and take the cautious choice. Relying on the caller would turn
  any difference into a job that never ends.
- A stage completes up to two lists, which are checked concurrently. Waiting for both, as before, deadlocks when each list has an invalid point in
  another range: each range waits for the other's partial sum. Returning whichever error comes first makes the reported cause depend on timing. So
  an error cancels only the checks of later lists.
- A sum's blocks span the gaps between a range's eight intervals, because Pippenger's method is slower for eight short sums than for one long one.
- A cache of decoded points is clipped to the range's rows. Whole blocks would have read 16 boundaries of each column from other machines.
- Generators stay a prefix from `H_0`, although a range needs only its own. A smaller round than expected shifts every range down, and a
  sparse cache would then miss after the cutoff. The prefix costs at most 8 bytes for each row of the whole list.

## Measurements

`BenchmarkRanges` runs all ranges in one process on four cores, so the times include no network stack. The machine was shared and heavily loaded:
equal runs differed by up to 50%. Each cell is the CPU time of all ranges in µs a row, as the least and the greatest of four runs.

| Step | 60,000 rows: 1 range | 4 | 16 | 1,500,000 rows: 1 range | 4 | 16 |
|---|---|---|---|---|---|---|
| Permutation and routes | 0.05-0.08 | 0.15-0.18 | 0.54-0.90 | 0.03-0.08 | 0.13-0.15 | 0.45-0.50 |
| Pads | 10.0-13.8 | 10.6-13.2 | 18.6-22.1 | 9.7-12.2 | 10.1-12.7 | 10.8-12.8 |
| Ten columns | 8.2-10.4 | 8.0-10.8 | 9.9-11.5 | 8.2-9.6 | 8.1-9.5 | 8.9-9.3 |
| Precomputed part of the proof | 1.7-2.3 | 2.2-2.9 | 2.6-3.0 | 1.6-2.0 | 1.8-2.4 | 2.2-2.4 |
| Projections and proof | 19.6-24.4 | 21.1-27.0 | 27.6-30.6 | 16.9-21.7 | 19.6-23.2 | 21.4-24.2 |
| Verifying the first stage, with decoding | 16.1-21.7 | 17.8-22.4 | 23.0-26.6 | 17.1-19.2 | 19.4-20.6 | 18.3-20.0 |

| Bytes a row between ranges | 60,000 rows: 4 ranges | 16 | 1,500,000 rows: 4 ranges | 16 |
|---|---|---|---|---|
| Ten columns and the hashes of column A | 331 | 602 | 252 | 358 |
| Proof, with column B and one hash | 54 | 99 | 27 | 43 |
| Verification | 0.1 | 2.3 | 0.005 | 0.09 |

The pads of 16 ranges at 60,000 rows are slow because 3,750 rows select the small table of bases. A pool never makes such ranges, so that stays.

With one range, three alternating runs showed no difference from 0.4.0 beyond that noise:

| CPU time | 0.4.0 | Now |
|---|---|---|
| `BenchmarkCascade`, 60,000 rows, ten columns, µs a row | 7.8, 10.6, 7.6 | 7.4, 8.5, 8.0 |
| Its proof | 18.1, 24.6, 19.8 | 19.0, 19.8, 18.1 |
| Its verification of nine stages | 33.9, 39.7, 31.6 | 31.9, 35.7, 33.3 |
| `petrel bench`, 60,000 rows, `shuffle`, s | 2.70, 2.74, 2.63 | 1.91, 2.70, 2.91 |
| Its `verify_shuffle` | 2.04, 2.02, 1.80 | 1.80, 1.89, 2.03 |
| 600,000 rows, `shuffle` | 28.9, 30.1, 21.0 | 26.4, 19.7, 27.7 |
| Its `verify_shuffle` | 20.7, 20.8, 14.9 | 20.3, 14.9, 20.5 |

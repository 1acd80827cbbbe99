# Shuffle proof

This entry is about format 1. The proof of format 2 is in [projected-shuffle.md](projected-shuffle.md).

## Problem

Each operator proves one shuffle and verifies eight, and the nine lists are produced one after another. So three costs matter: the
time from an input list to the output list, the total CPU time of verification, and the work that remains after the last proof.

## Sources opened

- Haenni, Locher, Koenig and Dubuis, "Pseudo-Code Algorithms for Verifiable Re-Encryption Mix-Nets": only the abstract and the
  start of the introduction were available.
- `src/prover.jl` of `PeaceFounder/ShuffleProofs.jl`, which follows that paper's pseudo-code. Our prover and our five equations
  were written first and then compared with it term by term. They agree, signs included. That version takes the first row
  generator as the base of the commitment chain, and we use a separate one.

Terelius and Wikström's paper was not opened.

## Alternatives

None of these was built.

| Option | Why not |
|---|---|
| Bayer-Groth | Smaller proofs, but lists are two thirds of the bytes anyway, and the project's operation counts put it at 18 core-seconds against 14. |
| One re-encryption response for each column | Unsound with one randomizer. The tests have a cheating prover for each column. |
| Proving the permutation commitment before cutoff | Needs a further proof to shrink it to the real size. The prover's remaining time is mostly the sum over the output list, which cannot move. |
| Doubling each output point, to encode without square roots | Doubles the plaintexts too, so each sender would need nine more variable-base multiplications. |
| Defining the row generators as doubles, to encode the commitment the same way | The whole commitment takes 0.06 core-seconds. |

## Measurements

60,000 rows, AVX-512 kernel, a shared 8-core AMD EPYC under other load. Each figure is the range of three runs, and the two sides of
a comparison ran alternately. CPU time is more reliable than wall time here.

| Step | Wall (s) | CPU (s) |
|---|---|---|
| Pool and generators, before cutoff | 0.23-0.24 | 1.70-1.76 |
| Permutation and its commitment | 0.02-0.04 | 0.07-0.10 |
| Input bytes to output bytes | 0.15-0.16 | 1.15-1.22 |
| Proof | 0.21-0.24 | 1.52-1.64 |
| Verification of one stage alone | 0.41-0.49 | 3.07-3.23 |

| Change, by itself | What was timed | Without: wall / CPU | With: wall / CPU |
|---|---|---|---|
| Precomputed re-encryption factors | Input to output | 0.29 / 2.24-2.27 | 0.15-0.16 / 1.15-1.22 |
| Merged terms: each list decoded and summed once, the generators once for all proofs | Verifying nine stages | 3.87-4.19 / 27.2-29.3 | 2.63-2.85 / 18.0-19.5 |
| Lists decoded while their proofs are awaited | Work after the last proof | 0.53-0.54 / 3.72-3.84 | 0.40-0.42 / 2.65-3.00 |
| Equal spans for each core (under heavier load) | Proof | 0.63-0.65 / 1.64-1.75 | 0.46-0.50 / 1.72-1.87 |
| The same | Verifying one stage | 1.02-1.17 / 3.27-3.43 | 0.84-0.90 / 3.23-3.56 |

The work that can precede cutoff, in core-seconds, three runs under heavy load: re-encryption factors and blinds 1.72-2.01, generators
0.11-0.15, and fixed-base tables 0.01. Keeping each input decoded from intake would save one more decoding, 0.43-0.53, and was not
built: it would hold 640 bytes for each pending submission.

Proving the permutation commitment before cutoff was not built either, so only its upper bound was measured. It would move the check of
S5, which takes 0.27-0.33 core-seconds for each proof, or about 2.4 for eight, and at least three fifths of each proof's bytes.
The proof that shrinks the commitment to the real size would take back an unknown part of that.

Not measured separately: the commitment chain from fixed-base multiplications in place of the published recursion, which is serial
and variable-base; and 128-bit scalars for the first list and for the permutation commitment.

## Wrong guesses

- The first version handed chunks to workers dynamically, with one accumulator for each worker. An accumulator buffers rows and works
  at the end, so taking a chunk is nearly free. The first workers took too many, and a proof with 1.75 core-seconds of work needed
  0.43 s on eight mostly idle cores. Fixed, equal spans cured it.
- The sum over a whole chain does not say who cheated. The first plan was to verify every stage again by itself. Every prefix of the
  chain already holds its partial sum, so bisection needs one pass over one list for each step, at most four for nine stages.

## What is left

In the profile of one shuffle and its verification (8.1 core-seconds), the bucket method takes 3.5, inverse square roots 2.1 and
fixed-base multiplication 1.7. Everything else, hashing and scalar arithmetic included, is about a tenth. Further gains must come
from the kernel: see `kernel.md`.

## Checking the tests

`internal/crypto/prooftest` has plain provers, and a plain shuffle verifier that lists the equations that a proof breaks. The tests
assert that each cheating shuffler breaks exactly the intended equations and does change the plaintexts. Scaling two rows by 2 and
1/2 breaks only S1. Mixing two rows with row sums of one breaks only S2, or only S5 if the chain's last point is forged. Scaling
under an honest commitment breaks only S3.

Eighteen mutations were applied one at a time, and each made a test fail: removing S1, S2, the joint check of S1 and S3, column 0 or 7
of S4, S5, D1, D2, and E1 or E2 in the batched and in the plain check; constant weights across stages, between S1 and S3, across the
rows of S5 and across submissions; share weights that ignore the elements; and a pool that hands out its secrets twice.

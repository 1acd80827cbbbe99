# One square root for each shuffled point

## Problem

A hop decodes a point, adds a pad and encodes the sum. Decoding and encoding each take one exponentiation of 251 squarings, so a row's ten points took 20 of
an operator's 59 square roots. Nine hops run one after another, so this work is on the critical path nine times.

## Options

| Option | Result |
|---|---|
| Double the list at every hop, since a double encodes without a root | Rejected [earlier](projected-shuffle.md): it changes the format, and decryption would need a full multiplication for each point |
| Send each root beside its point | Only counted. 32 bytes take 256 ns at 1 Gbit/s, and a root takes 60 to 80 ns on eight cores. |
| Add on the Jacobi quartic, whose coordinate `s` is the encoding | Only derived. Its addition law divides by zero for some equal or opposite operands, and a pad would need a second storage format. |
| Add on the Jacobi intersection | Chosen (f10c9ef) |

## Design

The only irrational step of an encoding is the root of `1 - y²`. That root is a rational function of an encoding, and also of half the point. The shuffler
has the input's encoding, and it draws its own pads, so it now draws and stores half of each. The root, `y` and the root divided by `x` are, up to a constant,
the elliptic functions `sn`, `cn` and `dn`. Their addition theorems give the root for the sum in 17 multiplications. `group/reencode.go` has the formulas.

Their parameter is not a square in the field, so no denominator can be zero. An input that is the identity needs one constant-time selection.
One batched inversion serves both the encoding and the stored affine point. The output bytes are the same as before, and a uniform half is a uniform pad.
`TestAddDoubledAndEncode` compares with the library, on identities, on equal and opposite operands, and on all four representatives of a pad.

## Result

`BenchmarkCascade` at 60,000 rows on eight cores, as the median of three alternating runs: a hop took 14.7 µs of CPU time a row before this commit, and 10.4
after it. With the changes of [kernel-ports](kernel-ports.md) it takes 9.5, of which decoding is about 6.

The shuffler now decodes its input from the bytes, never from a list's cache. So a first shuffler that has also preloaded the input list decodes it twice.

The same method could save the root with which a combiner encodes a plaintext. That is one root a row, and it was not built.

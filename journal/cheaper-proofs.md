# Protocols that would make a row cheaper

## Problem

Before operators became pools, we asked whether another protocol could halve a round's CPU time or bytes. Three designs were worked out, and **none was built**. Their security arguments
are sketches that nobody has reviewed, and their round times are estimates. None needs new wallets.

| For each row and operator | Today | Chained proof and escrow | Also precomputed decryption |
|---|---|---|---|
| Before the cutoff, beside admission: µs; extra bytes | 37; 0 | About 41; 0 | About 85; 3,300 |
| After it: arithmetic, µs | 90 | 66 | 47 |
| After it: received bytes, with overhead | 1,750 | 1,260 | 770 |
| Transcript, bytes; the outputs are stored once in the last two | 2,170 | 1,330 | 1,620 |
| Public verifier, µs | 150 | About 125 | About 140 |
| 2,000,000 rows on nine machines, s | 53 | About 41 | About 31 |

The hop, the last list, the shares and the plaintexts take 1,024 of a row's 1,600 bytes. So even free proofs would divide the bytes by only 1.56.

## A chained proof

Today each shuffler publishes a projection of its list, and everybody sums over it. In a chained proof the challenge travels backwards through the shufflers, and only the two end lists are summed.
Here `K` is the generator and the nine public keys, and `s_i` is the pad of output row `i`.

1. Shuffler `k` draws a mask `a`, and computes `T_k = Σ a_i·L_k[i] + t·K` while it sends its list. It signs commitments to `a` and to its permutation `π`, and a salted hash of `T_k`.
2. The weights `z_m` of the last list have 128 bits, and are hashed from both end lists and all those messages.
3. From the last shuffler to the first, each turns `z_k` into `z_(k-1)[π(i)] = z_k[i] + a_i`. Only `z_0` goes to everybody.
4. Each publishes `T_k`, `τ_k = t + Σ (z_k[i] + a_i)·s_i`, a commitment to `z_(k-1)`, and two product arguments that step 3 used the committed values. They take 8.2 bytes a row.
5. A verifier checks those, and `Σ z_0·L_0 = Σ z_m·L_m + Σ (T_k - τ_k·K)` in ten columns. An operator needs one column for the left side, if it projects each row with secret weights at intake.

All permutations, masks and `T_k` precede `z_m`, so a wrong row leaves a nonzero linear condition on it, which holds with probability 2^-128 even if all shufflers collude. An honest shuffler's `z_(k-1)` is
uniform, and so is a fresh challenge for the stages before it. That also rejects a tag which colluders remove from the right row later. Two answers under one mask reveal the permutation.
If step 5 fails, each shuffler checks the running sum against its own list, in 9 µs a row, and neighbours that disagree publish the list between them.

These are medians of three alternating runs of 60,000 rows, at release 0.4.0 on two shared Zen 5 cores. Runs differed by a quarter.

| Step | Today, µs | Bytes | Chained, µs | Bytes |
|---|---|---|---|---|
| Hop | 8.1 | 320 | 8.1 | 320 |
| Own proof | 18.6 | | 19.9 | 32 |
| Last list | 13.1 | 320 | 9.8 | 320 |
| First list | 2.6 | 32 | 0.9 | 32 |
| The others' projections and proofs | 20.7 | 544 | 0.5 | 64 |
| Five shares | 12.7 | | 12.7 | |
| Combining | 3.3 | 128 | 3.3 | 128 |
| Check rows | 10.9 | 256 | 10.9 | 256 |
| **Total** | **90** | **1,600** | **66** | **1,152** |

[The prototype](prototypes/chainproof) accepts honest chains and rejects six kinds of cheating. It has no padding, signatures or blame. It last ran with the commit that added it, and CI does not build it:

```sh
GOEXPERIMENT=simd go test -tags prototype ./journal/prototypes/chainproof -bench . -benchtime 1x
```

**Why not.** Each operator is required to publish a proof of its own shuffle, and this replaces those by one equation. Step 3 is serial: 5.6 s for 2,000,000 rows, and 0.25 to 0.5 s for 60,000. A failure
still ends the attempt. It needs about 3,000 lines, a transcript format and a second verifier. We know no other change that would bring a row near [105 µs](pool-cpu.md).

## Seed escrow

A shuffler that crashes before its proof restarts the cascade. It could instead derive its secrets from seeds, and deal 7-of-9 shares of them before it sends its list. If its proof is overdue, the
others send their shares to its successor, which proves the stage in 11 µs a row.

Each operator may release two shares a round, and records that first. Opening an honest stage takes three honest shares beside the four of the colluders, so five honest operators' ten shares open at most three stages.
A chain of `m` stages with `s` escrowed ones therefore passes the gate only if `m - min(3, s) ≥ 5`. An exhaustive search gave the honest stages that colluders can open:

| Shares that an operator may release | Threshold 5 | 6 | 7 |
|---|---|---|---|
| 1 | All | 2 | 1 |
| 2 | All | All | 3 |
| 3 | All | All | |

Three crashes leave six operators, so they cannot be covered.

| 2,000,000 rows | Without | With escrow |
|---|---|---|
| One crash between shuffle and proof | About 76 s | About 58 s |
| Four in turn | 146 s | About 120 s |

**Why not.** A permutation would leave its operator, for 18% of the worst round and about 800 lines. The loss of a region is three crashes.

## Precomputed decryption

At intake, a quorum could switch each input to the hashed point `R` of a slot, with `B'_j = B_j - x_j·(A - R)`. Column `A` and its shares then cross a fixed chain before the cutoff, and only
transfer keys move after the gate. With the chained proof, the measured primitives give 47 µs and 704 bytes.

**Why not.** Two inputs in one slot let one sender decrypt the other, so each slot needs a certificate of seven operators during intake. An operator stores 2.9 kB for each slot, and the transcript grows by 288 bytes a row. Any
shuffler's failure voids the precomputation, so the worst round gains nothing.

## Smaller ideas

| Idea | Result |
|---|---|
| Wikström's offline commitments, on the projections | Saves the prover 10 µs, and costs each verifier 8 µs and 96 bytes |
| Removing shares during the hops | Four colluders and one honest share decrypt before the gate. With additive keys they cannot, but all nine pay 22 µs. |
| Combining shares along a chain | The same four transfers, and none of them before the gate |
| One key, with public factors `d_j` for the columns (new wallets) | `B_j - d_j·B_1` survives re-encryption, and links rows. |
| Sending a square root beside each point | Its 32 bytes occupy the link for as long as 2 core-µs, and save 0.5. |
| Shorter challenges | The weights already have 128 bits, or are merged with full scalars. |
| The outputs in place of the plaintext points | Saves at most 32 bytes on the wire, but 252 in the transcript |
| The binary curve GLS254 (new wallets) | A multiplication took 2.9 ns against 2.3, which nearly cancels the 25 µs of square roots. |
| The curve jq255e (new wallets) | Not measured. It still needs a root, and its endomorphism saves about 1 µs of the shares. |
| IFMA instructions | Untuned C multiplied 1.5 times and squared 1.35 times as fast. Go 1.27.3 cannot emit them. |

A limited search of abstracts and project pages found no faster publicly verifiable shuffle. MAYA (CCS 2026) reports 194 µs to prove and 45 to verify a ciphertext of two points, with a
proof of 6.8 kB for 1,000,000. Petrel proves ten points in 19 µs, and verifies an inner stage in about 3. cMix precomputes as above, but needs a key between each sender and each node.

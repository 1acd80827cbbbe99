# Following the bottleneck of the projected cascade

Times are seconds from cutoff to publication on the reference cluster, one figure for each round. Rounds of one build vary by about
0.5 s, and sets of machines by as much. `docs/performance.md` at f20d607 has the final figures of release 0.2.0, and `performance-0.1.md` the work on the serial cascade.

## Steps at 60,000 rows

Each row includes the kept changes above it.

| Change | Rounds | Verdict |
|---|---|---|
| 0.1.0 | 9.6 to 11.0, at 28 to 33 core-seconds | |
| Pipelined columns, projections, Bayer-Groth, slices and the fast decision | 3.95 to 4.2, at 16 core-seconds; the very first run took 4.9 to 5.7 | Kept |
| A ring ordered by round trips, and a warm-up (`bulk-transfer.md`) | 3.75, 3.67, 3.36, 3.18 | Kept |
| Columns `A` spread late | 4.33, 3.29, 3.68, 3.75 | Dropped |
| Two priorities for mixing threads | 3.42, 3.28, 3.59, 3.49 | Within the noise |
| `GOGC=200` | 3.24 to 3.39, with 2.2 GiB in place of 1 | Dropped |
| A spare sharer for each slice | 3.53, 3.59, 3.64 | No gain without faults |
| Faster sums (`projected-shuffle.md`) | 3.00, 2.98, 2.71, 2.99; on other machines 3.48, 3.33, 3.17, 3.32, 3.06; 12.5 core-seconds | Kept |
| Pieces on whichever connection is free | 2.87 to 3.82 | A tie; kept |
| Nothing else on the link until `L_m` has arrived (47d19a3) | 3.43 to 4.75 | Reverted in 1330316 |

The five parts of the second row replaced one scheduler together, so they were not timed apart on the cluster. The timelines separate their
effects. Medians over the operators, in one round of each release on the same machines:

| Event | 0.1.0 | 0.2.0 |
|---|---|---|
| Input set built | 0.20 | 0.21 |
| Last list received | 6.76 | 1.37 |
| All proofs received | 6.60 | 2.11 |
| Chain verified | 7.21 | 2.28 |
| Decrypted | 9.97 | 3.13 |
| Published | 10.13 | 3.17 |

## The misses

**60,000 rows (G1, G8, G9).** The phases are a chain of about 1.1 s for nine hops, 0.9 s for proofs and 0.9 s for decryption. Each waits for
its slowest operator or connection, and the cores are busy for half of the time. In a profile of 16 core-seconds, sums took 6.3, decryption 4.0
and decoding 1.9. The faster sums removed about 3. Nine operators on one machine need 9 × 13 core-seconds, which is 14.6 s of eight
cores before any waiting, so G8 needs less arithmetic. `projected-shuffle.md` and `threshold-decryption.md` list what was tried and what is left.

**2,000,000 and 5,000,000 rows (G3).** The limit is CPU time: 200 µs a row, where the roofline has 159, or 52 s of eight cores at 2,000,000. The
first 25 to 30 s are the cascade, which the link limits and which little other work can overlap, since the projections need its last hash.

| Attempt | Seconds | Core-seconds |
|---|---|---|
| First run. Sums 192, decoding 57, shares 36, file writes 28, the hop 28, projections 25, diagonals 24. | 86.5 | 454 |
| Faster sums, and a decoded last list | 79.1, 69.6 | 403 to 429 |
| Nothing else on the link during the cascade | 76.1 | |

The first round of 5,000,000 took 191.8 s with eight shuffles. An operator had stalled for 10 s while Go cleared one large buffer, which
cannot be preempted (fixed in f62a1ba). In the final run of 219.8 s, the eighth hop alone took 48 s, against 2 to 6 s for the others.
We were copying a new build to all machines at about that time, but have not shown that to be the cause.

**100 Mbit/s (G10).** Each operator receives 100 MB, which is 8 s, but the links are busy in turn: a column takes 0.15 s for each hop before
the lists fill the ring, and proofs and slices follow. Holding back the columns `A` gave 22.8 to 30.4 s in place of 17.1 to 23.5. Leaving
out warm-ups after one has timed out helps from the second round on: 20.2 s, then 15.8 and 18.8.

**One operator at 50 Mbit/s (G2).** An earlier build gave 9.33, 4.69, 4.09 and 3.25 s, and the final one 22.04, 3.38, 11.07 and 4.34. The first
round pays for finding the straggler, and probably more when it is early in the ring. In the round of 11.07 s it was the first leader, and the
input set took 7.8 s. Exclusion applies to the cascade only, so it still leads one round in nine. That is not fixed. `cascade.md` has the
two designs of the probe.

**A cut to two peers only (G2)** took 12.0 s when it began 0.5 s after the cutoff. No quorum suspects that operator, so its list probably waited for a timeout
and then a relay: the last stage was signed at 9.6 s. The simulation had predicted 5.2 s. Nothing has been tried yet.

**A frozen entry (G5)** costs more than in 0.1.0. We suspect the SDK's new budget for hedged requests. Nothing has been tried yet.

**30,000 submissions a second (G6).** p50 is 130 ms, and operators use 2.5 to 4 cores: half of it verifies submissions, in equal parts proofs and issuer
signatures. So throughput is not the limit, and we have not located the tail. `intake.md` has four attempts, of which one helped.

**The first verified output** comes 5.0 to 5.7 s after publication, against an aim of 4. Downloading 130 MB takes 3.3 to 4.3 s and verifying it 1.1 s,
one after the other.

## Disturbed runs

- Several runs began after their first cutoff because of a late start of ours, had no load, and were repeated.
- One client machine was lost with the results of most of the G5 runs, which were repeated on other machines.
- In three runs of four failures in turn (11.86, 9.81, 11.87 s), the chain was complete before the last two struck. We repeated them with earlier times.
  An earlier build took 14.45 s.
- One of the one-way cuts began 5 s before the cutoff. It counts among the results.
- We stopped the generator before its final verdict in the ten-minute run, two of the five runs of 2,000,000, and those of 5,000,000. Their
  output counts match the submissions, but their payloads were not compared.
- The fastest round of 2,000,000 (71.2 s) had a receipt p99 of 11.8 s. We launched it late, and suspect the generator.
- No figure includes 67d2060, which rereads the input files of the transcript while the round mixes.
- Some figures come from 11cec1b, which lacks only the last warm-up rule and the smaller batch quota of 40c0a09: ten-minute rounds, CUBIC, two and four down,
  the sweep of kills and freezes, 5 and 15 operators, 200,000 rows, four failures at 2,000,000, and the first runs of G6 to G8 and of 5,000,000. G1 took
  3.3 s there (2.99 to 3.84, eight rounds), against 3.5 s (3.13 to 3.87) afterwards.

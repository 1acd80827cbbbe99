# Following the bottleneck of a round in release 0.1.0

The baseline is commit 75b4d10b9731f03c5f0e458a4b4fbd0e5bdd1942. We meant to use a portable build, but the vector
kernel was finished before the operator first ran. `PETREL_KERNEL=portable` gives the portable one. Figures are seconds from cutoff
to publication for 60,000 rows on the reference cluster. Hosts vary a lot: the baseline took 14.7-17.8 on the first set of machines and
9.8-11.1 on another, where the final code took 7.1-8.9. Its 14.7 s round had eight shuffles.

Its goals were measured on ee9a057 and c4f92ac, which differ only in the ports of local clusters. The command
timings, and the scaling rows for up to 200,000 rows, other operator and core counts, and packet loss, predate the last two transfer fixes.

## Steps

| Finding | Change | Effect |
|---|---|---|
| Building the input set read every batch back from Pebble, for 0.3-2.7 s, and once got a healthy operator skipped. | Cache batches, and touch buffers before the cutoff (f50ff85). | The first shuffle starts at 0.2 s, from 0.8-1.4. |
| Hops took 0.6-1.2 s. | Few connections with long responses: see `hashed-chunk-transfer.md`. | With the row above, 8.4 and 9.5. |
| We suspected that Go's scheduler queues I/O behind arithmetic. | Four times as many processors as workers, and nice values for the workers' threads. | 8.0 and 8.9 on the same machines; two rounds, so a weak result. |
| Those nice values (5 and 12) tripled a small round beside 12 busy loops. | 3 and 9. | Not measured alone. |
| Peak memory was 1.8 GiB. The first touch of a page that the host had taken back cost 3-5 ms a megabyte. | `GOGC` 30, after pooling decoded lists. | 0.96 GiB, at the same speed. |
| We guessed that `MADV_FREE` would avoid those faults. | `GODEBUG=madvdontneed=0` | No fall in CPU time (33-35 core-seconds). Dropped. |

An operator now computes for about 29 core-seconds, or 3.6 s of its cores. The rest is the serial chain: three cross-region hops of
0.5-1.1 s, the last list's trip around the ring, and 1-2 s for shares.

## Two cores, 100 Mbit/s, portable kernel

The first run with a 3,000/s burst missed the 180 s deadline, at 199 s. The busiest entry had received 2 GB of batches for 66 MB of submissions: its
fetches timed out behind earlier replies, and each retry brought another copy. It was also the first shuffler, and an inflated
calibration made the others wait 50 s for it. Duplicates now pace the requests (798d340), and the calibration is fixed (be79321).
The same schedule then took 116 and 122 s.

## The miss: 2,000,000 rows

The goal is 180 s. The final code took 188, 198 and 269; earlier commits took 195, 202, 207 and 219. In the 269 s run, lists took up to a
minute to cross one hop, and we did not establish why.

A profile of one operator, over 170 s of a 202 s round, has 760 core-seconds: 135 decoding lists, 128 summing their terms, 76 on
the proofs' own points, 60 on its share, 47 on the start of the combination, and 59 receiving files (39 of them in `pwrite`). The whole round
takes about 950, or 119 s of eight cores, and the tunnels need more on top. The 10 GB take 125 s at the 80 MB/s that bare TCP gets
between regions. Both are near their limit, and the last 50 s (share, transfer, combine) overlap with nothing.

| Attempt | Result |
|---|---|
| Keep all lists decoded, to save three decodings | At 600,000 rows, 60.8 and 60.2 s against 63.8 and 57.9, for twice the memory |
| Two relays for each file; fewer connections | No gain: see `hashed-chunk-transfer.md` |
| Sliced combination | Measured only at 60,000 rows, where it tied: see `threshold-decryption.md` |

Sliced combination moves a third of the bytes for 40% of the CPU, so it is the most promising next step at this size. Sending a share
while it is computed would save up to 10 s more. Both change formats.

## Open

With eight cores at 100 Mbit/s, both rounds that we ran had eight shuffles, and one operator logged 23 suspicions. Heartbeats
share the full queue with transfers. The failure detector does not count bulk bytes as a sign of life; we have not tried that.

## Disturbed runs

Ten of twelve rounds of 60,000 took 7.1-8.9 s. In the other two, up to 12.8 s, each operator used 70 core-seconds instead of 29, probably
on a load generator left running from another test. In the worst run at 30,000 a second (p99 3,414 ms) the generator started 1.5 s late.

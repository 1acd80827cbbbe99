# Moving lists, proofs and shares

This is the transfer code of release 0.1.0, and `bulk-transfer.md` describes its successor. Its last commit is 06d8411. The last
release with peer protocol 1 is 803f90f.

Each operator must receive 300 MB in a round of 60,000, and nine of those transfers are in series. All figures are from the
reference cluster of `docs/performance.md`, as seconds from cutoff to publication unless they say otherwise.

## The design

Files are named by a two-level hash, so each 184 kB chunk can be checked, used and relayed alone. Receivers pull, from their
predecessor on the ring, on six connections, and from one source at a time.

## Direct or relayed, whole or streamed

Commit 4f8028d has all variants behind environment switches, and 0332cf3 removes them. Three rounds each, on the same machines:

| Variant | Seconds |
|---|---|
| Relayed and streamed | 8.9, 8.7, 8.6 |
| Everyone fetches from the producer | 11.2, 20.9, 24.6 |
| Relayed, but a file is used only once it is complete | 14.8, 15.3, 15.1 |

Both losers had a handicap. The warm-up favoured ring connections, and rounds were 16 s apart, so the third direct round
queued behind the second. With whole files, a waiting relay looked slow and drew 130-170 MB of duplicates. Even the best direct
round loses, because the successor gets an eighth of the producer's link.

## How many connections

We guessed that more is better, and began with one request a chunk on 64 connections. A bare TCP probe around the ring showed
otherwise. Milliseconds for 19.2 MB over the three 80 ms hops:

| Connections | First transfer | Next three |
|---|---|---|
| 1 | 1,054-1,156 | 603-996 |
| 4 | 688-852 | 328-507 |
| 16 | 572-1,460 | 467-1,250 |
| 64 | 433-548 | 868-1,065 |

One connection is bound by its 4 MiB send buffer. With many, we think the slowest flow's pacing decides. A request now names up
to 96 interleaved chunks. In whole rounds, 4, 6 and 10 connections were alike (8.2-8.5, 8.1-8.3, 8.0-8.4), as were 2 and 4 for a
share. Padding warms the connections 3 s before the cutoff; only the probe measures that alone.

## Slow sources: three designs

1. **Add a source every 400 ms while bytes are slow, and let it duplicate what the slow one owes.** It lost no progress, but a
   relay that waits for its own source also looks slow. Switching the rule off gained 0.9 s (7.5-8.1 against 8.6-8.9).
2. **The same at 800 ms.** Fine at 1 Gbit/s. At 100 Mbit/s with two cores, each operator received 1,187 MB in a round that
   needs 230, and took 168 s. We attribute that to short samples inflating the link estimate, after which every source looked
   slow; the fetch storm in `performance-0.1.md` may have added to it.
3. **One source at a time** (f14c8a6). A slow source is cancelled, the review interval grows with each change, and only whole
   downloads measure the link. The same machines then received 305 MB for 60,000 rows and took 116 s, with a gentler burst. It is
   also half the code.

The third design then failed twice on healthy clusters:

- After one short delay, every operator downstream moved on to the next relay, which had no more than the first, and lost its warm
  connections. Rounds took up to 15.7 s, and one skipped a healthy shuffler. The second source is now the producer, and the first
  review comes after 1.5 s (917d32e).
- Other files from the same peer hid a request that had hung, for up to 4 s; two of twelve rounds took 10.4 and 12.2 s. Each
  download now has its own idle timeout (ee9a057). On the same machines, six rounds then took 7.1-8.9 s.

## Tried for large rounds, and dropped

Bare TCP sustains only 67-110 MB/s between regions here (39 once), where 125 is nominal.

| Attempt | Rows | With | Without |
|---|---|---|---|
| Eight connections shared among all downloads (8982b14), with all lists kept decoded | 2,000,000 | 219 | 195 |
| Two relays for each file, on two clusters | 600,000 | 63.8, 57.9 | 61.1, 59.2 |

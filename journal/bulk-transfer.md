# Moving files that are still being written

## Problem

0.1.0 moved finished files in hashed chunks, from several sources at once (`hashed-chunk-transfer.md`). A pipeline sends a column before
its list has a hash. Six timers could also abandon one transfer, and two packages chose sources.

## Design

`peer/bulk` keeps each file as a growing prefix, which one process can write, read and relay at once. A receiver asks before the file
exists, so a hop costs one delay and no round trip. The package has no timers and chooses no sources: the cascade's state machine does
both, where the simulation sees it. Catch-up uses the same download.

It runs on the standard library's HTTP/2, over the mutual TLS of the peer port. That gives cancellation and flow control for each request
without a protocol of our own. One connection carries about 250 Mbit/s over 80 ms, so a download uses several.

All times below are seconds from cutoff to publication of 60,000 rows on the reference cluster, one figure for each round. Rounds of one
build vary by about 0.5 s, and variants ran on different sets of machines, so only larger differences mean anything. Compare rows within
one table only, since the arithmetic became faster between them.

## Connections and warm-up

| Connections for a list / other files | Warm-up | BBR | CUBIC |
|---|---|---|---|
| 6 / 2 | None | 5.92, 3.45, 4.24 | 3.78, 3.75, 3.69 |
| 16 / 6 | None | 4.46, 4.15, 3.76 | 3.91, 3.58, 4.24 |
| 6 / 2 | The predecessor alone, first | 3.56, 3.29, 3.95 | |
| 12 / 4 | The same | 4.09, 3.87, 3.55 | |

Wrong guesses: that more connections are faster, and that any warm-up helps. BBR paces a connection at its share of the last transfer that
it took part in, and we saw rates from 40 to 700 Mbit/s on one link. So lists have their own connections, and those to the predecessor are
warmed with the link to themselves.

A round that reached the warm-up's threshold of 8,192 rows in its last second then downloaded 50 MB of padding after the cutoff. Rounds of
10,000 took 2.58, 2.79 and 4.31 s. A warm-up now starts at least 1.5 s before the cutoff, or not at all: 1.48, 1.77 and 2.60 s.

## Which connection carries which bytes

| Variant | 60,000 rows | 600,000 rows |
|---|---|---|
| Fixed stripes (until cd9ca57) | 3.00, 2.98, 2.71, 2.99; 3.48, 3.33, 3.17, 3.32, 3.06 | 27.1 |
| The next 64 KiB to whichever connection is free (cd9ca57, chosen) | 3.10, 3.04, 3.05, 3.19; 3.09, 3.82, 2.97, 3.21; 3.16, 3.05, 3.31, 2.87, 3.43 | 28.0 |
| The same with 512 KiB unsent on a socket, in place of 64 | 3.16 to 4.35 | |
| The chosen variant with CUBIC | 2.84 to 3.24 | |

We expected a gain, since a stripe waits for its slowest connection. It is a tie. Free assignment stays because one stalled connection then
delays one piece, not a sixth of the file; that benefit was not measured. Its first runs took 5 to 10 s, which we blamed on the code until we
found one overloaded host and replaced it.

## Each byte's way (0.3.0)

| Step | 0.2.0 | Now |
|---|---|---|
| Receiving: kernel, TLS, HTTP/2 frame and stream buffers, piece buffer | Five copies | The same |
| Storing | One write and CRC, into fresh pages | The same into reserved pages, or one copy into reused memory |
| Content hash | One read of the whole file after its last byte | One read of each chunk as it completes |
| A decoder's unaligned read of 8 kB | Three system calls and two allocations | One system call |
| Sending, for each peer | One read and CRC, and two writes a piece | One read, CRC and write |

We expected the copies to matter. In a profile of the first 60 s of a round of 2,000,000 rows, with 327 core-seconds, all reads of work files took 3.5, hashing chunks 3.9,
and TLS with its system calls 6. Writing work files took 25, because the first write to a page costs 4.2 s a GiB on these virtual machines and a later one 0.2 to 0.4.

`O_DIRECT` avoids those faults, but would send eight uploads and every small read to a disk that may be much slower elsewhere. Writing zeros in advance doubles the
disk traffic while receipts wait for syncs. `Store.Reserve` instead reads sparse files before the cutoff, which caches zero pages without any disk traffic: the write then
took 0.4 s a GiB. It moves the work and does not remove it. At 60,000 rows no gain showed: the median operator used 14.5 to 16.1 core-seconds without it and 14.6 to 16.3 with it,
in five alternating rounds whose load came in the last 5 s. It was not timed by itself on a large round.

`link-scheduler.md` has the limits on what a peer downloads, and the fault that made the limit on unsent bytes in the table above ineffective.

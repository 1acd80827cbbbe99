# Verifying a transcript while it downloads

A payout worker of release 0.2.0 got its first output 4.5 to 5.6 s after a round of 60,000 was published. The transcript has 130 MB, which a
1 Gbit/s link carries in 1.1 s, and verifying it takes about 9 core-seconds. Reading the code showed three causes. Each file came whole from one
operator, which sends transcripts at 50 MB/s at most. Operators that published a moment later were not used. Verification began after the last byte.

## Design

Files are fetched as ranges into sparse files, and a read by the verifier waits for its range. The content hashes are checked beside the
other checks, and their failure takes precedence, so every verdict is the same as before. No range is written twice, so the hash covers what was verified.

A manifest has no hashes of pieces. A false piece therefore shows only in its file's hash, and names no sender. The fallback is the download of
0.2.0, with whole files, for those files that are still missing. Serving chunk hashes was only reasoned about: it needs a new route, and static mirrors would lack it.

## Measurements

Nine operators in three regions 80 ms apart, and an 8-core client beside three of them. Seconds for a new `petrel outputs --round` process,
which includes 0.36 s for connections, headers and manifests. The variants alternated on one published round.

| Variant | Three runs | `submissions.bin` complete at |
|---|---|---|
| One queue, six connections to each operator (816238c) | 2.68, 2.73, 2.68 | 1.5 |
| One queue, two connections to each | 2.36, 2.39, 2.13 | 1.0 |
| Only the three near operators, two connections to each | 2.25, 2.23, 2.24 | 0.8 |
| Only the six distant operators, six connections to each | 2.75, 2.58, 2.25 | 1.2 |
| Distant operators take from the end of the queue, two connections to each | 2.17, 2.21, 2.24 | 0.9 |
| The same with one distant connection and pieces of 1.1 MB | 2.40, 2.08, 1.95 | 0.8 |
| The same with six connections to each and pieces of 0.37 MB, which was kept (7440425) | 2.05, 2.13, 2.20 | 0.8 |

The first guess, that enough connections would suffice, was wrong. The link was full, but the cores were idle for over a second, because each early
file waited for one piece on a distant connection. Those pieces took 0.3 to 0.8 s, and near ones 0.06 s.

Waiting for a quorum of manifests cost a following worker 0.09 s. Taking the first offer (db022b7) removed that wait, but let the fastest
operator give `export` a false transcript or stop an auditor. Now a failure of the first download is not reported, and `export` compares all offers (26430a7).

From the fifth operator's publication to the first line of `outputs --follow`, in alternating rounds on the same machines:

| Rows | 0.2.0 | Now |
|---|---|---|
| 60,000 | 3.54, 3.09, 2.99 s | 2.06, 1.97, 2.01 s |
| 2,000,000 | Not run | 60 s and 1.41 GiB (one run) |

Release 0.2.0 was faster on these hosts than on those of its own figures. Its rounds here were 30 s apart, so connections stayed open; after ten
minutes, opening them adds about 0.2 s. The client's cores now limit the time, so further gains must come from the verifier's arithmetic.

## Starting before the headers are compared

A follower compared the header across all operators, which takes a round trip, before it asked for a manifest. Each run alternated two builds on one
cluster. These hosts were faster than those above, and so was the verifier's arithmetic.

| Run | Variant | Seconds from the fifth publication to the first line |
|---|---|---|
| 1 | Compare, then download | 1.71, 1.79, 1.75 |
| | Download during the comparison | 1.82, 1.89, 1.92 |
| 2 | Compare, then download | 1.82, 1.66, 1.65, 2.10 |
| | Download during the comparison, and requests for pieces wait up to 0.2 s for the round (kept) | 1.68, 1.70, 1.66, 1.62 |

Starting earlier was slower at first. Our explanation, which no trace confirmed, is that the comparison had given the other operators time to publish.
Without it they refused the first pieces, and the most urgent ones all went to the one operator that had made the offer. With the wait, the best rounds
are no faster than before, and the gain rests on two slow rounds of four. The follower uses 8.4 core-seconds for each round, 90% of them in the verifier's loops.

## Scratch files

A directory that the next run removes leaves gigabytes behind until that run. The Go client instead unlinks each file as it creates it. The
TypeScript verifier passes paths to its worker threads, so it names its directory after the process and removes those of dead processes.

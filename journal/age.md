# Starting and recovering after five years

## Problem

A start inspected every round, and counted its transcripts as missing until then. An operator with an empty disk verified and synced every header before it was ready.

## Method

`internal/testing/historytest` runs real key generation, repeats it with a genesis time in the past, and passes each round through the archive's own jobs. Every hundredth round has three
submissions: with a shuffle in each, one copy would take about 24 GB. The rounds are written to a tmpfs, copied once and hard-linked for the other two operators. It took 15 minutes and 7.3 GB.
The three operators shared three cores of a busy machine, with a warm page cache. Old is commit 9907aaf, because 0.4.0 refuses the data directory.

| 262,800 rounds | Old | New |
|---|---|---|
| A restart, until all transcripts count, alternately | 45.5, 44.8, 47.4 s | 0.58, 0.53, 0.42 s |
| Its CPU time | 51, 51, 53 s | 0.59, 0.57, 0.45 s |
| An empty disk, until ready | Stopped after 100 s at round 66,561, so about 400 s (one run) | 0.62, 0.36, 0.63 s |

The first row is the summary's gain alone, and the last that of skipping headers. The old restart was computing all the time: it parses each record, lists each directory twice and asks the storage.

## The summary

| Option | Result |
|---|---|
| Scan on all cores | Reasoned about. It stays linear, and 5 s would need nine idle cores and a warm cache. |
| Compare each directory's modification time | Reasoned about. It is exact for deleted files, but reads 262,800 inodes, and says nothing about workers or a bucket. |
| Store the ranges of complete rounds | Chosen, with a listing of `rounds/` and a real inspection of the latest 1,024. |

The price is that a file deleted while the operator was stopped counts as present until the periodic scan reaches it. That was already so for one deleted while it runs. The scan now starts at a random round.

Reading that scan showed an older defect. A pool's start marks rounds as unreachable until its workers connect, and those stayed marked until the scan came round again, 4.6 hours later at this age. They are now inspected again each second.

## Skipping headers

Headers arrive 32 in a round trip, so at 80 ms five years take 11 minutes whatever the CPU does. A publisher that has no header and no decision now starts at a certified header beyond round 1,024.
The archive treats the rounds before it like lost directories, which it could already restore.

An operator that has any header still walks the chain, because that link is how it learns that it is on another branch. The skipped headers are checked by their certificates and not against each other.
Within the fault model a round has one certified header, and clients and monitors check the chain.

Three structures assumed that few rounds are missing. The set of missing rounds was copied and sorted under the archive's lock at each change, and is now a list of ranges. The repair queue sorts less often as it grows.
The status counts a queue of over 4,096 rounds without visiting it. Its first version added that to the unscanned rounds, and reported 388,894 missing of 262,930.

The history then arrives at 150 rounds a second on two cores, half of it in system calls, while rounds were published within 0.1 s. Empty rounds exaggerate that cost, so I left it.

## Other times at that age

| Event | Time |
|---|---|
| A restart without a summary, with all three operators starting at once (one run) | 72 s |
| A lookup in a random round, median and p99 (three runs) | 0.5–0.8 ms and 1.0–2.6 ms |
| A lookup in one recent round | 0.3–0.4 ms and 0.5–1.7 ms |

The goals were 5 s for a restart and 60 s for an empty disk. This command generates the network in the empty directory `DIR`. Start its operators with `petrel operator run`, and poll `/v1/status`.

```sh
go test ./internal/testing/historytest -timeout 40m -round-count 262800 -round-duration 10s -output DIR -scratch TMPFS_DIRECTORY
```

## Not measured

A cold page cache, nine operators, a pool, and a history in a bucket.

# Backfill and copies of transcripts

## Problem

Restoring four, four and one disks, each group after `/readyz`, destroyed 17 of 20 transcripts in 0.1.0. Backfill fetched one file at a
time, newest round first, and nothing showed that it was unfinished. A round that all peers had pruned was "being fetched" for ever.

## Decisions

**Count copies.** Every second each operator fetches its peers' inventories, as ranges of rounds. A complete archive is one range whatever
its age; a bitmap would be 6.6 kB for each year. The census sweeps over range boundaries. Heartbeats were not used, because the pure
machines would then have to know the archive.

**Readiness does not wait for backfill.** That would have made the old manual safe, but a year's archive takes days to fetch, and the
operator can vote meanwhile. `petrel status` has a line of its own for disks.

**Too few is fewer than a quorum, and fewer than the operators that retain the round.** Without the second condition, the one operator
that keeps everything would have a permanent alert. The status names that operator as a sole holder instead.

**410 needs a failed repair and no reachable holder,** and either every peer's answer or one peer that has pruned the round. Requiring
every peer would bring the endless 503 back with one operator gone for good. A holder that returns ends the backoff at once.

**Deleted files must not count.** The scrub hashes one round a minute, so it needs 36 days for a year of rounds. A second scan lists 16
directories a second, and does not count the ones that it finds incomplete.

## Measurements

Old and new alternately, on a shared eight-core machine.

| Case | Before | After |
|---|---|---|
| Three small rounds, 100 ms round trip, virtual time | 3.21 s | 0.51 s |
| Start on an empty disk until two transcripts of 20,000 rows are back; three operators on loopback, `GOMAXPROCS=2` | 5.51, 5.19, 5.48 s | 3.44, 3.53, 3.46 s |

The second case is now bound by verification, about 1.7 s for each transcript. Storing transcripts unverified would be faster, and would
let one liar fill a restored disk with copies that are worthless.

That measurement alternated releases on one data directory, and so found something else: 0.1.0 opened the upgraded directory and published
two rounds whose transcripts no longer verify. The store's format version is now 2.

## Syncs on the way to publication

Median of 100 publications of a three-row round on ext4, three runs each. The mixer's own syncs are not included.

| Step | Syncs in series | Before | After |
|---|---|---|---|
| From the mixer's output until the header may be signed | 4, now 1 | 2.7, 2.3, 2.4 ms | 1.1, 1.2, 1.2 ms |
| From the certified header until it is served | 6, now 0 | 4.6, 4.1, 4.4 ms | 1.1, 1.4, 1.7 ms |

The gain is about 4 ms here, where a sync takes half a millisecond; it is nine syncs on any disk. The first step syncs two files and their
directory at once, so a restart checks what survived. The second serves the record from memory, since the publish machine has already
synced the header and repeats the job after a crash. Such a crash can change `published_at` and lose the timeline, but no signed byte.

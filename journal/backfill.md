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

## Pacing and resuming (0.3.0)

Backfill kept up to 64 MiB in flight, which is 18 s of a 30 Mbit/s link, and restarted a file after each timeout. A sender's scheduler cannot know that the
bytes are unimportant to a third party's batches, so the receiver paces them. Reading slowly does not work, since HTTP/2 grants each stream 8 MB at once.
The connections for catch-up therefore grant 256 KiB, and `link.Window` sets the number of streams by the incoming queue delay.

Parts of 1 MiB are kept across sources and attempts. A liar can leave wrong parts for an honest source to complete, so a source whose resumed file fails
gets one try alone. Small requests overtake large ones: in turn with them, a transcript of 180 rows took 13 s.

Three operators on one machine, the third behind an emulated link of 30 Mbit/s, 80 ms, 2% loss each way and a queue of 300 ms. It starts with an empty disk and
fetches 145 MB, while the SDK sends it 20 submissions a second. A median under 10 ms means that the SDK has moved to the other operators. Runs overlapped in time.

| | 0.2.0 | Paced |
|---|---|---|
| Seconds until the archive is complete | 66, 56, 58 | 81, 86, 76 |
| MB sent into the link, in the whole run | 231, 201, 219 | 186, 189, 190 |
| Median time to a receipt, in ms; 172 without backfill | 6, 8, 7 | 171, 9, 169 |
| p99, in ms; 490 for 0.2.0 and 280 for the new build without backfill | 408, 730, 691 | 291, 406, 239 |

Pacing costs a third more time. On nine machines, an operator that was paused for three rounds of 20,000 and resumed on such a link was ready after 40 s with 0.2.0
and after 23 s with pacing, and receipts had a p99 of 2,409 and 720 ms. That was one run each, and neither had all transcripts when it ended.

A window reacts only after its bytes are on their way. In the [promise check](promise-check.md) of 4f5db4d, a ready entry was backfilling at full rate when its link dropped to 30 Mbit/s, and 503 replies
took over 3 s. A full window of 16 MiB takes 4.5 s on that link, so transcripts now get 2 MiB. By calculation, a transcript of 60,000 rows from another region then takes 5 s.
Input IDs and outputs keep the large window, because the operator is unready until it has them.

## Local failures (0.3.0)

Under a limit of 1,024 descriptors, the API allowed 512 connections, but a download holds a file too. The archive took every failed read for damage. Four places then
acted on that: they replaced a record, queued a download, wrote an endorsed transcript again, or published from a new empty record. One predicate now excludes a lack of
descriptors, memory, space and permissions. We listed those causes, and not the kinds of damage, because an unknown error should still lead to a repair.

`archive` keeps every check of content and takes a `Repairer`. The other split, with `replication` editing records, would have exported most of the record's methods.

# Transcripts on the workers

## Problem

The first pooled mixer copied every file of the transcript to the coordinator before the header was signed. In a round of 41,001 rows with four shufflers,
a coordinator with four workers received 47.2 MB from them, or 1,152 bytes a row. With nine shufflers that is about 1,600 bytes a row, by calculation 38 s for
6,000,000 rows at 2 Gbit/s.

## Design

Each worker hard-links and syncs its extents of a file as a **part**. The coordinator writes a descriptor for the file, in `rounds/N/.parts/`. `archive.Storage`
joins the parts into a file again, and everything above it is unchanged: the record, the checked reader, the API and replication. A file in the round's directory
takes precedence, and a single process has nothing else. In the same test the coordinator now receives 0.49 MB, or 12 bytes a row. Both figures are one run each.

| Question | Options | Choice |
|---|---|---|
| Where is a part? | Record its worker, or ask all of them | Ask. A listing is one small call to each worker. Parts can then be moved with `cp`, and a handover changes no descriptor. |
| Where are the descriptors? | In the round's record, or beside it | Beside it. The record is parsed for every lookup, and a round has some 3,000 extents. A lost record is also rebuilt from the manifest and the parts, with no download. |
| Is a missing part lost? | At once, or only if all members are connected | Lost if all are connected, or once a layout has lacked one for 10 minutes. Otherwise each reboot would download the whole history. Without a layout, nothing is lost. |
| Where do restored files go? | Stay on the coordinator, or to the workers | To the workers, in consecutive ranges. One lost worker has a part of every round, so the coordinator would otherwise need the disks of the whole pool. |
| Does earlier history move? | In the background, or never | Never. An operator that tries a pool and gives it up keeps what it had. |

A round with an unreachable part counts as missing in the inventory, since peers prune on the strength of that. It is not queued for repair. My first idea was
to treat it like an unreadable record, which is queued. Each restart of the coordinator would then have had every round hashed.

An unpublished transcript with unreachable parts is not written again either. After a restart the mixer has nothing to write, and a signature may rest on the old one.

## Hashing without moving bytes

The archive hashes a file when it is first opened, and scrubs one round a minute. My first version had each worker hash the chunks inside its part, and sent the
chunks on a boundary to the coordinator. That looked negligible for large rounds. But four ranges have about 1,500 boundaries in a transcript, or 270 MB, and ten
scrubs in each round of 6,000,000 make that 450 bytes a row, by calculation. Now a holder returns its SHA-256 state, and the holder of the chunk's next bytes continues from it.
A boundary costs about 230 bytes and one more pass of calls. Storing a checksum for each part would also work, but would not tie the bytes to the signed hash.

## Deleting

Pruning deletes the descriptors, and the parts on the workers that answer. The scan for deleted files compares each worker's listing with the descriptors, and removes the rest.
That one rule covers absent workers, failed writes and replaced files. It runs only for a round whose record is complete and whose files are all present,
so a coordinator that has lost its record deletes nothing. An unfinished upload of a listed part is kept, because the scan would otherwise interrupt every long handover.

## Removing a worker

If removal relied on restoration, operators that all shrink their pools on one day would all lose the same rows. So a removed worker leaves the layout but keeps its session,
over which the coordinator reads its parts and copies them to the worker with the most free space. It deletes nothing on its own disk.

## The version of the data directory

Release 0.4.0 cannot find the files behind a descriptor, or the bodies of batches on workers, so the directory has version 5. Raising only the constant
would have had two faults. Every earlier version got a new commit tag without a comparison, so a directory of version 4 with another database would have counted as current. And a directory
with a recorded loss kept its version until its recovery ended, although it uses its workers meanwhile. The step now replaces only the identity file, before anything else is written.
A directory without a readable identity has no version until it has recovered.

## Limits

- A download from the coordinator's API, or by a peer, passes through the coordinator. [Workers serve their own clients](pool-downloads.md). Restorations and handovers pass through it too, with one write of 8 MiB in flight.
- A restoration fetches the whole file, although only one part is lost.
- Rounds below 20,480 rows have one range, so their parts all go to the first worker.
- Parts are not moved to a worker that joins later.
- A transcript now depends on every worker's disk. The other operators' copies are its redundancy.

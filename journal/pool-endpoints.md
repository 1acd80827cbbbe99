# Transfers between pools

## Problem

A round moves about 1,750 bytes a row each way between operators. Through one coordinator, 6,000,000 rows would take over 40 s on a
2 Gbit/s link, so workers must exchange their ranges directly. `peer/bulk` knew only files that grow as a prefix, and `peer/transport`
only one process for each identity key. Operators choose their pool sizes independently, and any of them may lie about theirs.

## A file that owns some extents

A range has eight intervals of rows, so 80 extents of a list. `bulk.File` now has the whole file's offsets and owns an `extent.Set`.

| Storage | For | Against |
|---|---|---|
| A sparse file at the whole file's offsets, as first planned | No translation | The spare files that take page faults before the cutoff must be cached at the final offsets, and those move with every late submission. Memory segments of 256 KiB are mostly empty for extents of 40 kB. Eviction and checksums need their own offsets. |
| The extents, concatenated (chosen) | Reserves, segments, eviction and checksums are unchanged, and count owned bytes by themselves. A whole file is the same file as before. | One binary search for each read or write. Pieces are no longer aligned with disk blocks. |
| Concatenated, with each extent padded to keep its alignment | Aligned I/O | The padding becomes part of the archive's format. Not built. |

A checksum block of 4 KiB used to have one writer, which appended. Now two sources with different layouts can fill it from both ends while
a reader checks it. The CRC of a block with zeros for its missing bytes, XORed with that of an all-zero block, is linear. So each write XORs
in its own value, and a reader takes the set of written bytes and the checksum together, before it reads. A list of fragments with one CRC each
needs no algebra, but would never shrink for a file that is written row by row in random order.

CPU nanoseconds a byte for 96 MiB, with both ends in one process on three cores that other work disturbed. Median and worst of five alternating runs:

| | Write and hash | Unaligned 8 KiB reads | Download over plain HTTP, 6 connections |
|---|---|---|---|
| 0.4.0 | 2.18, 2.34 | 0.47, 0.55 | 2.77, 2.95 |
| One extent | 2.13, 2.45 | 0.49, 0.60 | 2.68, 3.26 |
| 80 extents | 2.44, 2.54 | 0.56, 0.60 | 3.49, 3.72 |

For 192 kB, the medians of a download were 16.6 and 15.4 with one extent, and 31.6 with 80, each of which is one flushed write. Rounds that small have
one range. I did not profile the 0.8 ns that 80 large extents add, and suspect the unaligned writes. By calculation it is 2 core-seconds for a worker
with 1,500,000 rows.

A request lists its extents: for each extent that both sides own, the span from its first missing byte to its last. Asking for exactly the missing bytes would make
the request's size depend on how a failed source had interleaved its pieces. At most 256 extents go into one request, and longer lists take several in turn.

## Who may connect

The plan was to announce each worker's public key. Then a listener could not authenticate a worker before it had fetched that announcement,
and a key change would race with the first download. Instead the identity key signs a certificate for the worker's key, with the network ID. It
needs no state at the peers. It cannot be revoked, which costs nothing new: a former worker has seen the key share.

Connections with a worker at either end are counted apart from those between coordinators. They take no part in the choice of a peer's one
process, and a pool that exhausts its 512 connections or 3,072 requests does not cut off its own votes. With a full set of connections for
each pair, one machine against 64 workers would have needed 1,216. A pair therefore opens connections in proportion to its common bytes,
four times over so that one large machine still fills four small ones' links. By calculation that needs at most 330.

An announced address makes other operators' machines connect to it. So it is checked after name resolution, and must be public, or of the same
kind as the announcer's roster address. A local `--peer` override does not count as that address. Each endpoint has its own cache of
DNS answers, which is evicted with it, because a liar could fill a shared one with new names.

## Discovery

| Option | Result |
|---|---|
| Announcements in heartbeats | The state machines and the simulator would carry them, and the coordinator would forward them to every worker. |
| Fetch before each download | One more round trip on every hop of the cascade |
| Cache, refresh in the warm-up, and name the layout ID in each request | Chosen. A stale cache costs a refusal and one fetch. |

The ID is there so that a former worker cannot answer for a newer layout. A single process has no former worker, so its requests name no ID, and a downloader
assumes a single process until it is refused. Default operators then never fetch an announcement after the cutoff, even after a peer's restart.
A download follows at most three changes, so a liar that changes its announcement at every fetch is one more failed source.

A worker has no control stream, so it counts a peer as connected if a clock reading arrived within 4 s. It reads the clock of the peer's endpoint with
the most rows in common. The peer's coordinator would show an idle link while that worker's overflows.

## Not measured

All of this ran on loopback only. The rate control of several workers behind one shared uplink is untested. A worker limits its rate to a peer as a whole,
although that peer's workers may have different links.

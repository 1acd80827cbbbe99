# Limits of the public API

## Problem

The first API bounded every resource, but only globally. Reading it against the overload requirements showed five gaps:

1. One address could hold all connections, download slots or batch memory. With 256 stalled downloads from one address,
   a real operator answered a second address with 429.
2. The limit of 16,384 connections ignored the file descriptor limit, which the store shares.
3. With TLS, Go enables HTTP/2, whose streams multiply the requests that one connection can hold.
4. The archive hashes a 180 KiB chunk to serve one byte, but the rate limit charged one byte.
5. Input indexes were cached for 16 rounds, least recently used first. Lookups that cycle through 17 rounds would hash a
   whole round each, under the lock that all lookups share.

Only the first was reproduced before its fix.

## Decisions

| Gap | Chosen | Alternative, only reasoned about |
|---|---|---|
| Slots and batch memory | A client acquires only while it holds less than what is free. | A fixed cap per address is either too small for a wallet back end or too large to protect anyone. |
| Connections | Evict from the heaviest client in a sample of 32; cap at half of the descriptor limit. | The listen queue, used before, makes everyone wait for the holder's timeouts. |
| HTTP/2 | Disabled. | A stream limit would add a second bound to tune. |
| Small ranges | Charge the rest of a chunk after the response, holding the slot. | Charging first delays the first byte of every download when the pool is busy. |
| Indexes | 32 MiB, random eviction, no open files, builds rate-limited under their own lock. Proofs use unchecked reads, because the Merkle path checks them. | An index file would also remove the first lookup's cost, but is one more format to store and repair. |

## Measurements

Real operator processes on loopback, on 8 cores shared with other jobs at a load average above 70. Wall times are noisy.

| Experiment | Before | After |
|---|---|---|
| CPU time of a cached lookup in a round of 60,000; three alternating runs of 500 | 1.68, 1.50, 1.70 ms | 0.66, 0.72, 1.00 ms |
| First lookup in that round, wall time | 121 ms | 103 ms |
| A second address downloads during 256 stalled downloads | 429 | 200 |
| 12,000 long polls from one address, descriptor limit 20,000 | Not run | 10,086 descriptors, RSS from 100 to 271 MiB, `/readyz` in 27 ms |

The new process ran with `GOMAXPROCS=2` and the old one with 8, which may explain part of the first row.

Rounds of 500 rows with seven of nine operators published in 6.0, 6.3 and 6.6 s. Alternating with them, rounds during
which 64 clients downloaded from one operator took 6.0, 6.1 and 6.5 s, and cost that operator 0.2 to 0.3 s more CPU time.
About 5 s of each round is fixed waiting, and loopback has no link limit, so this says little about a large round on a real link.

## A share of each queue

The limits above bounded what a client may hold, but the lookup lock and the download rate were FIFO queues, which give a client one position
for each connection. A lock for each client now precedes each queue, so that a client has one position and the queue becomes round-robin. A rate
limiter for each client was only reasoned about: a fixed rate wastes an idle pool, and a variable one must be recomputed on each arrival.

Three operators and both clients on loopback, on 8 shared cores, with a round of 2,000. One address floods; another sends five requests. One run of each.

| Flood and request | Without flood | 0.1.0 | Now |
|---|---|---|---|
| 128 downloads of the outputs, 1 MB | 4 to 12 ms | 2.65 s | 34 to 50 ms |
| 9,000 connections of lookups | 2 to 11 ms | 4.65 to 4.99 s, against a timeout of 5 s | 2 to 17 ms |

We took requests without a queue to be harmless. With only those two fixed, 9,000 connections that read `/v1/rounds/1` delayed another client
by 0.4 to 2.9 s, because they occupied every core. Stored documents are now read under a lock for each client too; that is tested in virtual time only.
`/v1/status` stays outside it, so that a hung disk cannot hide the status.

Behind a proxy, every connection had the same TCP peer, so eviction hit any client. A connection now counts for the client of its last request.

## Caching

A round's URL names neither the network nor whose transcript it is, so it is now `no-cache`, with the content hash as `ETag`. A cache
still saves the bytes, for one conditional request a file. A second, content-addressed URL would save that request too, but no shipped client would use it.

`http.Server.MaxHeaderBytes` admits 4 KiB more than it says, and on a reused connection also what is already buffered. Subtracting 4 KiB would not
be exact, so the handler measures the headers.

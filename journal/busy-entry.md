# An entry under 13,000 single requests a second

## Problem

Phones send one submission a request. At 30,000 a second with 80% at two entries, the p99 time to a receipt was 6 s, against a goal of 450 ms
([receipt-latency.md](receipt-latency.md)). The entry's profile was flat, so we expected to need many small savings of CPU time. That guess was mostly wrong.

All runs used nine 8-core operators and nine clients in three regions, with the two busy entries in different regions. The load steps from nothing to its full
rate on new processes. Percentiles cover the receipts of eight of the clients. The busy entries' hosts lost between none and 2.8 of their cores to other guests, from one
minute to the next, which moves a result more than most changes do.

## What the entry did

| Suspect | Finding |
|---|---|
| The load generator | Not the first limit: it used one core of three, and ran at most 54 ms behind its schedule while the entries kept up. Once an entry has collapsed, the generator falls seconds behind too. |
| The link | Close to a limit. An entry sends 650 to 690 Mbit/s, of which two thirds are eight copies of each submission. |
| Too many threads | The main cause. `GOMAXPROCS` is four times the cores, for the sake of rounds, so requests ran on 32 threads. The collector takes a quarter of the processors, which was every core. A collection took 80 to 190 ms, and began every 0.5 s. |
| Connections | Once the latency passes 0.7 s, clients hold more connections than the limit. Each eviction then causes a new connection, and the entry never recovers. |

## Changes

Bursts of 10 s with `--single-attempt`, so that no load leaves the two entries. One run for each row. Only rows of the same run compare.

| Run | Version | Result |
|---|---|---|
| 1 | Receipts encoded without reflection | 40% without a receipt; p99 4.9 s |
| | Also no shared lock for each request (d4317f8) | 27%; p99 3.3 s |
| 2 | The previous row with 12 processors and three workers | 7%; p99 1.9 s |
| | `fasthttp` in place of `net/http`, with 32 processors | 3%; p99 0.93 s |
| | `fasthttp` with 12 processors | None; p99 0.68 s |
| 3 | Before the next three rows | p50 of 285 ms at one entry |
| | Workspaces on one stack, not in a `sync.Pool` (c4c4604) | 338 ms |
| | Also one worker for each background loop | 310 ms |
| | Also 10 processors (kept as the serving mode, 62e4498) | 251 ms; collections of 28 to 61 ms |
| | Also `fasthttp` | 241 ms |

In run 3 the other entry's host lost 1.5 to 2.8 cores, and that entry collapsed under every version. A later pair of runs, in which both hosts lost cores, collapsed with and
without the serving mode.

- **`fasthttp` was not kept.** With fewer threads it gained little, and the prototype had no limit on connections, which flatters it. It would be a second HTTP parser
  on the public port, or a rewrite of long polls and downloads. The prototype lacked those limits, so it was not committed.
- **The stack of workspaces** showed no gain in latency. Rebuilt workspaces had been about a sixth of all allocated bytes, and a lightly used operator collected 20 times in place of 25.
- **Fewer allocations** (e22fbdf) and **11,380 connections in place of 8,976** (fc4cf68) were not measured by themselves.
- **Larger verification blocks** were only calculated. A pass costs 0.4 ms plus 14 µs a submission, so all fixed costs together are a tenth of a core.

The serving mode ends at the cutoff. A round therefore keeps all its workers, which answers the objection to a lower `GOMAXPROCS` throughout.

## The first second

Over half of the receipts that still took more than 450 ms were from the first second. Bursts of 2 s ran in two series of four, with these p99 in milliseconds:

| Position in the series | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Unchanged | 596 | | 455 | 391 |
| Four accept loops (f6c3db3, removed in cda5476) | | 574, 483 | | 383 |
| Also no background work in the first second | 582 | | 388 | |

The position decides, not the version. Probably a later process reuses pages that the host has just supplied. Holding touched memory for a burst would
cost every idle operator over 100 MB, and was not tried.

## Result

Bursts of 20 s through the Go client's failover. Every submission got a receipt. The first three rows ran in that order, and ended at the cutoff.

| Version | p50, ms | p99, ms | Slowest, ms | Receipts from the two entries |
|---|---|---|---|---|
| 0.2.0 | 243 | 1,791 | 2,521 | 32% |
| b801b3f, before these changes | 209 | 520 | 869 | 65% |
| a5b6c28 | 207 | 419 | 775 | 74% |
| Three runs of that time which also published the round and checked its payloads | 208, 206, 206 | 378, 348, 355 | 590, 663, 610 | 80%, 79%, 80% |

So the goal is met, and much of the original 6 s came from measuring without failover. The clients send 84% to the two entries first. Each generator shares what it learns
about an entry among its requests, which separate phones cannot. With one entry's host losing 2.4 cores, an earlier build had a p99 of 503 ms at the five clients that finished.

**Without failover the entry is still near its limit.** Two bursts of 20 s with `--single-attempt` ran before and after one of b801b3f. In the first, every request got its receipt, with a
p99 of 550 ms. In the second, one entry collapsed and gave 59,000 receipts of 253,000, against 73,000 with b801b3f. Pacing the accept loop at the connection limit might
prevent that, but would let a flood of connections lock out other clients. Both SDKs fail over.

A busy entry now uses 3.7 cores in its profile: HTTP and waiting for acks 28%, verification 25%, the round's preparation 20%, and collection 3%.

## The round that follows

**The round of 600,000 misses its goal of 16 s.** It took 19.3, 22.4 and 20.9 s, with nine shuffles. Intake leaves almost nothing undone: after the same load in requests
of 100 (p99 359 ms), it took 20.6 s, and 18.3 s in a run that ended during its check of the payloads.

Operators began to open the input 0.3 to 0.5 s after the cutoff. The main entries in a profile of the first 5 s include no pad, weighted sum or compaction, not even at a busy entry. The median operator
then needs 102 to 113 core-seconds, which is 13 to 14 s on eight cores. In the two slower rounds, the same hop also ran at 30 to 40 MB/s for about 6 s while the others waited.
We suspected two recent changes to transfers, but in one alternating pair of rounds only the build without them had the slow hop. Its cause is unknown.

The one leftover of intake is the search for IDs that the input set lacks, which takes one core-second beside the cascade. Dividing the set by a prefix of the ID took
that from 0.84, 0.98 and 0.83 s to 0.59, 0.57 and 0.60 s on a busy machine. That is a quarter of a percent of the round's CPU time, so it was not kept.

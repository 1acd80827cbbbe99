# The tail of receipt latency

All runs used nine 8-core virtual machines in three regions, 80 ms apart, at 1 Gbit/s with BBR. Their traffic passes through tunnels that
use the same cores. Latency counts from the scheduled send. Its floor is 160 ms for a remote entry, and 240 ms on a new connection.

## Where the tail was

Percentiles for each second of a burst showed more than profiles did. At 30,000 a second in requests of 100, p99 was 722 ms overall: 912 ms in the
first second, 661 ms in the next, and about 310 ms from the fifth on. The tail was the start of the burst.

| Suspect | Finding |
|---|---|
| Pebble | Wrong. No sync took over 64 ms, and flushes and compactions were 1.4% of an entry's CPU time. Its tuning is unchanged. |
| The event loop; encoding JSON | Wrong: 3% and 4% of the CPU time. The size of the JSON did matter. |
| TCP after idling | Right, but it was the receive window, not the congestion window. `ss` showed 82 kB, and 0.4 s until it was large enough. |
| The collector | It ran 30 times in the first second, with 88 ms of pauses. |
| Locks | Harmless with requests of 100. With single submissions, the commit loop fell to 13 syncs a second, and once to none. |
| The load generator | Harmless with requests of 100. With singles on three cores, a slow start made it open connections until it fell up to 17 s behind. |

## The start of a burst

The first 3 s at 30,000 a second on new processes, in requests of 100. 80% go to two entries, one of them in the client's region.
Two runs each, in alternation. Each row changes one thing, and differences below 100 ms are within the noise.

| Version | p99, ms |
|---|---|
| All changes | 465, 493 |
| Without gzip for batch responses | 628, 610 |
| Without the larger receive buffer | 664, 570 |
| Without the floor on garbage | 753, 554 |
| Without growing the descriptor table first | 645, 466 |
| With 2 MB of padding on each new data stream (not kept: no clear gain, and it would delay slow links) | 562, 397 |
| With passes every 4 ms at any load (since then the rule for large requests) | 426, 437 |
| None of the changes | 893, 927 |

Restarting BBR every 4 s was compared with singles at 3,000 a second for 12 s, where gzip plays no part: p99 was 282 and 301 ms without it, and
261 and 246 ms with it. The reason, BBR's probe of the round-trip time, is from its design. The socket samples that we read did not show that phase.

| The whole burst of 20 s, three alternating runs | p50, ms | p99, ms | The round of 600,000 |
|---|---|---|---|
| 0.2.0 | 206, 204, 205 | 661, 575, 746 | Over 37 s in the one run that waited |
| Now | 189, 189, 189 | 360, 368, 392 | Over 30 s, 28.9 s, over 30 s |

The round misses its goal of 16 s, but not because of intake: in the run of 28.9 s, the median operator had built the input set 0.25 s after the cutoff. One
host, which lost over a core to other guests, was then busy almost throughout while the others waited for it. Another round of 600,000 took 23.0 s.

## Single submissions at 30,000 a second

Nine clients, of which eight have three cores. Nine entries made 2,250 batches a second, and each batch costs every operator two packets and two
signature operations. Passes every 20 ms in place of 4 lowered the load of a lightly used entry's machine from 4.0-5.3 to 2.9-4.0 cores, although the runs
also differed in the rate that the busy entries passed on.

| Spread over all entries for 20 s, through the client's failover | p50, ms | p99, ms | Slowest, ms |
|---|---|---|---|
| Now, before and after the next row | 201, 198 | 319, 323 | 581, 539 |
| 0.2.0 | 198 | 531 | 1,314 |

These runs ended before their round was published. An earlier one with `--single-attempt` had a p99 of 339 ms, and published all 600,003 inputs.

**With 80% of the requests at two entries, these versions missed the goal.** [busy-entry.md](busy-entry.md) has the later work. Each of them gets 13,300 requests a second, and then the process takes five cores and the tunnels
two. Any delay makes the clients open more connections, which costs more still. Bursts of 8 s with `--single-attempt`, one run each:

| Version, each including those above it | p50, ms | p99, s | Without a receipt, of 240,000 |
|---|---|---|---|
| Longer passes under load | 2,037 | 17.2 | 11,008 |
| Requests never wait for the index's lock; evictions close outside their lock; overdue requests are refused on time | 1,488 | 10.9 | 80,620 |
| 8,976 connections in place of 5,000; more garbage while stacks are many | 742 | 6.0 | 55,974 |
| `GOMAXPROCS` of twice the cores, not four times (not kept) | 434 | 5.7 | 40,127 |

In the last run the faster of the two entries kept up, with a p99 of 699 ms, and the other did not. That setting was not kept because two mixing loops would take all
processors, and its cost to a round was not measured. The machines' descriptor limit of 20,000 could not be raised. The entry's profile is flat: HTTP
28%, collection 18%, verification 17% and the next round's preparation 17%. Entries are unequal only by the clients' choice: the Go client's default order is random.

## 3,000 a second

In a quiet second, p99 is 180 to 200 ms. It is 230 to 300 ms while a round mixes, and up to 500 ms during the link probe, which starts 4 s before the cutoff.

| Share of the link for probes while batches flow | p99 in the probe's second, ms | p99 of a burst of 8 s at 4,000 a second, ms |
|---|---|---|
| All of it | 285, 503 | 255, 427 |
| 85% (kept) | 251, 290 | 217, 254 |
| 60% | 192, 209 | 185, 193 |

The probed rate sets every timeout of the cascade, so 60% would lengthen a round with four liars by about 10 s. Dividing the rate by the share would
overestimate a link that its receiver limits. The worst round matters more than this percentile.

| A steady 3,000 a second for four rounds of 20 s, 80% at two remote entries | p99, ms |
|---|---|
| Now, before and after the next row | 263, 266 |
| 0.2.0 | 284 |
| Now, with 60% for probes | 253 |

**The goal of 230 ms is missed.** These rounds mix for a sixth of the time, on cores that they saturate. Even at 85%, most of these probes still caused
a p99 near 480 ms in their second, so the gain of that setting is doubtful. The step of 300 ms looks like a retransmission timeout, which was not confirmed.

A burst that must also open its connections has a p99 of about 250 ms, because over 1% of its requests wait for a handshake.

# The next limits of pools

## Problem

Six cases had been calculated or simulated, and never run on real processes. `workertest/limits_test.go` now has each, with three operators and 20,480 rows, which is two ranges.
`-limit-rows`, `-uplink-rate` and `-region-delay` scale them. None collapsed or lost a receipt, so nothing was changed for them.

All figures are single runs on c4c70404 or shortly after, with all processes on two cores unless stated. They show collapses, and no differences of a few percent. None is of full size.

## The tests

| Case | 20,480 rows | 61,440 rows |
|---|---|---|
| Pools of 2, 2 and 1 workers, with a round trip of 80 ms | | 14.5 s |
| The same with 240 ms | 7.2 s | 15.0 s |
| Two full labels in one round, on workers that declare 1 and 7 cores, and 4, 1 and 1 | 6.9 s | 16.2 s |
| A power loss of all machines in a round, with half as many rows in the next: both rounds, from the restart | 6.4 and 9.9 s | 17.7 and 27.1 s |
| Pools of 4, 2 and 1, each behind one uplink of 32 Mbit/s, which needs 7.3 s | 11.7 s | |

Every round had all shuffles. In two later runs, the round that the outage interrupted had two of three. The unequal workers differ only in `GOMAXPROCS`, so this tests their ranges and not their speed.

## Shared uplinks and distance, with real packets

The tests' relays hide loss and delay from TCP. So each operator also ran in a network namespace, behind a forwarder with one queue of 100 ms for each direction. There were five operators, in three regions 80 ms apart.
The kernel had no `netem`.

| Link | Rows | Workers | Packets | Round | Lost at the uplinks |
|---|---|---|---|---|---|
| 8 Mbit/s | 21,000 | None | 1,500 B | 42.5 s | 3 to 5% |
| | | 2 each | | 65.0 s | 13% |
| | | 2 each, with a lower floor | | 61.6 s | 11% |
| | | None | 9,000 B | 54.8 s | |
| | | 2 each | | 87.8 s, with 10 passing suspicions. A first run was ended after 60 s. | |
| 16 Mbit/s | 21,000 | 2 each | 1,500 B | 31.1 s | 7% |
| | 42,000 | 4, 4 and none | | 50.5 s | 10 and 13%; 3% without workers |
| | | The same, with a lower floor | | 51.9 s | 6 and 7%; 0 to 1% |

**Workers behind one slow uplink take about 1.5 times as long as one process,** and no operator lost its shuffle. Each worker controls its own rate, and they overflow the queue together.

**Wrong guess.** A controller assumes at least 8 Mbit/s, and measures only above 4, so several of them should overload such a link for good. A quarter of both values lowered the loss, but not the time, and was not kept.
One controller for the pool would need to know which workers share a link. The manual asks for 125 Mbit/s for each core, so we did not build it.

**A false alarm.** With four workers at each operator and 20 Mbit/s, receipts took 13 s and a fifth of the submissions expired. The same happened at 1 Gbit/s, with 7 s: 25 processes and the forwarder had saturated the two cores.

So these ran on an idle machine with 32 cores, as four networks side by side, six times each. They were mostly limited by their cores.

| Network | Rows | Cores | Round, in seconds | Receipt, median |
|---|---|---|---|---|
| Five operators behind 50 Mbit/s, without workers | 42,000 | 5 | 18.1, 18.1, 18.9, 22.0, 23.6, 24.2 | 0.36 to 1.8 s |
| With four workers each | 42,000 | 10 | 18.0, 18.2, 19.0, 19.9, 19.9, 20.8 | 0.31 to 0.92 s |
| Nine pools of two, 80 ms apart | 21,000 | 9 | 16.3, 16.9, 18.2, 20.2, 21.3, 25.0 | 0.29 to 1.0 s |
| 240 ms apart | 21,000 | 8 | 19.2, 20.2, 21.9, 24.0, 25.7, and one that the limit of 55 s for a whole run ended | 0.60 to 0.76 s |

## A flood at one worker

Three operators and two workers shared one core, and the generator had another. It sent to one worker for 10 s, without retries.

| Offered | Receipts | Slowest reply | The worker's peak memory | Result |
|---|---|---|---|---|
| 15,000 a second, in requests of 100 | 29,400 | 3.09 s | 374 MiB | The layout stayed, and the rounds had all shuffles. Half of the refusals took over 1 s, which misses their goal. |
| 6,000 single requests a second | 32,661 | Unknown | 756 MiB | The same. The generator fell 11 s behind, so its times say nothing. |

A peer's flood of batches at one worker was not run on processes. A worker takes at most twice its share of a source's quota, which `TestWorkerStoresOnlyValidBatchesWithinTheQuota` checks.

## The capacity is enforced

`TestOperatorsEnforceTheCapacityThatTheyReport` offers pools twice their `petrel_round_capacity_submissions`, in two labels of one round. Exactly that many get a receipt, and the others the reason `memory`.
The limit on time passes through the same search, and has only tests within one process.

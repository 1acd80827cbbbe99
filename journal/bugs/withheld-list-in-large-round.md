# An operator that serves only padding held a large round past its deadline

Status: fixed

In the simulation, one operator answers probes, signs its stage, and then sends no byte of its list. A firewall that blocks only its workers would do that.

| Rows | Healthy | With that operator |
|---|---|---|
| 600,000 | 18 s | 73 s |
| 2,000,000 | 58 s | Over 180 s |
| 6,000,000 on pools of four | 44 s | 157 s |

The operator passes the baseline and the diagnosis, so only its budget excludes it. At 600,000 rows the complaint came after 2.4 s, the witnesses waited 10 s for their relays,
the fifth accuser waited about 11 s more for its turn at the origin, and the budget took 20 s. All of those grow with the list. Backoff keeps the operator out of the next rounds.

Release 0.4.0 has it too: 152 s at 600,000 rows, and over 180 s at 2,000,000.

**Fix.** An overdue file of which nothing arrives spends its origin's budget in one step, and a relay that sends nothing gets no time to queue.
Those rounds now take 135 s at 2,000,000 rows, and 94 s at 6,000,000. [The journal](../large-round-failures.md#a-withheld-list) has the options. [Two such operators](several-withheld-lists.md) still miss the deadline.

The tests are the scenarios `operator serves only padding`.

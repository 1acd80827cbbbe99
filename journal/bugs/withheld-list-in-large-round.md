# An operator that serves only padding holds a large round past its deadline

Status: open

In the simulation, one operator answers probes, signs its stage, and then sends no byte of its list. A firewall that blocks only its workers would do that.

| Rows | Healthy | With that operator |
|---|---|---|
| 600,000 | 18 s | 73 s |
| 2,000,000 | 58 s | Over 180 s |
| 6,000,000 on pools of four | 44 s | 157 s |

The operator passes the baseline and the diagnosis, so only its budget excludes it. At 600,000 rows the complaint came after 2.4 s, the witnesses waited 10 s for their relays,
the fifth accuser waited about 11 s more for its turn at the origin, and the budget took 20 s. All of those grow with the list. Backoff keeps the operator out of the next rounds.

We have not built either of these:

- **Probing every worker** would find the firewall, but not an operator that withholds on purpose.
- **A budget of three steps** in place of five would cover four lying sources, now that chunks are verified. By calculation it saves 24 s at 2,000,000 rows, which is too little, and it takes that margin from honest operators on busy hosts.

`TestLargeRoundSurvivesAnOperatorThatServesOnlyPadding` is expected to fail.

# Why one slow worker slowed every round

## Problem

On R4, one machine in ten loses 20% to 70% of its CPU time to its host, for 10 to 30 s at a time. A round of 6,000,000 rows then took 49 s, where its healthy
hops and phases added up to about 34 s. We logged each column, each task and each sample of the link scheduler on nine operators with two 8-core workers. Those hosts were
about 1.4 times as slow as the earlier ones, and two workers could not take the burst in time, so the totals (64 and 87 s for 2.5 and 2.7 million rows; 9.9 and 11.3 s for 375,000) compare with nothing.

| Seen | Cause | Change |
|---|---|---|
| A worker with 45% stolen sent at 15 to 40 MB/s for 3 s, and another at 17 MB/s for 26 s. That stalled one hop for 19 s. | Its packets waited for the host, which all peers showed as a queue. The controller took the low delivery rate as the capacity. | [Stolen time excuses delay](link-scheduler.md#stolen-time) |
| The first shuffler needed 15 s for its input list, and its columns left 2.5 s apart. | That list was background work at every operator, also at the one that shuffles it. | Normal priority at the first shuffler |
| A slow operator's shuffle lagged 7 s behind its input, and its combination took 6 s for 1.2 s of arithmetic. | Nice values weigh threads, and three to five loops have eight each. The urgent task got about half of the machine. | While a shuffle or combination lags behind its input, each low-priority loop has one thread. |
| The fifth gate opened at 50.2 s, and the last combination began at 57.4 s. | Two operators were exempt from shares, since their processors had been measured during intake. They were among the first six gates, and then made eight shares of 1.3 s in turn. | The exemption is deleted. |
| In rounds of 375,000, combinations took 0.55 to 1.6 s for 0.1 s of arithmetic, with idle cores. | They waited for extra shares, which are made and sent after the gate. The cores had been idle during the cascade. | A shuffler with idle time prepares all nine shares, and sends them before its gate. |
| Hashing a finished list took 0.15 to 0.2 s at 187,500 rows a worker. | The 80 chunks that cross a range's end moved 7 MB over the LAN. | Ranges pass on the state of SHA-256. |

Idle shares regulate themselves. A slow operator makes the cascade long, which leaves time for them, and only a slow operator makes them necessary.
The five fastest operators make nine shares each either way, so a larger fixed number of default sharers would only move that work before the gate.

## Wrong guesses and rejected options

- **Missing pads.** We expected that a slow worker had not finished its pads during intake. None was missing in any first round.
- **A floor on the link rate** (240 MB/s) did not prevent the stall of 19 s. The lowered capacity also sets the pacing of sockets with a backlog, which the floor did not cover.
- **Wider nice values** (12 for verifying, 19 for background work) and **nine default sharers** ran only together with that floor. All combinations then began within 0.1 s of the fifth gate, but the
  slowest still took 1.6 s. Wide nice values would also starve an operator beside other programs, so we did not keep them.
- **A scheduler with one slot for each core** would be strict, but a task that waits for a peer must give up its slot. Tasks wait in six different places, and a liar could exploit any that we missed.
- **Ranges by measured speed.** In three earlier rounds, 26 workers averaged over 9% stolen. By eye, about half of them already showed it in the 8 s before the cutoff, and others
  only once the round loaded their host. New weights also move the rows that intake has already placed. Not built.
- **A sample sort** for the IDs and outputs took 0.50 to 0.57 s for 6,000,000 keys on eight busy cores, against 0.65 s for the merge sort. Mispredicted comparisons dominate both, so it was not kept.
  Reading a block of IDs before assigning their rows cut the input set's CPU time from 2.9-3.3 s to 2.4-2.8 s for 2,000,000 rows.

## What R4 showed afterwards

[pool-full-size.md](pool-full-size.md) has the rounds. No worker's link rate fell below its start again, at up to 60% stolen.

| Seen | Change | Its own gain |
|---|---|---|
| A column's exchange took 0.3 to 0.45 s and its write 0.1 to 0.35 s, in turn. | They are two stages of the pipeline. | At 6,000,000 rows the first shuffler's columns left 0.40 s apart, against 0.51 s on other hosts before. None at 750,000: see below. |
| A fast worker idled for 3 s during its proof, while the exchange of column B shared the link with eight downloads, and for 2 s before its gate. Extra shares then took 4 s after the fifth gate. | Shares are prepared on the cores that proving and verifying leave. An interrupted preparation keeps its segments. | Combinations began within 0.05 s of the fifth gate in one round of 3,000,000, against up to 4 s. |
| A slow shuffler received 190 MB/s of other files while it still had three columns to shuffle. | Those downloads wait for the end of its shuffle, and not of its input. | Not measured by itself |

**TCP was not the cause of slow hops.** Sixteen rounds of 750,000 rows ran on one network, with the variant changing each round. Seconds from cutoff to publication:

| Variant | Rounds | Mean |
|---|---|---|
| BBR; exchange and write in turn | 9.23, 9.20, 9.69, 7.84 | 9.0 |
| BBR; pipelined | 9.29, 9.08, 8.31, 8.36 | 8.8 |
| CUBIC; pipelined | 8.11, 9.92, 7.96, 9.34 | 8.8 |
| BBR restarted twice a second, and 1 MiB unsent in place of 128 KiB; pipelined | 9.52, 9.83, 7.78, 8.58 | 8.9 |

The stolen time explains more: the four rounds whose worst worker lost at most 17% took 7.8 to 8.1 s, and the six with over 40% took 8.3 to 9.9 s. The transport stays as it was.

**The coordinator's machine** used 4% more CPU time in its worker than the others, so a smaller range for it was not built.

**Moving verification to a faster worker** would send 96 bytes a row for 2.7 µs of work. On these machines the sender pays about 0.7 µs for that, and the link is needed for proofs
at the same time. We estimate 2 s of 45, for a second path through the verifier. Not built.

## Open

- A backlog is judged on each worker alone. A predecessor that feeds one worker and starves another keeps the first one's verifying and background loops at one thread each, until it is replaced as a source. Its cost to a round is not measured.
- Without the exemption, a simulated round of 60,000 with one operator at half speed takes 3.6 s in place of 3.1 s.
- Together, these changes gave [no measurable gain](pool-full-size.md#the-seventh-question) at 750,000 rows on hosts where a third of the workers were slow.

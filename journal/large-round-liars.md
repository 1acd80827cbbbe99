# Liars and failures in turn, in large rounds

No stated bound covers liars in a large round. [Earlier changes](large-round-failures.md#liars-in-large-rounds) had left a plan that went from 109 s to over 180 s, and three of 72 on pools that missed the deadline.
Those 72 were not stored, so we drew new ones. Times are simulated, with one run each.

## The plans

The 59 plans with 600,000 rows are all 29 stored plans of four liars, and 30 drawn ones. In the 48 on pools, four liars accuse everybody and claim offers.
A third give their proofs to one honest operator and fall silent, a third complain and relay nothing, and a third trickle to one receiver and claim to hold every file.

| Plans | Commit | Mean | Over 180 s | Exclude an honest operator | Largest honest charge |
|---|---|---|---|---|---|
| 600,000 rows | 0bf8c9cc | 77.3 s | 4 | 0 | 13.1 s |
| | With [the shorter step](real-step.md) | 75.1 s | 3 | 0 | 14.2 s |
| | 23ee00db | 74.9 s | 2 | 0 | 17.6 s |
| 6,000,000 rows | 0bf8c9cc | 115.4 s | 7 | **2** | 40.4 s |
| | With the shorter step | 115.3 s | 8 | 1 | 40.4 s |
| | And no charge while a file arrives | 113.9 s | 6 | 0 | 29.1 s |
| | 23ee00db | 112.8 s | 6 | 0 | 29.1 s |

**The plan of 109 s now takes 62 s.** We found it again by its times at the older commits. It fell with the changes to the probes and the sources, which we did not separate for it.

**Liars could still exclude an honest last shuffler.** They claimed its proof and its shares first, so the copies of its list started late. It then sent at its full rate, and was charged all the while because the list stayed behind schedule.
From 200,000 rows on, an origin is now charged only for the time in which its file arrives below the rate of eight copies. That plan went from 127 s with the exclusion to 99 s without.
The price is that a lying origin can first spend most of its short budget, and then send at that rate. We chose the rule with these 48 plans, so they are no independent sample.

## What still misses the deadline

| Plans | Cause |
|---|---|
| Six on pools | All have liars that trickle, claim every file and withdraw. In the one that we read, the liars' own stages and proofs were late in turn. Each exclusion took about 40 s and a new attempt 20 s. |
| One with 600,000 rows | Four liars withhold their lists, at 45 s each. That is [the open bug](bugs/several-withheld-lists.md). |
| One with 600,000 rows | Liars delay the decision and withhold last bytes, and an operator crashes. We did not read its timeline. |

Four budgets of 40 s and four new attempts of 22 s exceed 180 s by themselves. A smaller budget is no way out: honest operators were charged up to 29 s of it.

## Four failures in turn

The real run took 205 s. Its trace has, for each repeated attempt, 8 to 11 s until the first stage, 7 to 11 s for the other stages, and 10 to 12 s for the proofs and the exclusion. The machines computed for 67% of that time.
So we measured the most that two changes could gain. The second column has two thirds of the cores, which is about the speed of those machines.

| Change | Four in turn | With 5.3 cores a worker | One freeze after the proof |
|---|---|---|---|
| None | 124.4 s | Over 180 s | 66.4 s |
| Pads cost nothing, which bounds any use of waits for them | 120.9 s | 167.6 s | 65.4 s |
| No shares are prepared in a repeated attempt | 120.3 s | 167.1 s | 67.9 s |

**We built neither, and the goal of 120 s stays missed.** Real pads must be computed on cores that are busy, and [that made the round slower](large-round-failures.md#the-worst-moment).
The second gain is probably the model's own: it gives each prepared share a tenth of a proof's weight, whereas a real worker gives them only the cores that the proof leaves. It also costs the single failure, which is far more likely.
Five attempts of 30 s exceed the goal on those processors whatever the schedule does.

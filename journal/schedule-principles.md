# Rebuilding the schedule on five principles

## Problem

Bug fixes had left `cascade.round` with 64 methods, and the schedule with 2,500 words of rules. Epochs were scored with four kinds of points, and two separate
mechanisms measured speed. We wanted five rules that predict the behaviour, without a slower round.

All times are simulated seconds from the cutoff. Nothing here was measured on a cluster. "Slower" and "faster" mean by over a tenth.

## Method

`TestSearch -record` stores plans with their times, and `TestBaseline` replays them at another commit. A seed fixes a run exactly, so a change that keeps the behaviour
keeps the time to the millisecond. That checked the split: of 218 plans, 192 had the same time afterwards, and all but the restart plans stayed within 1% or became faster.
Any change of the random sequence moves single plans by much more than a tenth, in both directions. We therefore ran each slower plan again with eight other seeds, and compared the means.

## What each principle gained

| Principle | Change | Gain |
|---|---|---|
| 1. Only a quorum excludes | Unchanged, now `exclusion.Set` | None in time |
| 2. One total of delay | Replaces four scores, six observations for each epoch, and the readmission in every sixth epoch | 137 `moving-restarts` plans: mean 32.0 to 25.2 s, and 15 to 10 missed deadlines. With all other changes, 26.6 s and 11. |
| 3. One measurement | One report, one runner and one comparison replace two of each | None in time: the plans of one slow operator kept their times exactly |
| 4. Silence is a crash | A peer counts as stopped although two operators still hear it | 111 `one-failure` plans, mostly partial cuts: mean 4.06 to 3.70 s, and 7 misses to 0 |
| 5. Verified chunks | [Built later](verified-chunks.md), and replaces the private copies | The bound falls by 2.1 s, and 26 framing plans from 15.9 to 14.7 s |

`round` has 8 methods, and the largest type 34. We had expected 500 to 800 fewer lines, and were wrong. Without comments and imports, the code grew from 4,007 to 4,438 lines.
The package boundaries need accessors, the rules for [large rounds](large-round-waits.md) are new, and the private copies remain.

## The total of delay

Totals are in budgets, and not in seconds. In seconds, a grown budget would raise the total that sets the growth, so the waits would double in each epoch.

Three versions were wrong:

- **Twice the quorum's total, exclusive.** Four operators that were cut off during the probes had half a budget each, and a blocked one had one budget. It was readmitted: 4.9 to 13.0 s. The limit is now inclusive.
- **Storing only from 20 s on.** 16 of 100 `moving-restarts` plans became slower, some from 15 s to over 130 s. The points had counted a restarted process's own signed accusations, which its peers relay back,
  and so had restored its memory by accident. Storing from the second epoch on repairs that. Storing from the start, or once half a budget is spent, was no better on the whole.
- **Only a factor of two.** Deriving the bound again showed that lying sources can waste four fifths of an honest budget, which would hide a liar's whole budget. More whole budgets than the quorum now suffice too.

Without the sixth epoch, four wrongly judged peers and one that keeps withdrawing could block a round for ever. So an outlier's total decays by 7/8, which readmits it after seven epochs. [That was replaced later](bugs/restarts-in-turn-block-round.md).
Backoff still has a counter of its own, because it outlives the round. The stored record of 0.4.0 is converted when it is read.

The scenario for early restarts first used a plan with a restart every 1.8 s. It took 14 s, and then missed the deadline after an unrelated change. With other seeds, 0.4.0 misses it in 1 of 8 runs, and this schedule in 2. [A review](reviews/schedule.md) with 24 seeds found 2 and 13.
That is [the open bug](bugs/restarts-in-turn-block-round.md) of restarts in turn. The stored scenario has a restart every 3 s: 118 s without the storing, and 23 s with it.

## Directed searches before removing a mechanism

| Mechanism | Search | With, and without it | Decision |
|---|---|---|---|
| Waiting in odd epochs | 60 plans of short pauses or cuts in turn, up to 400,000 rows | One plan took 35 s, and over 180 s | Kept, with that plan as a scenario |
| Alternating, in place of waiting in every later epoch | 300 moving faults | 15 and 21 missed deadlines | Kept |
| Exempt sharers | 80 plans with unequal processors | 10 were slower, and none faster | Kept |
| No charge during an earlier decryption | 100 plans that fail after a proof on slow processors, 126 framing plans, and 28 searches of 12 steps | No time differed by over 1%, and nobody was framed | Removed, and [restored](reviews/schedule.md) for the margin of honest budgets |

## The partial cut

A larger self-test shifted a stored plan to 5.24 s, against a limit of 5 s. An operator that one peer still heard took two stall timeouts to exclude. By then all its proofs had arrived, and two chains competed for links and cores.

We first let the new chain's verification wait for the earlier chain. That left 4 to 9 misses in 111 plans, against 7, and slowed four failures in turn by up to 55%. We dropped it.

Tolerating two operators that still hear the peer removed all 7, and the two plans that had been expected failures. Four liars now need two stalled honest links, in place of four, to get the short timeout.
One stalled link still gets the long one. The bad moment for a cut has moved, and not vanished: some plans went from 3.5 to 4.4 s, and a new search found [one of 5.09 s](bugs/loosened-tests.md).

[A review](reviews/schedule.md) restored the rule of 0.4.0, and made partial cuts fast by avoiding an idle source instead. The figures of this entry are from before that.

## Against 0.4.0

All stored plans and scenarios pass with their limits, and so do the seeds 0 to 14,999.

| Plans | Count | Slower | Faster | Still slower over eight seeds |
|---|---|---|---|---|
| Stored, drawn, and found by searching 0.4.0 | 1,914 | 40 | 112 | 6 |
| Found by searching this schedule, 14 steps each | 223 | 30 | 13 | 12 |

So the goal that no round be slower is missed. In the first row, no family's mean rose by over 0.3%, or its slowest round by over 2.1%, and missed limits fell from 23 to 16.
Of the second row's 12, ten have cuts. For three of those we checked the cause, which is the earlier exclusion. The worst went from 5.5 to 8.2 s, within its limit of 10 s.
Four further plans miss their goal with both schedules alike. They have five faults: four liars and a restart.

## The bound

We went through each term of [the bound](../docs/security.md#how-long-malicious-operators-can-delay-a-round) again. It stays 174.8 s, and the aim of 120 s is missed.
The removed exemption never applied to a late round, the tolerated pause is below the timeout at that size, and allowances and budgets are unchanged.
The decision alone takes 82.3 s of it, so 120 s would leave the mix 38 s, in place of 92.5 s. The disputes and the proofs alone take 46 s. That aim needs a shorter batch timeout, or fewer repeated attempts.
[Verified chunks](verified-chunks.md#the-bound) later lowered it to 172.7 s.

## Against 0.4.0 again

We repeated the 1,914 plans after verified chunks, the stored link rate, and the new assignment of slices.

| | Slower | Faster | Missed limits |
|---|---|---|---|
| The rebuilt schedule | 40 | 112 | 16, and 23 with 0.4.0 |
| With those changes | 47 | 146 | 11 |

**So the goal that no round be slower is still missed.** No family's mean rose by over 1.2%. That of `moving-restarts` fell from 32.0 to 20.1 s, and that of `large-round` from 105 to 95 s.

An earlier pass had 49 slower plans. With four seeds each, 25 of them stayed slower on average, and we read the timelines of 15:

- Most are races that either schedule can lose. One plan takes 5.4 s with one seed and 21 s with three others in 0.4.0, and now 21 s with all four.
  In another, the round's only diagnosis starts 0.5 s earlier, and the slow link is then not found: 4.3 to 9.8 s.
- Two plans were fixed by [ending the relays after wrong bytes](verified-chunks.md#what-went-and-what-stayed).
- One processor at half speed costs 3.6 s in place of 3.1 s. That is the price of [deleting the exempt sharers](slow-workers.md), which cost more on real machines.
- Four disputing liars reach 95 s in place of 85 s, with every seed.
- One plan of restarts takes 32 s in place of 22 s with every seed, because a blocked operator lacks its fifth accuser in the second epoch.

The largest new differences of the last pass, in `mixing-liars`, are from 13.4 to 23.2 s and from 29.4 to 43.4 s. Both are within that family's limit of 45 s. In each, the liars are excluded in another order, and so spoil more attempts.

With these changes, the seeds 0 to 13,381 passed before we stopped a run of 15,000. A search of 72 plans in nine families, with 14 steps each, missed no limit and excluded no healthy operator.
Those plans were not compared with 0.4.0.

## A fresh comparison, with a control

After [the changes for large rounds](large-round-failures.md), we drew new plans and ran each with both schedules. The control runs 0.4.0 against itself, with another seed for the same faults.

| Plans | Count | Slower | Faster | Still slower over six seeds |
|---|---|---|---|---|
| Drawn from all 16 families | 888 | 25 | 63 | 5 |
| The control: the same plans, 0.4.0 against itself | 888 | 43 | | |
| Found by searching this schedule in 11 families, 14 steps each | 176 | 17 | 12 | 3 |

**The goal that no round be slower is still missed, and 0.4.0 misses it against itself.** A single run decides nothing where a race picks one of two outcomes: one plan takes 5 s or over 180 s with either schedule, by its seed.
Among the drawn plans, no family's mean rose by over 2.2%. None of the 36 plans of `large-round` was slower, so the wait for a paused operator needs no exception.

| Cause of a lasting difference | Plans | Factor | Decision |
|---|---|---|---|
| An operator that was down during the diagnosis counted as slow for 10 s after its return, and its shares were not fetched. Release 0.4.0 avoided that by accident, through its exception for peers of 0.2.0. | 3, before the table above | 1.08 to 1.25 | Fixed: a restart ends the result. They now have 0.91 to 1.01. |
| A slow or lying operator completes its list, and so stays for longer. We attribute that to the chunks that a change of source now keeps. | 2 | 1.14, 1.19 | Kept |
| The diagnosis happens to catch flooding liars in 0.4.0. | 3 | 1.16 to 1.20 | Kept. Both schedules have both outcomes. |
| Moving cuts meet a fifth accusation 0.2 s later, which starts a new epoch. | 1 | 1.23 | Kept |
| Not found | 2, with liars | 1.14, 1.44 | |

One drawn plan of `moving-beside-outage` misses the deadline with both schedules and all six seeds. Three operators are down, and one of the other six restarts every 4.6 s, so that each process has passed its release wait for only its last 3 s. That is [an open bug](bugs/alternating-restarts-block-release.md).

The seeds 0 to 14,999 passed on commit 5dde41a6. After three later changes for large rounds, 0 to 7,999 passed on cb3b9246, and 8,000 to 11,499 on 7b6ada04, with all stored plans and scenarios.

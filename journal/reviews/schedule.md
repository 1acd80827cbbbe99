# Review of the rebuilt schedule

A model that wrote none of the schedule made this review. All times are simulated, for nine operators, 60,000 rows and 1 Gbit/s. Nothing ran on hardware.

## Does the page predict the behaviour?

The reviewer read only [the schedule's page](../../docs/design/schedule.md), wrote down three predictions, and then ran each case with three seeds. A healthy round takes 2.6 to 2.7 s.

| Case | Prediction | Result |
|---|---|---|
| A shuffler crashes during its proof | Only it is excluded, its successors shuffle again, and the round takes 1.5 to 2 s longer | The same, but 1.2 s longer. The new shuffles overlap. |
| A shuffler trickles its list | Only it is excluded, its successors shuffle again, and the round takes 4.5 s longer | The same, but 8.2 to 8.6 s longer |
| The link between two neighbors is cut at the cutoff | Nobody is excluded, no signed stage is repeated, and the round takes 0.4 to 0.8 s longer | The same, and 0.6 to 0.7 s longer |

The page misled in the second case. It gave a file an allowance of one step "or more", but a disputed list has the time for eight copies before the budget starts to run.
It now states that allowance, the resulting 8 s, and the time of a healthy round.

## The short timeout: weaker than in 0.4.0, and restored

The schedule had counted a peer as stopped although two operators still heard it, and the detector's test had been changed to match. We let four liars accuse an honest
shuffler just as its links to them and to some honest peers stalled for 0.6 s. Two stalled honest links got it excluded, where 0.4.0 needs all four.

No threshold gives both properties, because an operator cannot tell four liars from four cut links. Restoring the rule alone took three stored plans to 5.03, 5.24 and 5.24 s, against a limit of 5 s.
Their timelines showed that the late exclusion was not the cause. The last list travels around the ring, and the operator behind the cut waited 1.05 s before it left its silent relay.
The exclusion then arrived just before the chain was complete, and two chains competed.

Changing a source excludes nobody, so it needs no confirmation from the peers. A peer that is idle for one stall timeout is now avoided as a source, and accused by the rule of 0.4.0.
The table has one partial cut (seed 53, operator 3 hears only operator 8) at twelve moments from 0.5 to 1.2 s after the input is opened.

| Rule | Mean | Slowest | Over 5 s |
|---|---|---|---|
| 0.4.0 | 4.73 s | 5.51 s | 2 |
| Two operators may still hear the peer | 4.10 s | 5.09 s | 1 |
| The rule of 0.4.0 again | 4.75 s | 5.45 s | 4 |
| The same, and idle sources are avoided (chosen) | 3.62 s | 4.54 s | 0 |

The plan of 5.09 s had been left out of the tests when their expected failure was deleted. It takes 3.19 s, and is now a stored plan.

**Cost.** Some cuts that need an exclusion again take one more stall timeout. Of 144 drawn plans of six families, five became slower by over a tenth with both restorations, and none missed a limit.
The mean of `moving-faults` rose from 12.27 to 12.58 s, and that of no other family by 1%. The tests are `TestLiarsAndStalledLinksExcludeNoHonestShuffler` and the detector's test of 0.4.0.

## No charge during an earlier decryption: weaker, and restored

The exemption had been removed because no round's time changed and nobody was framed. But its purpose is the margin of an honest budget, which neither number shows.
We took the stored plan that had led to it, and moved the liar's withdrawal over 15 moments. Without the exemption, an honest shuffler was charged up to 0.97 s, and 1.30 s
in a shorter form of the plan. With it, the charges were at most 0.12 s. Nobody was excluded either way, but the bound assumes that lying sources may use four fifths of that budget.
The test is `TestDecryptionOfAnEarlierChainCostsHonestShufflersNoBudget`.

## The replaced plan of early restarts: no change of code

The scenario is new, so no test of 0.4.0 became weaker. Its first plan has three operators that serve no files, and a restart of another one every 1.76 s.

| Plans | Unpublished at 180 s with 0.4.0 | With this schedule |
|---|---|---|
| The first plan, 24 seeds | 2 | 13 |
| 20 plans of that form, with random roles and a restart every 1.55 to 2.5 s | 6 | 3 |
| The stored plan, 12 seeds | 0, all within 23 s | 0, all within 23 s |

So the first plan is much worse than the author's eight seeds had suggested, and plans of its kind are not. In its slow runs, the epochs fall into step with the restarts, and the same
exclusions repeat every 10.6 s. In the one such run of 0.4.0 that we read, an accusation of a restarted operator broke that cycle.

We suspected the decay of the totals, which readmits the blocked operators for good after about 40 s. Keeping the totals, and readmitting in one of eight epochs, lowered the misses
from 6 to 4 of 12 seeds, and left them at 3 of the 20 plans. We dropped that. The plan belongs to [the open bug](../bugs/restarts-in-turn-block-round.md) of restarts in turn.

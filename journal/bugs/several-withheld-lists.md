# Several operators that serve only padding hold a large round past its deadline

Status: open

This remains of [the withheld list](withheld-list-in-large-round.md). In the simulation, each such operator costs 77 s at 2,000,000 rows on single machines, and about 50 s at 6,000,000 on pools of four.
So two miss the deadline in the first case, and take 146 s in the second. Backoff keeps them out of the next rounds.

Of the 77 s, the fifth accuser waits 36 s for its turn at the sender, which may be serving the receiver and three other witnesses first. Nobody can check that claim, since those four may be malicious.
A small share of the sender's link for every witness would show a withheld list at once. The link scheduler has only strict priorities, and a sender could serve just that share.

Counting only the earlier witnesses that have not accused the sender would gain little, because their accusations come one after another.
Their unsigned lists of failed sources come sooner, but a liar could show the sender another list.

All these times are multiples of the step. [Probes on cold connections](../real-step.md) had made that up to three times as long, and one such operator then missed the deadline at 2,000,000 rows.

`TestLargeRoundSurvivesTwoOperatorsThatServeOnlyPadding` is expected to fail.

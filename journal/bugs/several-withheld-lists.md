# Several operators that serve only padding hold a large round past its deadline

Status: open

This remains of [the withheld list](withheld-list-in-large-round.md). In the simulation, each such operator costs 77 s at 2,000,000 rows on single machines, and 48 s at 6,000,000 on pools of four.
So two miss the deadline in the first case, and take 140 s in the second. Backoff keeps them out of the next rounds.

Of the 77 s, the fifth accuser waits 36 s for its turn at the sender, which may be serving the receiver and three other witnesses first. Nobody can check that claim, since those four may be malicious.
A small share of the sender's link for every witness would show a withheld list at once. The link scheduler has only strict priorities, and a sender could serve just that share.

All these times are multiples of the step. Real probes can [underestimate the link](../large-round-failures.md#the-step-on-real-machines), which lengthens them.

`TestLargeRoundSurvivesTwoOperatorsThatServeOnlyPadding` is expected to fail.

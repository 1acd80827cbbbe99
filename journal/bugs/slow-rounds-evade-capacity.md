# Admission overlooks a backlog of small, slow rounds

Status: open

**Found by** the [promise check](../promise-check.md#release-050-on-separate-machines), on nodes with one core and rounds of 10 s.

**Symptom.** Operators gave receipts while their rounds were 150 s behind. The rounds of 1,640 receipts' labels were published 203 to 253 s after their cutoffs. None was lost.

**Cause.** The forecast counts an observed time only up to `maxSlowdown`, 16 times the measured time for a row, so that one stalled round does not close the intake. Those rounds took 100 or more times that.
So each waiting round counted as about 2 s. The other rule, `late_rounds`, refuses only once a round is 180 s late. The model of `capacity_test.go` gives 246 s for similar figures.

It needs rounds that take longer than their duration, at under a sixteenth of the measured speed. We infer that requests starved the mix, which runs at a low priority, but we took no profile.

**Fix.** None yet. With a `maxSlowdown` of 1,000 the model meets the deadline, and the other tests of the forecast pass. We did not measure what that refuses after an outage, when the cap matters.
Counting the age of the oldest pending round once several consecutive rounds were slow would separate the two cases.

Expected failure: `admission.TestBacklogOfSmallSlowRoundsMeetsTheDeadline`.

# Another worker's ranges hid a lost charge, and a withdrawal was paid twice

Status: fixed

**Found by** [a second review of the outbox](../reviews/payout-outbox.md#second-review), before any release. A worker staged a round, and found every input charged. While it verified, a restore took one charge and the staged ranges.
A second worker staged the round again, and stopped at the uncharged input. The first then paid the round. The paid submission had no row, so its outcome was `expired`, and its device would withdraw again.

**Cause.** Release 0.4.0 looked at the charges in the commit. The outbox does so earlier, and the commit only counted the ranges, whoever had written them.

**Fix.** With each range, the store writes an empty row under a random ID, which the loop draws for each pass over a round, and the commit counts those. A database that has them also has the charges that it saw.
Input rows of its own for each store would need no marker, but a worker that restarts at an uncharged input would add 70 bytes a row each time.
The first fix drew the ID once for each store object. Two loops on one object then shared the markers, and paid in the same way, in both SDKs.

**Cost.** One statement in the commit, and one row for each 1,000 inputs.

**Test.** `payout.TestOutbox`, cases `RangesOfAnotherWorker` and `RangesOfAnotherLoop`, and the same cases in `payout-outbox.test.js`.

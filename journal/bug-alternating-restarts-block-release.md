# Alternating restarts blocked the release

Status: fixed

An independent model tester of stalls restarted two operators in turn, with three others down. No process lived for the 20 s of the release wait, so the round was never decrypted.

**Failed attempt.** Commit 41fa92d stored the time listened, and let a restarted process release after `release_delay` + 1.5 s more. An independent model reviewer
described a schedule with two restarts and one lost decision in which both sides of a fork might then decrypt, and we undid it. It also did not help processes that lived for under 11.5 s.

**Fix.** The wait of one process is unchanged. Beside it, an operator stores a total of the whole seconds in which it has waited and heard four peers, and releases at 60 s.
It broadcasts its decision with each counted second, so no single lost message matters. One summary of another decision voids the total, also for later processes.
So a second input set needs a minute of running time in which no report of the other side arrives. One process needs only 20 s of that.

**What it gives up.** A process that always restarts before a message from the other side arrives now decrypts after a minute, where it used to wait for ever. It cannot tell that
from three crashed peers, so no rule can meet the deadline and avoid it. That is the isolation of [the open bug on forks](bug-fork-decrypts-two-sets.md).
A malicious operator can void the total with a false summary. A round with liars and endless restarts then waits as it did before.

**Cost.** While a round waits, each operator syncs one small record and sends eight copies of the decision every second. Rounds with seven timely confirmations do neither.

**Tests.** `simulation.TestRestartsWithinReleaseDelayDoNotBlockRelease` was the expected failure. Its rounds take 69, 85 and 118 s for lifetimes of 17, 10 and 6 s.
The fork tests with restarts had little power, because the simulated liars completed no chain for an operator that had withdrawn. They now fail as soon as two input sets are released.
`TestForkWithShortLivedProcessesDecryptsNoSecondInputSet` fails in 4 of 8 seeds if summaries void nothing.

# Restarts within every `release_delay` block the release

Status: open

An independent model tester of stalls restarted two operators in turn, with three others down. No process lived for the 20 s of the release wait, so the round was never decrypted.
That case is fixed for processes that last for `release_delay` + 1.5 s, and the tester's script now publishes.

**First attempt.** Commit 41fa92d stored the time listened, and let a restarted process release after `release_delay` + 1.5 s more. An independent model reviewer
described a schedule with two restarts and one lost decision in which both sides of a fork might then decrypt, and we undid it.

**Fix.** The wait of one process is unchanged. Beside it, an operator stores a total of the whole seconds in which it has waited and heard four peers, and releases at 60 s.
It broadcasts its decision with each counted second, so no single lost message matters. One summary of another decision voids the total, also for later processes.
A process adds its seconds only once it has run for that long, which is one message delay and the time between two summaries.

**Second attempt.** Commit 2c62d6e lacked that last condition, so that any lifetime would do. An independent model reviewer then got two sets decrypted on real processes, with four liars,
lifetimes of 4.6 s and links of 0.98 s. A new connection needs five message delays, so no summary arrived. The simulation has no connection set-up, and had missed it.

**What remains.** A process that ends within `release_delay` cannot tell three crashed peers from three slow ones that hold another decision. It can wait or it can leak, and it waits.
A malicious operator can also void the total with a false summary, so that only processes of 20 s release.

**Cost.** While a round waits, each operator syncs one small record and sends eight copies of the decision every second. Rounds with seven timely confirmations do neither.
Processes of 11.5 to 20 s now need a fork's messages within their lifetime, where they used to wait for ever.

**Tests.** `simulation.TestAlternatingRestartsDoNotBlockRelease` has lifetimes of 12 and 17 s. `TestRestartsWithinReleaseDelayDoNotBlockRelease`, with 10 s, is expected to fail.
The fork tests with restarts had little power, because the simulated liars completed no chain for an operator that had withdrawn. They now fail as soon as two input sets are released.
`TestForkWithShortLivedProcessesDecryptsNoSecondInputSet` fails if summaries void nothing, or if young processes count.

# The margin counted an operator that slowed down during a backlog

Status: fixed

**Found by** seed 204820 of the simulation. It was not tried on real processes.

**Symptom.** An operator became 100 times slower while rounds were queued, and status still counted it 15 s later. After the one crash that the margin allowed, a round missed its deadline.

**Cause.** [The self-test](margin-too-high.md) pauses while a round is mixed, and in a backlog one always is.

**Fix.** It resumes once the next round has waited for 10 s.

**Cost.** In a backlog, the rounds' own jobs can delay the self-test, so busy operators can count as slow until 30 s after its end.

**Test.** `simulation.TestOperatorThatSlowsDownDuringABacklogIsReported`. The seed passes too.

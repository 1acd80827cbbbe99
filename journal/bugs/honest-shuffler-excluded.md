# Honest operators are left out of the shuffles

Status: open

Model reviewers and the search for the slowest round found several ways. An independent model tester found one that needs no fault: on eight cores, `petrel demo --submissions 63419` had eight shuffles in 5 of 9 runs.

**Fixed: shared cores.** We logged every accusation in three such demos on four cores. In one, the diagnosis excluded an operator that had moved 13 MB/s for half a second, although each shuffle
took twenty seconds by the quorum's own measurement. In another, three operators accused one that had been silent for 1.5 s. Both limits ignored how slow the quorum itself was.
An operator is now a bottleneck only if it needs longer for a list than the quorum needs for a shuffle. On such processors, a silence of up to 6 s is no cause for an accusation either, so a crash there takes that long to exclude.
The tests are `TestLinkThatOutpacesTheShufflesIsNoBottleneck` and `TestSharedCoresExplainAShortSilence` in package `cascade`.

**Changed: six shuffles on 16 cores.** One of three fault-free demos of dc92257 [had six shuffles](../fix-costs.md), and left no log. We had one core, and scaled the demo and its row limits down by seven.
Nobody was excluded in those few runs, but the demos ran a diagnosis, because operators that share their cores look idle and stalled. It judges half a second in which all nine compete for the cores and the disk.
Its rule for disks had not been scaled, and the checkpoints of 0.4.0 now sync during the mix, so one slow sync at three operators would explain the run. That is a guess.
An operator now starts no diagnosis if the quorum needs over a second for a shuffle. On such processors, a bottleneck that appears after the probes costs its wait budget. The test is `cascade.TestSharedCoresStartNoDiagnosis`.
Since then, [all eight demos](../fix-costs.md) on 8 and 16 cores had nine shuffles, against four of eight with 0.3.0.

**A marginal test.** `TestEvenlyOverloadedNetworkSkipsNobody` excluded an operator in 1 of 24 seeds, so unrelated changes could break it. The model began a slow download anew at each change of source, where a real one resumes.
With resumption in the model, none of 40 seeds excludes anybody.

**Fixed: blame for others' bytes,** in [the entry on private copies](stale-private-copy.md), and **a late heartbeat after false accusations,** in [its own entry](false-complaints-test-flaky.md).

**Open: a pause.** An operator that is silent for 1.5 s, or for 0.4 s in a large round, is still left out of that round. Until it returns, a pause looks exactly like a crash. Any timeout only moves that limit, and
delays every round with a real crash by as much, so we tried no longer one. Every chain still has five shufflers. Rounds of several hundred thousand rows now [wait up to 6 s](../large-round-waits.md).

**Open: four liars, before the round is late.** They withhold a list from everybody, so that honest relays and holders stall too and count as failed. Its receiver tries six sources, completes a prefix
that no hash has covered, and needs the whole list again. With its charges from an earlier attempt, that spends its budget. [A search](../reviews/release-keys.md#the-schedule) found this plan right after two
similar ones were fixed, so there are probably more. Four honest shufflers remain. A late round has no relays and deletes such a prefix.
The exclusion also gives the liars a second epoch, which [the bound does not cover](../../docs/design/delay-bound.md#if-an-honest-shuffler-is-excluded-early).

**Open: the bound.** The 175 s are unchanged, and still assume the reference cluster. The burst on 25 operators that once excluded two of them has not been run again.

`TestShortPauseExcludesNoShuffler` and `TestLiarsExcludeNoHonestShufflerBeforeTheRoundIsLate` in the simulation are expected to fail.

# Pruned rounds and a paused operator held up the monitor

Status: fixed

An independent model tester of the audit tools found it on release 0.3.0. With one operator paused, each pruned round cost 20 s, and the operators meanwhile pruned the rounds that the monitor could have verified.

The request for manifests had a grace period only after a valid answer, and the monitor went through the rounds in order.

A pruned round now leaves the loop of new rounds at once; see [the related bug](one-operator-stops-monitor.md). After a quorum of `pruned` answers, every download gives the other operators 3 s, or 0.5 s if they have failed before. Retries ask the mirror first, and the rounds of an ended network whose operators are gone go there directly.

Cost: the last holder of a pruned round is missed if its manifest takes longer than that. Test: `TestPrunedRoundsAndAFrozenOperatorDelayNoLaterRound` in `cmd/petrel`.

The tester's reproduction passed with `prune_last_copy = true` added to its set-up, which operators now need before all of them prune a round.

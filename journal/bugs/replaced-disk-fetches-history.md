# A replaced disk could still fetch a peer's whole history

Status: fixed

An independent model tester of the operator's tools found a race in [an earlier fix](small-operator-faults.md). During a mirror's outage, an operator with `retention` fetched all 23 transcripts that it had pruned, in 2 of 4 disk replacements.

Pruning gives up a missing round that a peer keeps for good, but backfill could store it first. Pruning then waited for the mirror at that round, so every later one was fetched.

Backfill now leaves such a round to pruning, unless pruning already waits at a stored one. The tester's script then fetched none in 6 replacements.

Another model tester then saw it in 2 of 4 replacements among three operators. The rule had two gaps: a fetch could precede the peers' inventories, and an old round looked recent while the later headers were still arriving.
Backfill of such a round now waits for a quorum's inventories, and also takes its age from a permanent holder's later rounds, if the clock agrees. That script then fetched none in 4 replacements. A permanent holder that is outside that quorum, or still scans its archive, is not covered.

The cost is a logged warning for each round that backfill reaches first.

Tests: `archive.TestBackfillDoesNotOvertakePruningDuringAMirrorOutage` and `TestCatchUpFetchesNoHistoryDuringAMirrorOutage`.

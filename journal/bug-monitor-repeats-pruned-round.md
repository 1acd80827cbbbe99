# A stopped monitor can call a verified round unverified

Status: open

**Found by** an independent model tester of the operator's tools, as a cost of [an earlier fix](bug-monitor-restart-skips-other-transcripts.md).

**Symptom.** The monitor reports a round as `verified`, and stops before it has checked that round's other transcripts. The operators prune the round before the next run, which then exits with 4 until it gets `--from` or `--mirror`.

**Cause.** The state saves such a round like an unverified one.

**Why it is open.** A mark in the state would separate the two, but changes its format, and was not tried. The earlier fix stays, because its bug lost a finding silently after any restart, while this one needs a stop about as long as `retention`, or one across a network's end.

**Expected failure.** `TestVerifiedRoundStaysVerifiedAfterAStopAndPruning` in `cmd/petrel`.

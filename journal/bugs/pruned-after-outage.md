# A round published after an outage was pruned at once

Status: fixed

**Found by** an independent model tester of disks.

**Symptom.** With a retention of 60 s and an outage of 100 s, all operators pruned the delayed round 0.7 s after its publication, and a running mirror lost its place.

**Cause.** Expiry compared round numbers only, and the overdue empty rounds were published together.

**Fix.** An operator that wrote a transcript before its publication keeps it until a round is published whose cutoff is a whole retention after that time. Published
rounds still drive expiry, so a clock that jumps ahead deletes nothing. A fetched transcript still expires by its number. Its local publication time is that of the
catch-up, and would make a restored operator keep up to twice as much.

**Cost.** One more transcript is kept in normal operation. Pruning goes in order, so after a late publication it pauses for up to one retention.

**Test.** `archive.TestRetentionCountsFromPublication`.
The tester's script was run with `prune_last_copy = true`, since its operators would otherwise prune nothing.

# A restart gave up transcripts that had no permanent copy

Status: fixed

**Found by** an independent model tester of operating procedures.

**Symptom.** All operators had a retention, and [pruning waited for a mirror](pruning-strands-payout-worker.md). An operator that replaced `data/rounds`, or restarted during its
backfill, never fetched the rounds past retention. Eight replacements that `status` allowed left one copy.

**Cause.** A start derived the first retained round from the retention. It took each earlier transcript that was missing for pruned, without the check for a copy.

**Fix.** `rounds/.first-retained` holds the first round that pruning has not given up, and a start goes on from there. An empty directory starts at round 1. One of an earlier release
starts from its retention, because it would otherwise fetch all that it has pruned.

**Cost.** One synced write for each pruned round.

**Tests.** `archive.TestRestartGivesUpNoTranscriptWithoutAPermanentCopy`, which fails without the fix, and `archive.TestPrunedTranscriptsAreNotFetchedAgain`.

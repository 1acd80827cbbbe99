# Small wrong reports

Status: fixed

The project's own journal recorded these four limits.

**The monitor missed one operator's bad transcript** (fixed). It stopped at the first valid one. A separate loop now verifies every transcript of the 16 latest rounds whose manifest differs, once, and repeats `verified` after an `invalid`. Cost: one more download and up to eight more verifications of a round (not measured). Test: `TestMonitorReportsTheInvalidTranscriptOfOneOperator` in `cmd/petrel`.

**A crash could change `published_at`.** The archive served a round before its record was durable. The fix syncs the record first, for the about 3 ms that [the backfill's entry](../backfill.md) measured. Test: `TestRoundIsServedOnlyWithADurableTime` in `internal/service/archive`.

**A crash within 0.5 s turned the evidence of a lost receipt into a warning** (fixed). The entry now stores the acks before it issues the receipts, which adds one group commit to each reply (not measured). Test: `TestAcksOfReceiptAreStoredBeforeItIsIssued` in `internal/machine/intake`.

**A crash between a round's publication and the end of its audit skipped that audit** (fixed). The step that records the publication now also marks the audit as unfinished. The label's batch headers and IDs stay in the store until the audit has ended, and a new process repeats it. Cost: two small writes for each round. Test: `TestInterruptedAuditYieldsItsEvidenceAfterARestart` in `internal/service/admission`.

**The TypeScript verifier's scratch directory outlived SIGKILL** (fixed). Each download is now one temporary file without a name, which the worker threads read through its descriptor. Both SDKs create such files with `O_TMPFILE` on Linux: a tester had once found a Go file that a kill left between its creation and its removal. Elsewhere, that instant can still leave an empty file. Cost: nothing removes the directories that release 0.3.0 has left. Tests: `sdk/typescript/test/verify-scratch.test.js`, and `TestScratchFilesNeverHaveAName` in `client`.

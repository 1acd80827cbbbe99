# Small wrong reports

Status: open

The project's own journal recorded these four limits.

**The monitor missed one operator's bad transcript** (fixed). It stopped at the first valid one. A separate loop now verifies every transcript of the 16 latest rounds whose manifest differs, once, and repeats `verified` after an `invalid`. Cost: one more download and up to eight more verifications of a round (not measured). Test: `TestMonitorReportsTheInvalidTranscriptOfOneOperator` in `cmd/petrel`.

**A crash could change `published_at`.** The archive served a round before its record was durable. The fix syncs the record first, for the about 3 ms that [the backfill's entry](backfill.md) measured. Test: `TestRoundIsServedOnlyWithADurableTime` in `internal/service/archive`.

**A crash within 0.5 s turned the evidence of a lost receipt into a warning** (fixed). The entry now stores the acks before it issues the receipts, which adds one group commit to each reply (not measured). Test: `TestAcksOfReceiptAreStoredBeforeItIsIssued` in `internal/machine/intake`. By reading, a crash between a round's publication and the end of its audit still skips that audit. The receipt's holder can prove the loss regardless.

**The TypeScript verifier's scratch directory outlives SIGKILL** until its next run removes it.

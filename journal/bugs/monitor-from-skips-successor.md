# A leftover --from made the monitor skip the successor's rounds

Status: fixed

An independent model tester of the operators' tools found it on release 0.3.0. With the old network's `--from` and the successor's file, `monitor --once` verified nothing and exited with 0. A later `--from 1` changed nothing.

The state took any `--from` as its next round, and never lowered it.

A round more than one after the open round is now refused. The state also records the last `--from`, and a lower one starts verification there again. A state of release 0.3.0 lacks that record, so it shows only rounds that were skipped at its first run or are still unpublished.

Cost: `monitor.json` gains the member `first_round` after a rerun with `--from`, and release 0.3.0 then refuses it. Tests: `TestLowerFirstRoundMakesTheMonitorVerifySkippedRounds` and `TestMonitorTakesTheFileOfASuccessorThatItHasNotReached` in `cmd/petrel`.

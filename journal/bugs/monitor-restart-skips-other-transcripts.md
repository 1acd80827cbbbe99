# A restart of the monitor skipped the other operators' transcripts

Status: fixed

**Found by** an independent model tester of the operator's tools.

**Symptom.** A monitor that was stopped just after `verified` never reported the invalid transcript that one operator served for that round.

**Cause.** The state saved the round as verified, while [the check of its other transcripts](small-wrong-reports.md) waited only in memory.

**Fix.** Until that check ends, the state lists the round among those to retry.

**Cost.** After a stop in that interval, the next run verifies up to 16 rounds again and repeats their `verified` events. The first version of this fix [had a bug](monitor-repeats-pruned-round.md).

**Test.** `TestMonitorChecksOtherTranscriptsAfterARestart` in `cmd/petrel`.

# monitor --once succeeded on a stalled network

Status: fixed

An independent model tester of the documented limits found it on release 0.3.0. With five of nine operators killed, the command printed `overdue` and exited with 0, on which a timer does not act. It also succeeded when it reached only one stale operator.

An overdue round set only the event and the metric, and operators counted as unreachable only if none answered.

The command now exits with 3 if fewer than a quorum answer after the next round's cutoff, and otherwise with the new code 5 if a round is overdue.

Cost: a script that expects 0 for an overdue round must accept 5. Tests: `TestMonitorResumesAndReportsOverdueRoundsAndIssuers` and `TestOneStaleOperatorMakesNoAuditSucceed` in `cmd/petrel`.

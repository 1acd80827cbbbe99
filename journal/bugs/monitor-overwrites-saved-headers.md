# The monitor overwrote its headers after the loss of its state file

Status: fixed

An independent model tester of the audit tools left this and the two faults below as leads, and one of the operators' tools reproduced it. After `monitor.json` was deleted, the monitor replaced its saved headers with those of a fork and reported nothing.

It compared only the rounds that the state covered. It now compares every intact header file before it writes one. It also compares the operators' answers with each other, for rounds that a full disk keeps it from saving; that case has no test of its own.

An issuer that was revoked after the successor had been named, but that the successor admits, got no event. It now gets one.

Cost: one more file lookup for each header. Tests: `TestMonitorComparesItsHeadersAfterTheLossOfItsStateFile` and `TestMonitorReportsARevokedIssuerThatTheSuccessorAdmits` in `cmd/petrel`.

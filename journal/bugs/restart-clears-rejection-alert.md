# A restart cleared the mirror's rejection alert

Status: fixed

An independent model tester of status reports and alerts found it on release 0.3.0. `PetrelMirrorRejectedTranscript` resolved 15 s after a restart, instead of after a day, because its rule read a counter that lives in memory.

The mirror now saves the time of the last rejection in `.last-rejection` and exports it. The rule takes the maximum over a day, so it also holds while the process is down. The monitor's three alerts of that kind do the same, and `PetrelShufflesNearMinimum` keeps the last value for a day after an operator restarts.

Cost: one private file in the mirror. Users install the new rules. Tests: `TestMirrorReportsARejectionAfterARestart` in `cmd/petrel`, and `auditor_alerts_test.yml` in `internal/testing/opstest`.

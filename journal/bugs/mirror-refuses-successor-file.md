# The mirror and the monitor refused the successor's file

Status: fixed

An independent model tester of the operators' tools found it on release 0.3.0. After an auditor installed the new network file, as a handover prescribes, `mirror` exited with 2. So did a monitor whose last run preceded the closing amendment.

The mirror compared the file only with its top directory, and the monitor only with the networks in its state.

Both now accept any network that they hold, and the one whose predecessor is their last. They finish that predecessor first. Until an amendment names the given network, the monitor reports it as unchecked.

Cost: none. Tests: `TestMirrorResumesAndLocksTheSuccessor` and `TestMonitorTakesTheFileOfASuccessorThatItHasNotReached` in `cmd/petrel`.

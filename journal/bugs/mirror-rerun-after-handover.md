# A restarted mirror went through the successor's whole history

Status: fixed

An independent model tester of the audit tools found it on release 0.3.0. After a handover, each restart asked for every mirrored round of the successor again. If the operators had pruned the next round, no flag got the mirror past it, and the successor's network file was refused.

The resumed position and `--from` applied only to the top directory, and `FollowRounds` enters a successor at round 1.

The mirror now steps from one network to the next itself, and resumes each at its own `latest.json`. It accepts the file of any network in the mirror, or of the last one's successor, and `--from` refers to that network.

Cost: none. Test: `TestMirrorResumesAndLocksTheSuccessor` in `cmd/petrel`.

# Two mirror processes left an incomplete round

Status: fixed

An independent model tester of the audit tools found it on release 0.3.0. A second `mirror` on `DIR/successor` ran beside the service on `DIR`. One refilled the staging directory while the other renamed it.

Only the top directory was locked. Now each network's directory is locked before its first file is written, and the next start repairs a round that is already incomplete.

Cost: none. Test: `TestMirrorResumesAndLocksTheSuccessor` in `cmd/petrel`.

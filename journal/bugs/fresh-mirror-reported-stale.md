# A long verification made a fresh mirror stale

Status: fixed

An independent model tester of the audit tools found it on release 0.3.0. `verify --mirror URL --from 1` failed with `stale_mirror` on an up-to-date mirror whenever it ran for longer than the margin.

It read `latest.json` at the start and the clock at the end. It now reads both at the start. It also compares `latest.json` with that round's header, and reports a difference as a fork.

Cost: none. Test: `TestMirrorIsJudgedAtTheTimeOfItsLatestHeader` in `cmd/petrel`.

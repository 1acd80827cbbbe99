# The mirror never filled its gaps

Status: fixed

An independent model tester of the audit tools found it on release 0.3.0. After `--from 10` on a mirror with rounds 1 to 3, or after an interrupted copy of the directory, every later run succeeded and left the rounds missing.

A rerun resumed at `latest.json`, and took a valid `header.json` for a complete round.

Each start now checks the manifest and the file sizes of every round from the lowest mirrored one, and with `--from` also the hashes. A second goroutine downloads what fails, newest first, and retries, so an unavailable round delays no new one. It deletes an incomplete round only when the verified replacement is on disk. A remaining gap is printed, counted in `petrel_mirror_incomplete_rounds`, and has an alert.

Cost: one signature check for each round and one `stat` for each file at every start, in the background (not measured). The layout is unchanged.

Tests: `TestMirrorFillsGapsAndReplacesDamagedRounds` and `TestMirrorAndMonitorStateOfRelease030OpenWhole` in `cmd/petrel`.

An independent model tester of the clients then found that `--from` compared the hashes of only the first network, so a damaged file of the right size stayed in a successor's part. It now covers every successor from round 1. Test: `TestMirrorWithFirstRoundComparesTheHashesOfTheSuccessor`.

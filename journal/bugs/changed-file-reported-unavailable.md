# A changed transcript was reported as unavailable

Status: fixed

An independent model tester of the audit tools found it on release 0.3.0. One flipped bit gave `file_content` from a directory, but `unavailable` from the same directory's URL. `verify --follow` retried for ever if every operator served a changed file.

The download checks hashes and the manifest before the verifier sees them, and its errors had no class.

After such an error, the verifier now runs on unchecked private copies of the source's files, so it names the first failing check as it does offline. The same happens for the operator of `--operator`, and when a quorum of operators serves a false file. A location without any transcript is `unavailable`, for a directory too.

Cost: a damaged file is downloaded once more. Tests: `TestVectorsHaveTheSameVerdictAtEveryLocation` in `verify`, and `TestChangedFileAtTheOperatorsGetsAVerdictAndHonoursNoReceipt` in `cmd/petrel`.

# Outputs only against proofs

`outputs` printed 500 invented outputs under a header with five valid signatures. The client now downloads a transcript, runs
`verify.Transcript`, and reads the outputs from it. `Options.SignaturesOnly` keeps the old check for readers that move no money.

| Question | Choice | Why |
|---|---|---|
| One operator's transcript is invalid | Try each distinct manifest, and retry | Stopping would let one liar halt all payouts while the others are briefly away. A quorum of invalid transcripts ends following. |
| The mirror lacks the round | Ask the operators | A mirror verifies before it serves, so it always trails a follower. |
| Syncing the download | Skipped | It is deleted after the check. `export` now syncs all files together at the end. |
| Verifying while downloading | Not built | The verifier takes a finished directory, and the same entry point serves both formats. |

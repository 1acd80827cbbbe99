# Outputs only against proofs

`outputs` printed 500 invented outputs under a header with five valid signatures. The client now downloads a transcript, runs
`verify.Transcript`, and reads the outputs from it. `Options.SignaturesOnly` keeps the old check for readers that move no money.

| Question | Choice | Why |
|---|---|---|
| One operator's transcript is invalid | Try each distinct manifest, and retry | Stopping would let one liar halt all payouts while the others are briefly away. A quorum of invalid transcripts ends following. |
| One operator offers files that only it holds, and trickles them | Prefer manifests whose files a quorum holds; give each download a timeout that doubles | The first version took the first manifest to arrive. At the minimum rate of 4 kB/s, one liar could have held up payouts for days. |
| The mirror lacks the round | Ask the operators | A mirror verifies before it serves, so it always trails a follower. |
| Syncing the download | Skipped | It is deleted after the check. `export` now syncs all files together at the end. |
| Verifying while downloading | Not built | The verifier takes a finished directory, and the same entry point serves both formats. |

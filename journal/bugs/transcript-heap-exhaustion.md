# A padded transcript exhausted the TypeScript worker's heap

Status: fixed

An independent model tester of the TypeScript SDK found it on release 0.3.0. One operator appended 0.6 GB of undecided batches to `batches.bin`. The worker blocked for a minute and aborted.

The verifier kept every ID before it compared any batch with the decision. It now counts the records against the signed tips, checks their links, and reads IDs last. A transcript with a file above 8 MiB plus 1 KiB for each input is downloaded only if no operator serves a smaller one. If it fills the disk and fewer than a quorum offer such a size, the caller retries.

Cost: batch headers are hashed twice (not measured). Test: "undecided batches are refused before their IDs are read" in `sdk/typescript/test/verify-sources.test.js`. The order of downloads has no test in the project.

The tester's reproduction waits for a request for the padded file, which is no longer sent. A copy that waits for the request for that operator's manifest paid all 12,000 outputs, in one run.

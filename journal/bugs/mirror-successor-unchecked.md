# petrel-verify skipped the successors in a mirror

Status: fixed

An independent model tester of the TypeScript SDK found it on release 0.3.0. After a handover, `--mirror --from 1` exited with 0 for a damaged or stale mirror.

The audit ended at `final_round`. It now requires the round after it, continues into each successor, compares `latest.json` with its round, and checks the age of the newest part. A missing successor is `stale_mirror`. `--successor` accepts a range that starts before the closing amendment.

Cost: the audit verifies more rounds. Test: "the audit of a mirror covers its successor" in `sdk/typescript/test/verify-sources.test.js`.

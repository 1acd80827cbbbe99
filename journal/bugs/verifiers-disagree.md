# The two verifiers gave different verdicts for one mirror

Status: fixed

A model developer found these with a table that runs `petrel verify` and `petrel-verify` on the same directories, URLs and operators, across a handover.

| Input | Wrong result | Now, in both |
|---|---|---|
| HTTP 503 for the top `network.json`, with a successor's file | Go read the predecessor's round, and reported `wrong_network`. A Go follower ended with `pruned` if the operators had pruned the round. | An outage |
| The same with the first network's file | TypeScript failed, although it needs no such file | Valid |
| An HTML page for `latest.json` | Go reported `header` | `unavailable` |
| A truncated response for `latest.json` | Go exited with 1 | An outage |
| An oversized or reformatted `latest.json` | TypeScript reported `unavailable`, or accepted it | `header` |
| HTTP 410 for one file | TypeScript blamed the publisher with `file_content` | `unavailable` |
| `inputs.bin` changes after its first read, with `--receipts` | TypeScript read it again, and reported `input_set` | The verdict on the private copy |
| A quorum has pruned the round | Go reported `unavailable` | `pruned` |
| An unusable `TMPDIR` | TypeScript exited with 2 and `usage` | 1 and `unavailable` |
| A `--receipts` file that is empty, truncated or other text, as an independent model tester of the clients noticed | TypeScript exited with 1 and `invalid_receipt` | 2 and `usage` |
| Bad flags with `--json` | Go printed no last line | `usage` |

Two differences remain by design. An outage has exit code 3 in Go and 1 in TypeScript, as both manuals say. Among operators, Go reports the first invalid transcript that it meets, while TypeScript prints it as progress and takes another operator's.

**Cost.** `petrel-verify` holds a round's input IDs in memory, 40 bytes each.

**Tests.** `sdk/typescript/test/verify-parity.test.js` and `verify-scratch.test.js`, and `TestFollowerRetriesTheNetworkFileAboveItsPartOfTheMirror` in `cmd/petrel`.

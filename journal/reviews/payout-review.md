# Review of the payout loop

A model that wrote none of the code asked how a wallet on the payout loop can pay twice, both pay and refund, do neither for ever, or be stalled or misled by
up to four operators, a mirror or a successor. It read both loops, the SQL stores, `outputs --state`, the examples, the handover proof and the streamed download at 22f60e2.

It found no way to pay one submission twice, or to pay and refund it. It found these ways to do neither. Each test failed before its fix.
The Go tests are in `client/payout/sources_test.go` unless a package is named, and the TypeScript ones are in `client-handover.test.js`.

| | Finding | SDK | Fix | Go test |
|---|---|---|---|---|
| 1 | No hash covers an amendment's approvals. Anybody could `PUT` a final handover proof with an approval by operator -1. Go stored it and never replaced it, and the TypeScript schema rejects it. One operator could put the same into a mirror's `amendments.json`. | Go | Whoever passes amendments on verifies their approvals. | `api.TestOnlyAProvenHandoverIsStored`, `client.TestAmendmentWithFalseApprovalsIsNotAdopted` |
| 2 | A long poll dropped an operator after one invalid response, such as a proxy's error page. An operator that denied the round then held it for ever, without a call of `OnRetry`. | Both | Go restarts an overdue poll, and TypeScript drops no operator. | `TestLongPollReturnsToOperatorsAfterAnInvalidAnswer` |
| 3 | The mirror was asked about a network's end only after all operators had failed, so one remaining old operator hid the end for ever. | Both | A waiting worker asks the mirror each minute. | `TestLastOldOperatorCannotHideTheEnd` |
| 4 | An operator that trickled a list or transcript outlasted the retries of the others. They had only to answer `not_found` once, or be unreachable for a minute. At 4 KiB/s, the size limit of a transcript lasts six days. | Both | Retries continue beside such an attempt. | `TestFailedOperatorsAreAskedAgainBesideAStalledOne` |
| 5 | The mirror and the operators were asked in sequence, so either could hold the worker while the other had the data. | Both | `fetchWithFallback` hedges between them. | `TestStalledMirrorDoesNotHoldTheWorker`, `TestLastOldOperatorCannotHoldAList` |
| 6 | The last header counted as the end even without all of its amendments. The client then never asked for the missing ones. | Go | The configuration must match that header. | `client.TestLastHeaderAloneDoesNotEndTheSearchForAmendments` |
| 7 | One old operator that hid the closing amendment ended a worker with "no successor", although its checkpoint recorded the handover. | Both | The loop treats that as an outage. | `TestLastOldOperatorCannotDenyAConsumedHandover` |
| 8 | `askAll` had no deadline before its first answer, nor had the request for a successor's proof, nor the comparison of a mirrored header. | TypeScript | 60 s, 3 s and 3 s | Go got its deadline in 03f1698, and now has `client.TestComparisonEndsWithoutAFirstAnswer`. |
| 9 | With the successor's network file, the verifier did not find the successor's part of the client's mirror. | TypeScript | It searches the mirror. | |

Findings 2 to 5 and 8 are one kind: a request gave up its good sources while it still waited for a bad one.

The guide for moving onto the loop had a gap, found by reading. The store calls an old submission without a charge `expired`, also one that the old worker paid.
A device would repeat that withdrawal, and its user would be debited again. The store cannot know better, so the guide has a new step.

## What held

- **Verification during the download.** Outputs are read after the verdict, from the file that was hashed. A failed download discards its unverified files.
  `client.TestFalseFileInTheFirstOfferChangesNoOutput` makes each file of the first offer empty, short or false, and always gets the true outputs.
- **Ending a worker with an unknown marker.** The marker is checked only after the amendments have matched the signed header.
- **A false handover.** The successor's ID covers the predecessor's ID, and clients ignore the network file in the proof.

## Left as it is

- With `StopAtLatest`, one stale operator can make a run end early without an error while all others are unreachable. The next run continues.
- After the old operators are gone, the mirror chooses the successor's addresses unless `Successors` lists the file. False ones stall a worker, but forge nothing.
- The TypeScript verifier's scratch directory outlives `SIGKILL` until the next verification on that host.
- A TypeScript client that starts from a successor's file finds transcripts in a predecessor's mirror, but not the proof of that successor's own handover.

## Other repairs

Package `client` did not compile for Windows, because key rewriting used `syscall.Stat`. `make lint` now builds it for Windows. Downloads are opened through
`os.Root`, which in Go's source sets `FILE_SHARE_DELETE`, so that an open file can be renamed or unlinked. Nothing was run on Windows.

The demo's operators need named files, so unlinking is no option there. A child process creates the directory, and deletes it when a pipe that the demo and all operators hold is closed.

## Clients of release 0.2.0

Two networks had nine operator processes, rounds of 8 s and a minimum of 5. One was new. The other began on 0.2.0, was upgraded one operator at a time, and had its marker in force from round 10.

| Program of 0.2.0 | New network | Upgraded network, from round 16 |
|---|---|---|
| `status`, `submit --wait`, `receipt verify`, `outputs --signatures-only` | Work, 20 of 20 | Work, 20 of 20 |
| `lookup` | 20 published | 26 published, 6 of them from before the upgrade |
| npm package: submit, verify the receipt, look up, get the outputs | 8 of 8, and an unsent one expires | The same |
| `verify`, `outputs` | Exit 1: "the previous decision is missing" | The same |

The changelog announces the last row.

## 10,000 withdrawals

Each program ran once at 2248a47, by the command in `docs/testing.md`. Every account ended with exactly the expected entries. The eight cores had a load average
near 40, so the times say nothing about speed.

| Program | Paid | Refunded | Kills | Time |
|---|---|---|---|---|
| `examples/ledger` | 6,400 | 3,600 | 71 | 64 s |
| `ledger.js`, installed from `npm pack` | 6,400 | 3,600 | 122 | 240 s |

# Leads on the audit tools and the TypeScript SDK

Model testers of release 0.3.0 left these leads unproven. "Ran" means that a test or a script shows the outcome.

| Lead | Outcome | Basis |
|---|---|---|
| Without `monitor.json`, the monitor overwrites its headers; `--from` far ahead is saved | [Fixed](../bugs/monitor-overwrites-saved-headers.md) | Ran |
| Five `pruned` answers end `mirror`, although a holder answers 429 | [Fixed](../bugs/one-pruned-claim-ends-worker.md) | Ran |
| With a full state directory, the monitor misses a fork | [Fixed](../bugs/monitor-misses-fork-on-full-disk.md) | Ran |
| `verify --mirror` ignores `latest.json` | Fixed: both verifiers compare it with the round's header | Ran |
| `verify --mirror` never reads `amendments.json` | No wrong answer: each reader checks that file against a signed header, and `mirror` rewrites it at each start | Read |
| The monitor compares a successor's issuers only once | Fixed: `TestMonitorReportsARevokedIssuerThatTheSuccessorAdmits` | Ran |
| `mirror --to B` continues into the successor | Intended, and now in the manual: it stops at the first round `B` from the given network on | Ran |
| A slow link multiplies a download | [Fixed](../bugs/slow-downlink-multiplies-download.md) in both SDKs | Ran |
| A mirror's directories follow the umask | [Fixed](../bugs/mirror-unreadable-under-umask.md) | Ran |
| A killed Go client left a file in `TMPDIR`; TypeScript workers in separate PID namespaces delete each other's downloads | [Fixed](../bugs/small-wrong-reports.md): downloads have no name | Ran the first |
| `petrel-verify` exits with 2 for a damaged `latest.json` or an unusable `TMPDIR` | [Fixed](../bugs/verifiers-disagree.md) | Ran |
| A file server changes a file between two reads of `petrel-verify` | [Fixed](../bugs/verifiers-disagree.md) for `inputs.bin`. Every other file was read once. | Ran |
| Long polls delay a browser's withdrawals | [Fixed](../bugs/browser-long-polls-block-withdrawals.md) | Ran |
| `signal` does not end a verification; one failed request to the mirror ends the loop; `--successor` fails before the closing amendment | Fixed: `sdk/typescript/test/verify-sources.test.js` | Ran |
| A slow device clock keeps old addresses | Fixed: `sdk/typescript/test/client-sources.test.js` | Ran |
| The TypeScript SDK after two handovers | Correct, [except after a move](../bugs/predecessor-lost-after-move.md): `sdk/typescript/test/client-chain.test.js` | Ran |
| The explorer's Overdue state and content policy were not tested | The browser tests cover both | Read |
| Operators that are switched off exhaust a TypeScript client's sockets, as [in Go](../bugs/dead-operators-exhaust-client-descriptors.md) | Refuted, with four of nine addresses dropping packets and 40 calls a second for 40 s: no call failed. `submit` held at most 47 descriptors. Calls that ask every operator twice, as `encryptOnce` does, levelled off at about 3,600. | Ran once, on Node.js 24 |
| A proxy that damages every download ends a TypeScript worker, while a Go one retries | Kept: the manual says that `createRoundVerifier` throws if a quorum serves invalid transcripts. Nothing is paid, and a restart is safe. | Read |
| React Native has no response streams, so a download there has 20 s in all | Not tried. A device downloads a list only to look up an ID of a network that has ended. | Read |

The tests that release 0.4.0 added for these tools were run against the code without their fixes, and failed there. The exceptions guard a fix against its own side effects, such as a window that must open on a fast link.

# Review of the tests that changed after 0.3.0

A model that wrote none of the changes compared the existing tests of 4807724 (0.3.0) with those of 55f79a5. It read the differences. It did not run these tests, or mutate the code under them.
The review leaves out `client/`, `examples/` and the tests of the commands `submit`, `lookup` and `outputs`.

No test file or stored plan was deleted. One test lost a time bound, which a deterministic test now holds. No edit was needed.

| Test | Change | Verdict |
|---|---|---|
| `faulttest.TestRetention` | It expects the 410 after waiting for the deletion, and no longer two rounds later or straight after a restart. | Looser in timing. Retention now counts from publication, so the old bound asserted early deletion. `archive.TestRetentionCountsFromPublication` checks the time with a simulated clock. The test has since got [a new bound](../bugs/loosened-tests.md). |
| `byzantinetest.TestBadTransferKeysAreReplaced` | Gates stay closed until each malicious operator has an encrypted share. Each must alter a key, where one sufficed. | Stricter, in one forced order. The final assertions are unchanged. |
| `byzantinetest.TestUndecidedSetGetsNoShare`, `faulttest.TestFailedJobCountsUntilItsCauseIsGone`, the transcript vectors, `payout.test.js` | Helpers were extracted. | As strict |
| `tools/promisecheck` | Only the schedule of injected faults excuses a late round. The case of unready operators without a fault now expects a P4 violation. | Stricter. The earlier check remains. |
| `faulttest.TestReplacedDataDirectories`, `TestLostReceiptBecomesEvidenceAndHaltsNothing` | A snapshot also restores the commit tag. | As strict: the rollback stays undetectable locally, as these tests need. |
| `faulttest.TestRollingUpgradeUnderLoad` | It expects format version 4, and no reported loss. | Stricter |
| `store.TestLossIsReportedUntilRecovered` | The copied entries include the commit tag. | As strict: the case still copies the entries back, and expects `LossCopied`. |
| Two backfill tests of `replication` | The lone pruner sets `ShouldPruneLastCopy`. | As strict. `archive.TestLastCopiesAreNotPruned` covers the default. |
| `cascade.TestLateRoundDownloadsOverdueListFromAllHolders` | The holder of a wrong copy is asked again after `retryDelay`. | As strict: it checks both sides of that time, and the copy's deletion. |
| `api.TestBatchReturnsResultForEachLine` | A line that is not base64 gets its own problem, in place of a 400 for the batch. | As strict: it checks the position, the code and the next line's receipt. |
| Four runs of `monitor` | They expect `exitOverdue` in place of 0. | As strict, with the same events |
| `TestMirrorAndAuditorFollowTheSuccessor` | `outputs` gets `--allow-any-issuer`. | Same assertions |
| `opstest.TestNginxServesAMirrorThatVerifies`, `explorer-states.test.js` | They expect a more specific message. | As strict |
| `submitPayload` of `opstest` | Success without output fails the test. | Stricter |
| `client-submit.test.js` | The size limit of a receipt is 65,536 bytes. | Stricter |
| `verify-audit.test.js` | It also expects the round that publishes the receipt. | As strict |
| `verify-scratch.test.js`, `client-proxy.test.js`, `operatordir.TestInvalidConfigNamesTheKey` | They gain an expected failure, or cases. | As strict |
| The simulation | It gains three tactics, two families and a check of the transcript's files. | Stricter, with unchanged limits. Seeds with liars now draw other tactics, so a seed quoted in an earlier entry may replay another run. `moving-restarts` is skipped by default. |

Other files in scope only gained lines, or follow a changed signature, field or comment. Their new tests were not reviewed.

## Clients, and later changes

Two other models read the changed tests of `client/`, `examples/`, `cmd/petrel` and the TypeScript SDK, and those of the operators up to f233277. They found them as strict as before, except for these.

| Test | Change | Result |
|---|---|---|
| `client.TestSubmitAllKeepsOrderAndResendsOnlyRefusedSubmissions` | Its injected fault had changed, so that its count still held. | The original fault is back, as a second case. |
| `intake.TestDuplicatesLimitRequestsToEachPeer` | It ignored all messages to other peers. | It counts every request again. |
| The search's family `moving-beside-outage` | Each process lasts 25 s, since [the release wait starts anew](../bugs/alternating-restarts-block-release.md). | Shorter lives are an expected failure. Pauses and cuts have no such minimum. |
| Tests of `intake` | They allow one more message delay. | That is the cost of [the wait for holders](../bugs/receipt-with-one-honest-ack.md). |
| The simulated download | It resumes after a change of source. | The real one does too. |
| TypeScript's "no single server holds a worker" | Its cases run in turn, after failures on a busy machine. | Its faults and time limits are unchanged. |
| TypeScript's "blames no operator" | It no longer enters the download code. | Slightly weaker. Other tests cover that class for directories and URLs, but not through operators. |

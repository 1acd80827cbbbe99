# Review of the changed tests

A model that wrote none of the code compared the Go and TypeScript tests of 0.3.0 (6b5d37c) with those of 0.2.0 (f20d607), and those with 0.1.0 (803f90f).
A changed test must be as strict as before, or follow a deliberate change of the design. [structure-review.md](structure-review.md) has the earlier verdicts.

**Method.** It matched test functions by name across moved files, and read every change to an existing test or fixture since 0.2.0. Before 0.2.0, it read
the changes that delete a line. The tests of that time in `internal/crypto`, and those in files that were rewritten whole, such as `bulk`'s, were only matched to
their successors by name. Renames, added cases and new function signatures are not listed.

## Restored

| Test | What was lost | Now |
|---|---|---|
| `TestOutputProjectionIsThatOfTheSentList` (3e83d04) | The corrupted pad in column `A`. The prover now names the column that it consumed, so this fault gives an invalid proof and no longer a wrong projection. | `TestCorruptedPadOfColumnAInvalidatesItsStage` requires that peers blame that stage. The faulty operator skips its own proof, so it no longer notices the fault itself. |
| `FuzzParsePiecesPath` (before 0.2.0) | It was deleted with its parser, and the new parser of bulk requests had no fuzz target. | `FuzzParseRange` |

## Limits that 0.2.0 had loosened

| Limit | Now |
|---|---|
| Four operators withhold a relayed list | 25 s again, from 45 s |
| `TestFourStragglers` (512aae3) | Only the turn metric may name the throttled operators again. |
| The share count (9dc47c9) | Exactly six again |
| The status right after a pause | The margin check skips no observer. |
| `TestStressTwoProofsAndOneCrash`, `TestStressRingOrdersResetTheTimeout`, `TestStressSlowLiars` | New, with a limit of 45 s. Every running honest operator must shuffle, and the last test fails unless the liars use their budgets. |

## The six repairs before 0.2.0

| Test | Verdict |
|---|---|
| `TestLostReceiptBecomesEvidenceAndHaltsNothing` | As strict. Only the setup is retried. |
| `TestFourStragglers` | Weaker, and since reverted |
| `TestOnlyGatedChainGetsShares` | As strict. A second write to one name never replaced the first. |
| `TestOnlyTricklingResponsesTimeOut`, `TestRoundThatPeersHavePrunedIsGone`, `TestListsOfPrunedRoundsCountAsBackfill` | As strict: the same assertions, without a race in the test |

## Other changes before 0.2.0

| Test | Verdict |
|---|---|
| The quota and flood tests | They follow the smaller quotas, and still fill them. |
| `TestClocksAheadOfSteadyTimeNeedSixCurrentReports`, `TestLongPollIsCappedAndEndsAtShutdown` | They follow new rules, with exact values. |
| `TestFinalRoundHonoursLastReceiptsAndEndsNetwork` | It lost its minimum of 100, since the minimum now also applies to the final round. |
| `TestUndetectedRollbackEndsInEvidenceAndHalt` | It is exempt only from a check that was new. |
| The explorer's lookup without a proof | It accepts two messages, depending on the round's age. Neither claims publication. |

## Changes since 0.2.0

| Test | Verdict |
|---|---|
| The tests and vectors of the reserve | They follow the [on-time rules](../on-time-rounds.md). The old cases still run on a 0.2.0 network, or from `vectors/release-0.2.0`. |
| `promisecheck`'s verdict `reserve` | Gone with the reserve. Both of its cases still fail P6. |
| `TestRefusalsStoreNothing` | The limit on unacked submissions became one on their delay, which has three tests. |
| `TestLeaderProposesHeldSealsAfterShortWait`, `TestFiveSealsCloseRound` | They follow the close before the seal. The first runs under both rules. |
| `FuzzPeerMessage` | Its first delivery comes Δ/5 later, since the close now precedes the proposal. No frame arrives before the proposal. |
| The attacks with two proposals | As strict. A new batch makes the values differ, and the fork test still fails if no seed forks. |
| `TestSlowWrongListsDoNotOutlastTheReceiversBudget` | As strict, against the [budget](../wait-budgets.md) |
| `TestOriginIsAccusedOnlyAfterItWasAsked` | Weaker alone, since the origin is asked first. `TestOriginIsOverdueOnlyAfterItsTurnWithThatFile` has the old case. |
| `TestBadSharesAreReplaced` | It delays publication in place of the check shares, since shares are now verified after a failed check. Every honest operator still needs evidence. |
| `TestTable` | Only records of three and four elements exist now. |
| `TestManifestNeverHasTheHashOfADamagedFile` | It replaces a test that required an error. It also accepts the hash of the written bytes, with which the archive detects the damage. |
| `TestLostReceiptNeedsReceiptAndExpiry` | Deleted. Its six cases are vectors, which both verifiers run. |
| The example wallet's tests | They follow the [payout loop](../payout-loop.md), with the same balances. |
| The explorer's limit of 20 items | As strict. It now uses 21 IDs, since unrecognized lines count as one item. |
| `TestSustainedOverload` | **Looser under load.** It compared two samples under load within 4 MiB, but such samples vary from 14 to 46 MB. That limit now applies between idle samples, and the heap under load may exceed the idle one by 39 MiB. [Two later checks](test-reliability.md#the-two-heap-tests) look for a backlog with smaller limits. |
| `opstest`'s `submitPayload` | It also retries a payload that was published without a receipt, which is a documented outcome. It still needs a receipt to finish. |
| The scheduling of `faulttest` and `byzantinetest` | As strict. Fewer clusters run at once, and in-process operators get the production scheduler. No limit changed. |
| `TestGateNeedsEveryCondition`, `TestReleaseLatencyWithOperatorsDown`, `TestSealsThatOmitAckedBatchesLoseNoReceipt`, and the simulation's checker | Stricter |

## Changes from b801b3f to 4f5db4d

Another model read every changed test in `client`, `internal/peer`, `internal/service`, `internal/operator` and `tools`, and the last three below. No test in `cmd` changed.
[stall-review.md](stall-review.md#changed-tests) covers the state machines and the suites.

| Test | Verdict |
|---|---|
| `TestEightSendersLeaveRoomOnASlowLink` | **Weaker, and restored.** The receiver reported its true capacity, so the limits ended as soon as the link recovered. A real receiver reports only the rate that those limits allow, as the test's now does. It passes with the same thresholds. |
| `TestEvenlySlowNetworkLimitsNoPeer` | **Weaker, and restored.** The peer reported 80 Mbit/s, although eight senders deliver 25.6 Mbit/s. It now reports that rate, which is just above the threshold of 25 Mbit/s for links of 200 Mbit/s. |
| `TestOnlyLastingLossAtALowRateStartsTheLimit` | It follows the [faster detection](../link-scheduler.md): the limit must start within 0.3 s in place of 2 s, so the loss that must not start it lasts 0.15 s in place of 1 s. Four cases are new. No test covered the end of the limit for an idle peer, which `TestIdlePeerStopsBeingSlow` now does. |
| The test connections of `link` | As strict. Their windows count bytes in place of writes, since writes now vary in size. |
| `TestFalseFileInTheFirstOfferChangesNoOutput` | As strict. Requests for pieces now have a query too, so it recognizes an offer by the query's value. The honest operators still answer only once the false download has begun. |
| The other tests of those packages | As strict: new signatures, new names and added cases |
| `fieldtest.ExpectWipedPool` | As strict. It drains the pool in place of replacing it, still checks every object created, and still fails if there is none. |
| `TestLongestMaliciousViewsMeetDecisionBound`, `TestDelayersOfDecisionDoNotShuffle` | Their limits came from the code's own bound, and grew by 2.9 s when that was corrected. Each case now also has a fixed limit, the earlier value rounded down. |

## Structure

The review followed a submission through `admission`, and a column through `cascade`, `mixer` and `shuffle`. No import points up the layers.
`deadcode` found one function that the product no longer calls, `SortOutputs`, which moved to `testnet`. The others that it lists are public, or select kernels for tests.
The 60 longest runs of repeated lines are mostly imports, declarations and generated kernels.

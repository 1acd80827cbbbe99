# Removing one safety rule at a time

## Problem

A test suite that passes says nothing about a rule that no test depends on. So each rule was disabled in a scratch copy, alone, and the
unit tests of its package, the simulation's scenarios and its seeds were run. Every removal makes a test fail. Tests have the names
that they had then, and P1 to P6 are [the promises](../docs/security.md#promises).

Seeds ran in order from 0 at commit e1b1cc7. Any change to the messages changes what a seed does. "None of N" means that seeds 0 to N-1
passed, and the runs of 60 were at commit 55bbf64. Each cell names one test where several failed.

## Agreement, intake and storage

| Removed | Test outside the simulation | Scenario | First failing seed |
|---|---|---|---|
| The lock (`isPermittedByLock`) | `TestLockRestrictsVotesAcrossRestart` | `TestRoundFinishesAgainstFourMaliciousLeaders` | 897: second decision |
| The 2Δ wait | `TestCommitNeedsTwoDeltaWithoutConflictOrViewChange` | the same | 25: second decision |
| Half of that wait | the same | the same | 227: second decision |
| No ack after a seal (`Window.IsExpired`) | `TestNoAckAfterSeal` | `TestClocksThatJumpBackReopenNoSealedLabel` | 20: ack after a seal |
| Messages wait for the sync (`Env.Send`) | not run | none | 24: a signature is missing from an intact disk |
| The stored signing record | none | `TestPowerLossAtEachStepOfRound` | 2: the same |
| The commit loop writes before it sends | `TestVoteIsStoredBeforeItIsSent` | not simulated | |
| The store syncs each commit | `TestPowerLossAtEachWrite` | not simulated | |
| Subtracting the previous round | `TestReceiptedSubmissionIsSelectedExactlyOnce` | `TestCopiesAcrossCutoffWithSkewArePublishedOnce` | 0: a submission in two rounds |

## The decryption gate

| Removed | Test in `internal/machine/cascade` | Scenario | First failing seed |
|---|---|---|---|
| Not halted | `TestGateNeedsEveryCondition` | none | none of 60 |
| Decided | the same | none | none of 60 |
| Verified by this operator | the same | `TestHealthyRoundsUseOneViewAndNineShuffles` | 0: P5 |
| Linked to the decided inputs | the same | none | none of 60 |
| Distinct shufflers | the same | none | none of 60 |
| Five shuffles | the same | none | none of 60 |
| The release rule | the same | `TestForkWithSlowMessagesHaltsBeforeSecondDecryption` | none of 600 |
| Its delay | the same | the same | none of 60 |
| The delay starts once the decision is forwarded | `TestReleaseDelayStartsWhenDecisionHasLeft` | none | none of 60 |
| Nine confirmations, not eight | the same | none | none of 60 |
| Confirmations name this input root | `TestConfirmationOfAnotherRootDoesNotRelease` | none | none of 60 |
| Shuffles are signed (`acceptRecord`) | `TestPeersCannotRequestDecryption` | none | none of 60 |
| A pause does not count (`Replica.SetTime`) | `TestPauseDoesNotCountAsUptime`, in `internal/machine/replica` | none | none of 60 |

Five conditions are also enforced before the gate, so only a test that calls the gate can notice their removal. A halted cascade plans
nothing, an undecided round is never released, and the scheduler ignores chains over other inputs, repeated shufflers and shares of short
chains. With the last four removed from both layers, real operators failed `TestUndecidedSetGetsNoShare` and the four matching
cases of `TestOnlyGatedChainGetsShares`.

## What the experiment changed

- With half of the 2Δ wait, only a unit test of the timer failed. The simulation gained the tactic `certifySecondValue`.
- The simulation models the commit loop instead of running it. `TestVoteIsStoredBeforeItIsSent` was added for the real one.
- `TestBacklogDrainsWithBoundedState` failed for unrelated removals. It submitted once, at a moment when the operator rightly refuses
  with a retry hint. It now waits for the operator to accept the label, within the same five seconds. It is not counted above.
- Without the lock, seed 320 failed first, and we nearly recorded that. It also failed with the lock: see [simulation.md](simulation.md).
  Seeds from 300 on were run again with that error fixed.

The random seeds are weak on the lock and did not reach the release rule. The scenarios carry those two.

## The rules of release 0.2.0

The sections above describe 0.1.0. These runs were at commit 17c7f11, on seeds 0 to 239. The first three rows ran all fault models, and the
others only the model that concerns the rule, which is 20 to 80 seeds. Seed 115 was left out: it failed in the cascade with nothing removed.

| Removed | Test outside the simulation | Scenario | First failing seed |
|---|---|---|---|
| No votes in certified rounds, with the two header checks below | `TestHeaderWithOtherInputRootIsForkInAnyUnpublishedRound` | `TestReturningOperatorNeitherDecryptsNorSignsRewrittenRounds` | 142: second decision |
| Steady time | `TestStepOfFiveClocksIsFollowedOnlyWithPeerDown` | `TestClockStepConfirmedByFourLiarsClosesNoRound` | 1: a seal 5.7 s early |
| Abstention counts as down, and ends with five peers | `TestAbstentionEndsWithFiveSettledPeers` | `TestRestoresWithOneOperatorGoneKeepNetworkPublishing` | 11: no progress |
| No votes in certified rounds | none | `TestReturningOperatorNeitherDecryptsNorSignsRewrittenRounds` | 142: second decision |
| Halting on the header of a later unpublished round | `TestHeaderWithOtherInputRootIsForkInAnyUnpublishedRound` | none | none |
| Only its header releases a certified round | `TestRoundBelowHighestHeaderIsNotReleasedByWaiting` | none | none |
| The latest header precedes a recovery reply | `TestLatestHeaderPrecedesReplyToQuery` | none | none |
| A forgotten round is answered with its header | none | `TestMessageAboutForgottenRoundIsAnsweredWithHeader` | none |
| Empty rounds wait for release | `TestHeaderOfEmptyRoundWaitsForReleaseRule` | not run | not run |
| Seven confirmations, not six | `TestConfirmationThreshold` | none | none |
| Twice the delay, not once | `TestWaitsStartAtBarrierAndRunConcurrently` | `TestReturningOperatorNeitherDecryptsNorSignsRewrittenRounds` | none |
| The wait starts once the decision is sent | the same | none | none |
| Nine early commits, not eight | `TestOnlyNineMatchingEarlyCommitsDecide` | none | none |
| No early commit after a conflict | `TestEarlyCommitNeedsCertificateOfCurrentViewWithoutConflict` | `TestRoundFinishesAgainstFourMaliciousLeaders` | none |
| An abstaining operator is not ready | none | `TestMarginOmitsOperatorThatCannotFinishRound` | 11: never ready |
| It does not call its data intact | `TestAbstentionEndsWithFiveSettledPeers` | none | none |
| Five settled peers end abstention | the same | `TestRestoresWithOneOperatorGoneKeepNetworkPublishing` | 11: never ready |
| They are asked after 15 s | the same | `TestForgottenAckCompletesNoReceipt` | none |
| Their sealed rounds are decided | the same | `TestWipedOperatorCastsNoVoteInSealedRound` | none |
| Their batches are held | the same | `TestWipedOperatorSealsOnlyWithBatchesThatItHadAcked` | none |
| Collections of acks expire | `TestForgottenAcksCannotCompleteReceipt` | `TestForgottenAckCompletesNoReceipt` | none |
| Acks echo a nonce | the same | none | none |
| A wrong clock lowers the margin | none | `TestMarginOmitsOperatorThatCannotFinishRound` | none |
| A broken link between peers does | none | the same | 40: no progress |
| No ack below the minimum | `TestAcksWaitForDistinctIDs` | `TestSmallLabelHasNoReceiptsAndExpiresOrJoinsNeighbour` | 61: P1 |
| A set below the minimum is empty | `TestReceiptsAreHonouredWithoutSmallRounds` | the same | 61: no progress |
| The reserve | `TestReserveHasLowestRanks` | `TestReserveHidesLateSubmissions` | 5: P1 |
| The tips of the previous decision | `TestTranscriptVectors` | none | none |

At first, three removals failed nothing, and the tests in `replica/rounds_test.go` were written for them. Two of those rules only back up
others. The wait of empty rounds was enforced in both the replica and the cascade, and is now only in the cascade.

The seeds reach neither threshold, six confirmations or eight early commits. Only unit tests hold those, and they check the
number, not the fork.

## The gate of release 0.3.0

Each of 31 checks was disabled alone, through `go test -overlay`, and the tests of the cascade's packages or of the mixer were run. The
simulation was not.

| Removed | Failing test |
|---|---|
| Not halted; decided; that root; that row count; only the first decision counts; the minimum size; released | `gate.TestGateNeedsEveryCondition` |
| The chain starts at the released input | the same |
| Stage signatures; proof signatures; five shuffles, not four; linked stages; distinct shufflers; linked projections | the same |
| The verdict covers that chain; its first list; its last list; all its proofs | the same |
| A zero `ReleasedInput` opens nothing | `gate.TestZeroValuesOpenNoGate` |
| The planner obeys a closed gate | `cascade.TestPeersCannotRequestDecryption` |
| A proof is skipped only if it is this operator's own (0.2.0's `IsOwn`, always true) | `mixer.TestOwnStageHidesNoInvalidNeighbor` |
| Its name on the record does not suffice; the whole record must match | `mixer.TestOwnNameOnAnotherProofIsNotTrusted` |
| It was made for this last list | `mixer.TestOwnProofIsSkippedOnlyForItsLastList` |
| It was made for this first list; for this chain | `mixer.TestOwnProofIsSkippedOnlyForItsChainAndFirstList` |
| The secrets belong to the stage's input; to its output; the proved stages are linked | `mixer.TestSecretsProveOnlyTheirOwnStage` |
| The verdict has the hashes of the proof files that were read; of the last list | `mixer.TestVerdictNamesTheFilesThatWereRead` |

At first, four removals failed nothing: the first list and the chain of the own proof, and both hashes of the verdict. Their two tests were written for them.

## The on-time rules

These runs were at commit 69a8fd6: the tests of the changed package, the scenarios of [these rules](on-time-rounds.md), and seeds 0 to 119.

| Removed | Test of the package | Scenario | First failing seed |
|---|---|---|---|
| No reserve | `TestOnTimeReceiptsAreInTheirRoundAtEveryLabelsMinimum` | `TestReceiptWithOneHonestAckIsInItsOwnRound` | 1: not in its round |
| The greater minimum of both labels | `TestMinInputCountIsTheGreaterMinimumOfBothLabels` | `TestListReachesMinimumOfItsLabelAcrossChange` | 26: a short list |
| A late ack targets the next round | `TestReceiptNeedsFiveAcksWithOneTarget` | `TestLateSubmissionWaitsForCover` | 60: P1 |
| One target in a receipt | the same | none | none |
| The entry acks last | the same | `TestQueueOfSlowEntryDelaysNoSeal` | none |
| Published IDs are no cover | none | `TestLateCopiesGetReceiptsAndAreNoCover` | none |
| A batch of published IDs is acked | none | the same | none |
| The earlier label is cover | none | `TestLateSubmissionWaitsForCover` | none |
| No ack while abstaining, in intake | `TestAbstainingOperatorGivesNoAck` | none | none |
| The same, in the replica | none | `TestOperatorGivesNoAckWhileItAbstains` | none |
| Counted batches are under the closing tips | none | `TestCountedBatchIsInEveryHonestSeal` | none |
| So are all batches after a restart | `TestEveryQuorumOfSealsCoversEveryReceipt` | `TestReceiptWithOneHonestAckIsInItsOwnRound` | 116: not in its round |
| The wait before the seal | `TestSealWaitsForClosingTips` | the same | 3: not in its round |
| The batch timeout, cut to the silence timeout | the same | the same | none |
| The Δ beyond it | the same | none | none |
| The wait starts at the forwarding | the same | none | none |
| Closes have 2Δ, not Δ | the same | none | none |
| No wait for a silent peer | the same | `TestNoCrashOrCutCostsBatchTimeout` | none |
| No wait for a peer that does not hear this operator | the same | the same | none |
| Five closes close the round | `TestOnlyFiveValidClosesCloseRoundAndAreForwarded` | none | none |
| A decision closes it | none | `TestDecisionClosesRound` | none |
| View timers start at the seal | `TestViewTimerStartsAtSealAndGrowsAfterBatchTimeout` | none | none |
| They grow only after the batch timeout | the same | none | none |
| The commit without a wait | `TestCommitSkipsWaitOnlyIfAllOthersAreSilent` | `TestReleaseLatencyWithOperatorsDown` | none |
| Its early commits are of this view | the same | none | none |
| The length of silence | none | `TestRoundFinishesAgainstFourMaliciousLeaders` | none |
| A pause restarts it | `TestSilenceNeedsUninterruptedListening` | none | none |
| It needs four peers heard | the same | none | none |
| Seven confirmations release only near the cutoff | `TestOnlyAllConfirmationsReleaseLongAfterCutoff` | `TestRegionThatReturnsAmongLiarsDecryptsNoSecondInputSet` | none |
| Any number of rounds share a release wait | none | `TestOverdueRoundsShareOneReleaseWait` | none |
| Queued heartbeats are stale | `TestHeartbeatsQueuedDuringPauseShowNoPeerAsUp` | none | none |
| The marker waits for all operators | none | `TestMarkerWaitsForAllOperatorsOrFiveApprovals` | none |
| An unknown marker stops the operator | none | `TestOperatorsStopAtAdoptedUnknownMarker` | none |
| Each of the three rules for fetching closing tips | none | `TestLiarsDoNotStallFetchBeyondBatchTimeout` | none |
| No excess for seals before the own seal | `TestFloodsAreNotFetchedWhileSealWaits` | none | none |

At first, three removals failed nothing: abstention in the replica, the decision as a close, and asking the fastest holder. The first two got their scenarios, and the
fetch scenario a second case. Thirteen rules fail only a unit test, which checks the rule and not the harm. The seeds reach five.

### The transition and the verifier

The [test review](reviews/test-review.md) found these rules missing above. They were removed just before commit 3670656, and only the tests that concern each were run.

| Removed | Failing test |
|---|---|
| An ack waits for the cover of its target | `intake.TestAcksWaitForDistinctIDs` |
| That cover is the greater minimum of both labels | `simulation.TestListReachesMinimumOfItsLabelAcrossChange` |
| No target after the final round | `intake.TestFinalRoundEndsAcks` |
| The rules need both markers | `protocol.TestOnTimeRulesStartThreeLabelsAfterBothMarkers` |
| The first new round takes the previous decision's tips; below the minimum, it publishes the old label alone | `verify.TestActivationVectors` |
| The verifier stops at an unknown marker | `verify.TestLaterReleaseVectors` |
| Previous inputs ascend | `verify.TestTranscriptVectors` |
| The data version exceeds that of 0.2.0 | `store.TestEarlierVersionsOpenIntactAndAreRaised`, extended for this |
| The transport refuses a peer below the required version | `transport.TestRequiredVersionRefusesEarlierRelease` |

Only `TestRollingUpgradeUnderLoad` checks that an operator requires that version after the marker. It needs a 0.2.0 binary, so CI skips it.

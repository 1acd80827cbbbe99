# Removing one safety rule at a time

## Problem

A test suite that passes says nothing about a rule that no test depends on. So each rule was disabled in a scratch copy, alone, and the
unit tests of its package, the simulation's scenarios and its seeds were run. Every removal makes a test fail.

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

# Review of stalls, exclusions and the bound in 0.3.0

A model that wrote none of the code reviewed the changes to `internal/machine` since b801b3f. It asked how a round can stall, exceed
[its bound](../round-bound.md), or lose an honest shuffler. Each finding has a test that failed before its fix. All times are simulated unless a row says otherwise.

## Findings

| Fault | Before | Fix | Test |
|---|---|---|---|
| An operator stopped checking closing tips once it held them all. A liar then replaced its tips at the others, which sealed a minute later. The first operator blamed the failed views on their leaders. | Four of five honest shufflers were excluded, and no liar. | The check runs until the decision. Second tips suspend the naming of leaders. Late first tips only name their signer, or each liar could postpone that naming. | `TestReplacedClosingTipsExcludeNoHonestLeader`, `TestClosingTipsAfterTimeoutNameTheirSigner` |
| A diagnosis made an operator unreachable for the whole first epoch, so nobody fetched its shares. Four liars withheld theirs. | Never published, after 4 s of slow syncs | The results expire after 10 s. The round takes 12.2 s. | `TestRoundUsesSharesOfDiagnosedOperator` |
| A late round asked no excluded operator for files. A liar gave its proof only to one that had restarted, which therefore did not accuse it. | Never published: four accusers and no source | They are asked after five budgets without a new stage. The round takes 26 s from its decision. | `TestFoundPlans`, family `liars-and-failures` |
| A round that became late shortened the budgets, and kept the charges from a longer step. | An honest shuffler with four wasted turns was accused at once. | The charges shrink by the same factor. | `TestShorterStepOfLateRoundSpendsNoBudget` |
| Release 0.2.0 sends no diagnosis, which counted as no traffic. | Late padding alone made it slow. | A missing report counts only for a peer that has reported a speed. | `TestMissingReportCountsOnlyAfterSpeedReport` |
| The bound assumed that an honest leader decides. A liar whose view decides at its timeout is not named, and takes 2.9 s longer. Timer intervals and the input list were missing too. | The corrected formula gave about 183 s. | The terms are added, and the late step is 0.47 s in place of 0.5 s. The bound is 178.3 s. | `TestSlowestDecidingViewMeetsDecisionBound` |

The two stalls are one kind: a rule that avoids a source must end, because with four liars every honest operator is needed.
The search had missed them since no family combined liars with failures. Its liars also sent their check shares and endorsements, which completed the quorum.

We considered keeping the step, and arguing that the first shuffler fetches no input. That saves 2.4 s on paper, which was too little.

## Searches

| Plans | Result |
|---|---|
| 600 with one to four liars, and failures of the others. With four liars, one honest operator fails for up to 6 s. | The stall of the late round |
| 150 of the new family `liars-and-failures`, with three variations each | No miss; at most 84 s from the cutoff |
| 281 with four liars and one or two brief failures, after the fixes | Two misses, both beyond the assumptions |
| 16 each of `liars` and `disputing-liars`, with five variations and the step of 0.47 s | No miss; at most 107 s from the cutoff, and 62 s from the decision |

In one of those two, the only honest signer of a receipt was down during the close. In the other, an operator's CPU was 16 times slower for 2 s. It kept that step
for the whole round, and each liar's exclusion waited about 35 s for its accusation. We left that: the round still advances.

## Agreement

No new rule changes a seal, lock, vote or commit. An early view request is as safe as the one that a conflict causes. An honest close always has a valid
signature and relays only verified tips, so its own tips count as before. The 16 relayed lists fit a frame. Closing tips are not an exclusive statement, so a restart gives no evidence.
Release 0.2.0 never receives a close, and ignores the diagnosis message.

## Suspicions that were not confirmed

- Liars withhold padding from one operator, and use saved offers to keep an honest witness from sending its own. In 120 plans, 30 of them with saved offers, nobody was excluded. The victim's rate fell to 16 MB/s, under
  the limit of 19, but the two witnesses that we read answered it, and measured 35 MB/s at most where 48 were needed. Nothing in the rule prevents this attack.
- A late ring order gives no free attempt, because it makes the leader an equivocator.
- One liar can start a diagnosis in every round, use up the only one, switch off encrypted shares, and veto the short crash timeout. Each costs a bounded time once in a round.

## Honest operators skipped under load

`TestFalseComplaintsSkipNoHonestOperator` and `TestUnsignedListCausesRedoWithFreshSecrets` had each skipped an honest operator once. Their rounds are too small for
a diagnosis or the short crash timeout. We ran both on real sockets without the limit on clusters, with six old and six new clusters on the same four cores at once.

| Failures in 21 runs | b801b3f | This review's last commit |
|---|---|---|
| False complaints | 2 | 1 |
| Unsigned list | 0 | 0 |

That shows no regression, though the sample is small. With four lying accusers, one honest operator's timeout suffices, so the first test can still fail on an overloaded machine.
Our first comparison alternated the builds, and gave 2 and 6 failures in 50. It was invalid: other jobs started during one batch of the new build, which had five of the six.

## Changed tests

We read every change to an existing test in `internal/machine` and `internal/testing`, up to eb5f670. No assertion is weaker. These changes alter what a test exercises:

| Change | Assessment |
|---|---|
| `byzantinetest` runs one cluster for three cores. | The load is lighter. The comparison above found nothing that it hides. |
| The liars' tactics on share records do not affect encrypted shares. | `noKeys`, `wrongKeys` and `plainShares` replace them. No stored plan of b801b3f used them. |
| `nameMissingBatch` applies only to its actors. | No stored plan of b801b3f used it, and the search still draws all four. |
| `TestBadSharesAreReplaced` forces plain shares in its old cases. | They test the same path as before, and a new case has encrypted shares. |
| The decision bound of `TestLongestMaliciousViewsMeetDecisionBound` comes from the code. | It fell from 101 s to 79.4 s, and our correction raised it to 82.3 s. The test measures 72.2 s. |

`TestRollingUpgradeUnderLoad` passed its three cases against the binary of release 0.2.0 with these fixes.

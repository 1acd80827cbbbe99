# Losses of data used up the lanes of a label

Status: fixed

A lead of an independent model tester. On nine processes, an operator that was restarted 23 times in one round and then lost its disk nine times was ready, but gave no receipt until the next label.

Each loss opens a new lane, also after [the fix for restarts](restart-lane-quota.md), and nobody acks a 33rd. The peers return the earlier lanes. Once the entry knows 32 of them, it now continues one of those. The same run then got 12 receipts of 12, and left no evidence.

The cost: if a peer holds a later batch of that lane which it has not returned yet, the lane forks and leaves `forked_lane` evidence. An operator that has kept its disk never has 32 lanes.

Test: `admission.TestEntryGivesReceiptsAfterMoreLossesOfDataThanItsTipQuota`.

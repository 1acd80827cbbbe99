# A returning operator never fetched a decided round

Status: fixed

An independent model tester of stalls cut off an operator until it was over 16 rounds behind. After one more crash, five ready operators left a round unpublished for 420 s.

The replica requested a decision's batches once, and intake dropped that request because it could not store the label yet. The request, and that for the previous decision, is now repeated every 0.5 s. The cost is one lookup for each tip in that interval (not measured).

Test: `TestDecidedBatchesAreFetchedAfterCatchUp` in `internal/testing/simulation`.

# A running worker continued on a restored store that had consumed other headers

Status: fixed

**Found by** [the second review of the outbox](../reviews/payout-outbox.md#second-review), by reading. The first two forms below then paid one submission twice in the same ledger, in both SDKs and on both databases.
Each needs a restore under a running worker, a second worker, and `AllowUnchargedInputs`, without which the repeated input stops the loop.

| After the restore | What the first worker did |
|---|---|
| The second worker consumes round 1 of another branch of a fork. | It committed round 2 of its own branch, which had the same submission. |
| The second worker starts with `After` at round 1 and consumes round 2, which gets sequence 1. There is no fork. | It took sequence 1 for its own round 1, and committed round 2 again. |
| The same with a first worker at round 2, and an abandonment, which gets sequence 2 and leaves no header. [A later review](../reviews/tokens.md) found this form. | It paid round 3, whose input was already refunded. |

**Cause.** The commit compared only sequences, and the rollback guard only round numbers. A restored store counts both a second time.

**Fix.** The commit also compares the header's hash and the closed networks, so a settlement always continues the stored header. The guard reports `ErrRolledBack` if the store has another header for the round that it has seen, or a next one that does not follow it.
A store that is two or more rounds ahead on another branch passes the guard, which has no headers in between. It agrees with its own ledger, and no later round can publish an input of the lost ones.

**Test.** `payout.TestRolledBackStore`, cases `OtherBranch`, `LongerBranch`, `OtherStart` and `Abandonment`, and four cases in `payout-recovery.test.js`.

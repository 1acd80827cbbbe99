# One payload that the wallet's callback refuses stops all payouts

Status: open

**Found by** a model that read the manual for warnings that stand in place of a fix. Any user can encrypt bytes that a wallet's parser refuses. If the callback returns that error, every restart meets it again. No money is lost.

**Why it is open.** The store sees one error for a whole settlement. It could find the output by calling the callback on subsets, but it cannot tell a malformed payload from a passing failure,
such as a locked row. Setting that output aside would report a valid withdrawal as `published` and never pay it, which is worse than stopping. So that was not built.

**What a wallet can do.** Credit such a payload to an account for unclaimed coins, as the examples do. If a statement may fail on it, use a savepoint, which both stores now support
in the same way. After a correction of the callback, the worker continues.

**Test.** `payout.TestOpenBugs/RefusedPayload` is expected to fail.

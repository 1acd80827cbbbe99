# The inputs of a skipped round became `published`

Status: fixed

**Found by** an independent model tester of the payout fixes, from the code. A new worker skips a round, a Go worker of 0.3.0 consumes a later one, and a new worker then
reads the earlier rounds again. In tests of both SDKs with such a checkpoint, `GetOutcome` called the skipped inputs published, although nobody had paid them.

**Cause.** Only the checkpoint's `exceptions` recorded the skip, and that worker stores only the members that it knows.

**Fix.** The settlement lists the skipped inputs, and both SQL stores give each an `expired` row, which no release changes. The list of exceptions itself is still lost beside such a worker; no outcome depends on it.

**Cost.** One row for each skipped input.

**Tests.** `payout.TestRoundsOfRelease030/*/DroppedExceptions` and `payout-outcomes.test.js`.

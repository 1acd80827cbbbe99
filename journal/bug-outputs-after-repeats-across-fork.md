# `outputs --after` printed a submission twice after a fork

Status: open

An independent model tester of the documented limits stopped a consumer, forked the network, and resumed with `outputs --follow --after NETWORK_ID:ROUND:INDEX`. The payload was printed again, in the next round.

**Cause.** The cursor named no header, and its index was not checked.

**Fix.** Each output has the `header_hash` of its round. `--after` takes it as a last field, and `FollowOutputsAfter` takes the output itself. Both fail if the round has another header.
Any cursor fails if the round has no output with its index, which covers the tester's case.

**What remains.** A cursor without the hash still misses a fork whose round has enough outputs. No check can find that: both branches contain the cursor, and the operators serve only one.
Refusing such cursors would stop every existing consumer, none of which has stored a hash, so the command warns instead.

**Cost.** Each line of output is 81 bytes longer. A made-up cursor into an empty round no longer works as a starting point; `--round` does.

**Tests.** `TestOutputsAfterFindsAFork`, and `TestResumedFollowerFindsAFork`, whose last case is the expected failure.

The TypeScript `followOutputs` has the same checks and the same limit. Its test is in `sdk/typescript/test/client-sources.test.js`.

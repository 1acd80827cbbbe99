# `outputs --after` printed a submission twice after a fork

Status: fixed

An independent model tester of the documented limits stopped a consumer, forked the network, and resumed with `outputs --follow --after NETWORK_ID:ROUND:INDEX`. The payload was printed again, in the next round.

**Cause.** The cursor named no header, and its index was not checked.

**Fix.** Each output has the `header_hash` of its round. `--after` and TypeScript's `after` take it as a last field, and `FollowOutputsAfter` takes the output itself. All fail if the round has another header,
or no output with that index. A cursor without the hash is refused unless the caller allows it, because no check can find its fork: both branches contain the cursor, and the operators serve only one.

**Failed attempt.** The first fix only warned about such a cursor, so the default stayed unsafe. A record of printed headers in the user's state directory would not cover a cursor of 0.3.0 or another machine.

**Cost.** Each line of output is 81 bytes longer. A consumer of 0.3.0 has no hash, so it stops until it is changed, or resumes once with the option. A made-up cursor into an empty round no longer works as
a starting point. The manual never offered that, it skipped a real first output, and `--round` does the same job.

**Tests.** `TestOutputsAfterFindsAFork`, `TestResumedFollowerFindsAFork` and `sdk/typescript/test/client-sources.test.js`.

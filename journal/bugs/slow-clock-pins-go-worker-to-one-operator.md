# A slow clock kept a Go follower at one stale operator

Status: fixed

An independent model tester of clients set a worker's clock back by an hour, and cut the operator that it asked first off from its peers. The worker printed nothing more, and reported nothing.

**Cause.** A long poll goes to a second operator only after the round's cutoff, which came from the local clock.

**Fix.** If the awaited round is not open yet by that clock, the client takes the time from a quorum of operators. In any case it waits at one operator for at most one round.

**Cost.** One request to every operator when a client waits for a round that is not open yet.

**Test.** `TestSlowClockKeepsNoFollowerAtAStaleOperator`.

The TypeScript client waited at the stale operator for up to one round each time. It now fetches the round from any operator once its refresh of the amendments, which runs every minute, shows a header of that round. The test is in `sdk/typescript/test/client-chain.test.js`.

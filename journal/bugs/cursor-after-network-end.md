# `outputs --follow` accepted a cursor after the network's end

Status: fixed

**Found by** an independent model tester of clients. With `--after` in a round that an ended network never published, the command exited with 0. Only a fork or a damaged cursor gives such a round.

**Cause.** `FollowOutputsAfter` checked the cursor at the first round that it received, and without a successor there was none.

**Fix.** It returns `ErrUnknownOutput` if it ends with an unchecked cursor, as the TypeScript client does.

**Cost.** None.

**Test.** `client.TestCursorAfterTheEndOfTheNetworkIsRefused`.

# A follower waited for ever for a round after the network's end

Status: fixed

**Found by** an independent model tester of the clients. `outputs --round N --follow` had started before the closing amendment, and `N` was three rounds after the final one. It neither exited nor went on to a successor.
A wait for the publication of such a label had the same fault, in both SDKs.

**Cause.** The amendments were read before the wait, and then only with each received round.

**Fix.** A wait reads them again once a minute, in Go also once a round, and fails with `not_found` if the network ends before its round. Followers and lookups then go on as if they had started later.
The TypeScript follower also ignored a cursor whose round was after the network's end, which only a fork or a damaged cursor can give. It now refuses it, as Go does.

**Cost.** In Go, one request to each operator for each check, but only while the round is more than three after the latest known one.

**Tests.** `client.TestWaitForARoundAfterTheNetworksEnd` and `client-handover.test.js`.

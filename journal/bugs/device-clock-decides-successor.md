# A device's clock decided whether a network could have a successor

Status: fixed

An independent model tester of the clients noticed it during the work on release 0.4.0. With a clock more than three rounds ahead, a TypeScript device could not reopen the record of an abandoned network.

**Cause.** The client rules out a successor only by a recent header, and compared that header with its own clock. A fast clock made a healthy network look stalled, and a slow one hid a stall.

**Fix.** It takes the open round from the operators' clocks, as the Go client does, and from its own only if they do not agree.

**Cost.** One more request to every operator in the search for a network that is neither the client's nor a known successor.

**Test.** "the operators' clocks, not the device's, decide whether a successor is ruled out" in `sdk/typescript/test/client-chain.test.js`.

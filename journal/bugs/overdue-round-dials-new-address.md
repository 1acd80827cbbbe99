# An overdue round that adopted a peer address was never published

Status: fixed

**Found by** an independent model tester of the core protocol.

**Symptom.** A move was approved, and the quorum was then lost for over two rounds. A bare quorum with the moving operator decided the adopting round, but could not publish it. No status listed the amendment, so the administrator went on waiting at the old address.

**Cause.** Operators dialled the addresses of the round that is open by the clock. In a backlog, the new address therefore applied as soon as its round was decided.

**Fix.** If that address fails, they dial the one of the first unpublished round. The fallback ends where the amendment applies, by which time `petrel status` lists it. A lasting fallback could attach peers to an old machine that has come back.

**Cost.** Meanwhile each new connection first waits for the new address, up to 2.5 s if that is silent, and longer if its name server is.

**Test.** `operator.TestOldPeerAddressIsDialledWhileItsRoundsAreUnpublished`. A first test with three processes also passed without the fix, and was dropped.

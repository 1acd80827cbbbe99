# Abandoned long polls got other clients' requests evicted

Status: fixed

A lead of an independent model tester. Since [the fix for half-closed connections](half-closed-client-gets-wrong-replies.md), an abandoned long poll keeps its connection for up to 50 s.
At the connection limit, the operator closed connections of the client with the most. With a limit of 2,048 descriptors, 1,000 devices that each abandoned one poll cost another client 6 of its 20 requests in progress.

A long poll whose input has ended is now evicted first, and all 20 were answered. The cost is that at the limit, a client that half-closes loses its long poll before others do.

Test: `api.TestAbandonedLongPollsAreEvictedBeforeRequestsInProgress`.

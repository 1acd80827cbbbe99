# A peer's announcements directed too many dials, and to the wrong machines

Status: fixed

A model reviewer of the pool [found](../reviews/pools.md) three ways to misuse the announced addresses of workers, and reproduced each on loopback. No release had them.

| Attack | Cause | Fix | Test in `transport` |
|---|---|---|---|
| Announce 64 new, silent addresses after each failed download. 510 of 510 connections stayed open in a test. Without free descriptors, an honest operator's jobs fail. | A dial outlives its request by up to 7.5 s, and the eviction of its endpoint too. Only authenticated connections were counted. | At most 64 unfinished dials for each operator, which eviction cancels | `TestLiarsEndpointsHoldFewUnfinishedDials` |
| Announce the address of a third operator. It briefly counts each connection against the honest dialler's 64, which its control streams also need. | The dialler compared the responder after it had authenticated itself. | The comparison is part of the handshake. | `TestDiallerDoesNotAuthenticateToAnotherOperatorsAddress` |
| Add a private or loopback address to the DNS records of one's own roster name. The victim then dials any announced address and port of that kind. | The rule trusted the kind of an address that the announcer controls. | A host name counts only if the dialler's own roster address is of that kind too. | `TestLiarsHostNameOpensNoLocalNetwork` |

The third fix has a cost: an operator with a public address needs `endpoint_ranges` to reach private workers of a peer that has a host name. One whose own name resolves to a
private or loopback address is still exposed for that kind, and should set `endpoint_ranges`. The victim only ever sends a TLS ClientHello.

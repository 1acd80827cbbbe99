# Peer transport

## Problem

Votes must arrive within `max_message_delay` while the same pair of operators moves batches and lists of tens of megabytes. Peers restart,
vanish without closing a socket, and sometimes run twice.

## Decisions

**Mutual TLS 1.3, pinned to the roster keys.** There is no certificate authority. Each process signs its own certificate, whose common name
is the network ID and whose random serial number identifies the process.

**One port and three protocols, selected by ALPN.** Control frames, batch frames and HTTP/1.1 for files use separate TCP connections, so a
vote never queues behind a list. `--peer` redirects all three with one address. gRPC was only reasoned about: HTTP/2 would put everything
behind one TCP window, and the state machines need neither replies nor generated code.

**Best-effort delivery.** Queues are bounded and are emptied when a dial fails. The machines resend their current state anyway, since they
must survive the peer's restart, and a backlog would only delay that.

**Each operator sends only on connections that it dialled.** No rule is needed for simultaneous dials. The cost is that an operator that
cannot accept connections, or cannot open them, is skipped entirely.

**Streams close after 4 s of silence,** with a keepalive every 500 ms. Otherwise TCP's retransmission backoff would prolong a partition.

**One process for each key.** The process that answers at the peer's address wins. Another one that dials in is refused while the first is
heard, and exits once a majority has refused it for 3 s. A minority cannot cause that exit.

**Protocol 2 negotiates a range.** Field 1 of the hello holds the highest version, so 0.1.0 refuses it with its own clear message, as was
checked with both binaries. A new field holds the lowest. Versioned ALPN names were rejected: the handshake would fail with "no application
protocol", which names no release.

**Name resolution has its own timeout and a cache.** A resolver waits 5 s for a dead name server, and the 2.5 s dial timeout included that.
A longer dial timeout would slow the healing of partitions, and separate timeouts alone would still add 5 s to every connection. So the last
answer is used while a lookup runs in the background. A changed record costs one more failed dial.

## What the tests found

The fault tests put a TCP proxy on each of the 72 directed links. It tells file transfers from streams by the ALPN name in the
ClientHello, and holds or trickles bytes without closing anything. One-way links, partial reach, a three-way split and twins on a copied
directory needed no change in this package.

Idle file connections stay open for 30 minutes, so their number follows the peak concurrency. On a saturated machine, one operator of nine
went from 106 to 148 descriptors besides its work files, which failed a limit of 30. The pool is the presumed cause; it was not confirmed.
`TestResourcesStayLevel` now runs three operators for 100 rounds, where a leak of one descriptor a round stands out from that noise.

The proxy's own kernel acknowledges every packet, so these tests do not exercise packet loss or the retransmission backoff itself.

# Idle connections blocked the peer port

Status: fixed

Found by an independent model tester. One address filled the handshake slots, so the listener stopped accepting and a restarted peer stayed out.

The listener now keeps accepting, closes the oldest handshake of the source that has the most, and warns once a minute. Each eviction scans the table; that is not measured. More sources than slots can still displace a peer.

Test: `transport.TestIdleConnectionsEvictOnlyTheirOwnHandshakes`.

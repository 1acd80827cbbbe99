# A paused reader lost its response

Status: fixed

Found by an independent model tester. With `Connection: close`, a pause of 3 s ended in a reset. Linux aborts a closed socket once its backoff reaches `TCP_RTO_MAX_MS`, which was 1 s.

The API restores the default before it closes a connection, so such a socket retransmits more slowly. API and peer connections also get a `TCP_USER_TIMEOUT` of 120 s, whose effect is not tested.

Test: `api.TestClosedConnectionDeliversToAPausedReader`, which shows the bug from Linux 6.15 on.

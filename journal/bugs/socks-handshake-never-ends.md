# A stalled SOCKS proxy held one socket for each attempt

Status: fixed

**Found by** an independent model tester of users' reports, from reading. A test with a mock proxy confirmed it.

**Cause.** `net/http` continues a dial after its request is cancelled, and has no timeout for a SOCKS handshake.

**Fix.** A connection to a proxy has a deadline of one minute until its first HTTP or TLS byte is written.

**Cost.** A connection that no request uses is closed by then too.

**Test.** `TestOnlyASOCKSHandshakeTimesOut`.

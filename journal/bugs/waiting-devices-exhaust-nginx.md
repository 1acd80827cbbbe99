# Waiting devices filled the shipped proxy

Status: fixed

Found by an independent model tester. 4,000 long polls used up Debian's default of 768 `worker_connections`, which met the manual's rule, and submissions got an HTML 500.

Long polls now have limits of their own: 192 for each worker, which leaves half of the default connections to other requests, and 12,288 in all. A 500 of nginx becomes a problem with a retry hint. A file in the `http` block cannot raise `worker_connections`, so the manual says how to raise both for more devices. Until then, further long polls get 429 and are repeated.

Tests: `opstest.TestLongPollsLeaveRoomWithDebiansDefaultConnections` and `TestProxyLimitsAnIPv6PrefixAndAllLongPolls`.

# Waiting devices filled the shipped proxy

Status: fixed

Found by an independent model tester. 4,000 long polls used up Debian's default of 768 `worker_connections`, which met the manual's rule, and submissions got an HTML 500.

The manual now sets 32,768, which a file in the `http` block cannot do. Long polls have their own limit of 12,288, and a 500 of nginx becomes a problem with a retry hint. An existing installation must edit `nginx.conf`: with 768 it still fills.

Test: `opstest.TestProxyLimitsAnIPv6PrefixAndAllLongPolls`.

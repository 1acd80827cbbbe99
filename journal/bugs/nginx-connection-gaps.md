# Unfinished headers could fill the shipped proxy

Status: fixed

Found by a model's review of the manual. nginx counted each IPv6 address separately, and counts no connection before its headers are complete, so one client could occupy all `worker_connections`.

The proxy's file now counts a /64 prefix as one client, and waits 5 s for headers. The `http` block has no limit for unfinished requests, so `deploy/nftables-api.conf` limits each client to 256 connections in the kernel, and the manual installs it with the proxy. A `stream` block would need a further package and an edit of `nginx.conf`. The limit is per client: three clients can still fill a single worker of 768 connections.

Tests: `opstest.TestFirewallLimitsTheConnectionsOfEachClient` loads the file in a network namespace, and `TestProxyLimitsAnIPv6PrefixAndAllLongPolls` runs the proxy.

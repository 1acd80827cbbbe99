# Unfinished headers can fill the shipped proxy

Status: open

Found by a model's review of the manual. nginx counted each IPv6 address separately, and counts no connection before its headers are complete.

The shipped file now counts a /64 prefix as one client, and waits 5 s for headers instead of 60 s. A client that keeps reconnecting can still fill it. The `http` block has no limit for that; shipping a `stream` block or firewall rules was not tried.

Expected failure: `opstest.TestUnfinishedHeadersLeaveTheProxyConnections`.

# An escaped `wait` passed the proxy's limits on long polls

Status: fixed

A lead of an independent model tester. The operator unescapes the name of a parameter, and nginx's `$arg_wait` does not. It also ignores case. So `?%77ait=50s` and `?WAIT=&wait=50s` were long polls that no shared limit counted.

The proxy now matches every spelling in the request line. The first fix read `$args`, which ends at a `#`, so an independent model tester of fixes passed it with `?a#&wait=50s`. The limit for each client was never affected.

Test: `opstest.TestProxyCountsEverySpellingOfALongPoll`.

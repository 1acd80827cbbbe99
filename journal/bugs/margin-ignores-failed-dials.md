# The margin counted a peer that accepted no new connection

Status: fixed

A model found it while it worked on [the flood](operator-flood.md). Heartbeats use a connection that is already open, so a firewall that drops only new ones left the peer in the failure margin, although it could serve no file.

A peer now counts as slow for 15 s after a connection to it has failed to open while its control stream was open. Nothing shows until an operator needs a new connection.

Test: `transport.TestFailedBulkDialIsReportedWhileTheControlStreamIsOpen`. It covers the transport's report, and no test covers its way into the margin.

# Alternating restarts block the release

Status: open

An independent model tester of stalls restarted two operators in turn, with three others down. No process lived for the 20 s of the release wait, so the round was never decrypted.

**Fixed for processes that listen for `release_delay` + 1.5 s.** The time listened is now stored. Once it adds up to the full wait, one process must listen for that much longer. `internal/machine/release/resumption.go` has the argument. A peer's summary that may stand for another decision voids the stored time. A resuming operator also broadcasts its latest header, because its previous process may have died with that answer in transit. Storing the release itself was rejected: the other side of a fork may decrypt while this operator is down.

The cost is one small record, written once a second during a wait. Also, an operator that has already listened unopposed for 20 s tolerates 11.5 s of isolation after a restart, where it tolerated 20 s. The documented limit is 10 s.

**Open for shorter lives.** A process that listens for less than `release_delay` need not receive anything from a slow honest peer. It cannot tell three operators that are down from three that decrypt another set with four liars. We prefer the delay to that leak.

Tests: `TestResumedWaitNeedsFullWaitAndOneMessageDelay` in `internal/machine/release`, and `restarts_test.go` in `internal/testing/simulation`. That has three fork scenarios with restarts, and the expected failure `TestRestartsWithinReleaseDelayDoNotBlockRelease`. `TestForkWithRestartsDecryptsNoSecondInputSet` also passes if summaries void nothing, so `replica.TestDissentingSummaryVoidsStoredReleaseWait` covers that rule.

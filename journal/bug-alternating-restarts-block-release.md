# Alternating restarts block the release

Status: open

An independent model tester of stalls restarted two operators in turn, with three others down. No process lived for the 20 s of the release wait, so the round was never decrypted.

**Failed attempt.** Commit 41fa92d stored the time listened, and let a restarted process release after `release_delay` + 1.5 s more. An independent model reviewer
described a schedule with two restarts and one lost decision in which both sides of a fork might then decrypt. It was not reproduced. We undid the change, because a delay is
better than a leak. It also made `TestEvenlyOverloadedNetworkSkipsNobody` fail. Repeating the decision during the wait is untested.

`simulation.TestRestartsWithinReleaseDelayDoNotBlockRelease` is expected to fail.

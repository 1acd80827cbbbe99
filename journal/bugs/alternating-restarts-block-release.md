# Alternating restarts block the release

Status: open

An independent model tester of stalls restarted two operators in turn, with three others down. No process lived for the 20 s of the release wait, so the round was never decrypted.

Three fixes let the wait outlast a restart. Independent model reviewers broke each one, and we undid it, because a delay is better than a leak. The rule is again that of 0.3.0.

| Attempt | Rule | How it leaked, with four liars |
|---|---|---|
| 41fa92d | Store the time listened, and release after `release_delay` + 1.5 s more. | Two restarts and one lost decision. This was argued, not run. |
| 2c62d6e | Add up 60 s in which four peers are heard, repeat the decision each second, and void the total at any report of another decision. | On real processes, with lifetimes of 4.6 s and links of 0.98 s: a new connection needs five message delays, so no report arrived. |
| 1edcc6d | The same, but count only processes that last for `release_delay` + 1.5 s. | In the simulation, both sides restart every 15 s, half a period apart, behind links of 9 s. All five seeds decrypted two sets, and none did with 0.3.0. |

The third also leaked if the liars delayed a restarted operator's recovery. Counting from the forwarding of the decision closed that case, but not the one in the table.

**Why no shorter wait is safe.** A message needs its sender and its recipient to run for the whole delay, which may be `release_delay`. Two processes that each last for less than twice that can be out of
phase so that they never do. Each then sees what it would see if the other side had crashed, however often it restarts. So if such processes ever release, both sides of a fork do.
A fix would have to assume faster links after a restart than the release rule does otherwise, which weakens the privacy promise.

**Tests,** in `internal/testing/simulation`. `TestRestartsWithinReleaseDelayDoNotBlockRelease`, with lifetimes of 10 and 17 s, is expected to fail. `TestAlternatingRestartsDoNotBlockRelease` passes with 25 s.
`TestSidesThatRestartInTurnDecryptNoSecondInputSet` fails with the third attempt. The fork tests with restarts now fail as soon as two input sets are released, even if the simulated liars complete no chain for one.

# The failure margin counted slow operators

Status: fixed

A model's review of the manual and journal listed it. The margin counted every connected operator that reported no fault. In the simulation, a round missed its deadline after as many crashes as the status allowed, because a slow or lossy operator was among the last five. The margin check of the random seeds had been changed to end such faults first.

Each heartbeat now names the operators that its sender [finds slow](../../docs/design/observations.md#slow-operators), and the margin omits the fewest that explain all reports. The signals are repeated gaps between heartbeats, the cascade's probes and measurements, slow syncs, and a self-test of 256 rows every 5 s. The self-test is needed because the cascade measures nothing before a small round. Readiness and the protocol use none of this.

Two choices keep a working network from being misreported. Slowness never makes the margin negative, since that means "no quorum" to the alert and the exit code; `petrel status` says instead that rounds may be late. And a peer that missed its probe because it was down does not count as slow.

The costs: an operator that restarts three times in 30 s is omitted for up to 30 s more, one that was late in a round until the next cutoff, and a malicious one can lower the margin by naming others. The limits are estimates, so the margin can be lower than what the network would survive.

Tests, in `internal/testing/simulation`: `TestMarginOmitsSlowOperatorUntilItRecovers`, `TestMarginOmitsOnlyTheSlowLinkOfALoadedNetwork` and `TestOperatorThatIsTooSlowForABareQuorumIsReported`. `TestSeeds` checks the margin with loss and slowness still in place.

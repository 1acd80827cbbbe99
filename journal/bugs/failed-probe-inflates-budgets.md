# A probe that timed out gave a wrong link rate

Status: fixed

Independent model testers of the cascade and of stalls each found one half.

After a cut during the probes, four operators had budgets of over a minute, and one straggler held a round of 60,000 beyond 180 s. On links of 10 Mbit/s, the budgets were
seven times too short, and healthy operators were excluded in turn (`slow-links-exclude-healthy-operators`).

If no quorum completed its probes, the operator assumed that it had done so exactly at the timeout. That rate is too low after a cut, and too high on a slow link. It also set the next round's grace period.

A probe now reports its bytes. A run in which fewer than four peers sent any measures nothing, and any other failed run gives the rate of the bytes that arrived. A cut can also end
a run early, so the operator probes again during the round after a failed run, or after the rate has halved. The grace period no longer grows with the epoch.

That alone was not enough on real processes that shared four cores, where the processors make a budget last 100 s. The four operators that had failed their probes were still excluded, and so the diagnosis of
the straggler was ignored. Now it counts, and the next epoch leaves out the straggler and readmits the four. On those cores, that round was then published after 147 s.

The cost is up to 3 s of padding at the lowest priority, at intervals that double from 6 s, while the rate is in doubt. No format changes.

The tests are `TestCutDuringProbesLengthensNoBudget` and `TestLinksTooSlowForAnyProbeExcludeNobody` in the simulation. The first round took 73 s and now takes 5 s.
The second was unpublished at 180 s, and now takes 151 s with nine shufflers.

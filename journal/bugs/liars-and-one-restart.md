# Four liars and one honest restart missed the deadline

Status: fixed

The search for the slowest round found it. The plan is at the end of [the entry on disputes](../dispute-order.md).

An honest shuffler restarted for a second and withdrew. With the four liars, that made five exclusions. The new epoch readmitted the liars, doubled every wait and dropped the rules of a late round, and the round was unpublished at 180 s.

The cause and the fix are those of [the repeated epochs](short-pauses-repeat-epochs.md). The liars are accused again at once, the waits do not grow, and the round stays late.
An operator that has restarted rebuilds its scores from its own accusations, which its peers send back to it. There is no further cost.

The plan is now in `testdata/plans.jsonl`, so `TestFoundPlans` replays it. It takes 65 s from the cutoff, of which 4 s follow the decision.

Four liars and a restart are five faults at once, and the derived bound of 175 s still assumes four. `docs/security.md` says what a restart adds to it.
A liar that withdraws before it is accused cannot be told from an operator that has restarted, and gets a second epoch.

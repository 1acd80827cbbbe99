# Restarts every few seconds hold a round for as long as they go on

Status: open

The search's new family `moving-restarts` found it in the simulation. It has not been run on real processes.

In 5 of 48 drawn plans, the round was unpublished at 180 s, with at most four operators faulty at a time. In the missing plans that we read, one to three operators served no files, and another one restarted at least every 3 s, without end.

A restart loses the operator's shuffle secrets, and so ends every attempt that still needs its proof. It also loses the charges against its peers, so five accusers of a blocked operator rarely come together.

We tried two changes to the [scores of the epochs](bug-short-pauses-repeat-epochs.md). Doubling the points for repeated lateness left 5 misses, and tripling all points for lateness as well left 4. Neither was kept.

No choice of shufflers can fix it whole. If one shuffler of each attempt restarts before its proof, no chain completes, although only one operator is down at a time. A fix would have to
keep permutations across a restart, and they must never reach a file.

`TestRestartsInTurnMeetTheDeadline` in the simulation is expected to fail.

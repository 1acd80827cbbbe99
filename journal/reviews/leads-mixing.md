# Leads on the cascade and the release rule

Independent model testers of 0.3.0 left these leads unproven. "Read" means that only the code was read.

| Lead | Result |
|---|---|
| A restart repeats the release wait | Ran: true, and [open](../bugs/alternating-restarts-block-release.md). |
| With four operators down, each restart costs 30 s and a new release wait | Read: true. It is a fifth fault, so the deadline does not apply. |
| A stopped operator is not accused for one turn of a new epoch | Read: true while an earlier chain's files are held. It costs one step and one stall timeout for each. The turns of 25 s came from [wrong link rates](../bugs/failed-probe-inflates-budgets.md). |
| Survivors of a long outage have a step of 20 s | Read: the same fix keeps the previous rate after such probes. |
| The grace period grows with the epoch | Read: [fixed earlier](../bugs/failed-probe-inflates-budgets.md). |
| A second epoch passes 180 s without a liar | [Fixed earlier](../bugs/short-pauses-repeat-epochs.md). Ran the families with moving faults: only [frequent restarts](../bugs/restarts-in-turn-block-round.md) miss the deadline. |
| Evenly slow links cycle through epochs | Ran: `TestLinksTooSlowForAnyProbeExcludeNobody` passes at 10 Mbit/s. At 2 Mbit/s, one list of 40,000 rows takes 51 s, so no chain can meet the deadline. |
| A restarted shuffler abandons a complete chain | Refuted by a later tester's run. |
| A failed sort leaves its file | [Fixed earlier](../bugs/failed-sort-leaves-file.md). |
| A work file that is damaged just before publication enters the transcript | Read: true. It is the same as damage just after publication, and the tester got no wrong byte. |
| Honest holders count as sources of wrong bytes | Read: [fixed earlier](../bugs/stale-private-copy.md), by the file names in status messages. |
| Two liars get a file of the transcript deleted | Read: [that fix](../bugs/transcript-file-dropped.md) does not depend on their number. |
| Blocked uploads hold memory | Read: true, and bounded at 256 MiB for each malicious peer. With the largest flood and a round of the default size, that fits 8 GiB. Not changed. |
| Replays of a whole round to all nine delay it; a rounds disk that is full for over 16 rounds; retransmissions on a round trip of over 1 s | Not run. The first two have the causes of [one](../bugs/replays-make-operator-unready.md) and [another](../bugs/decided-batches-never-fetched.md) fixed bug. |
| A falsely accused operator that then crashes is never excluded | Refuted: its wait budget excludes it. In 160 simulated rounds with crashes from the cutoff on, the slowest took 5.5 s. `simulation.TestFalselyAccusedOperatorIsExcludedAfterItCrashes` |
| The plan at the end of [the entry on disputes](../dispute-order.md) | Ran: it is in `plans.jsonl`, and passes. |
| The bound of 175 s | Ran: `TestDocumentedBoundFollowsFromConstants` computes each row of its table from the code. Stored charges and outliers apply only after a restart or from the third epoch, which the bound excludes. |

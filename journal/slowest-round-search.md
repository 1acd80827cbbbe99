# Searching for the slowest round

## Problem

`TestSeeds` asks only that a round is published within 180 s, and release 0.2.0 passed 100,000 seeds of it. Yet three directed attacks stalled that release
for minutes or for good. Random faults almost never answer just before a deadline, and a directed test finds only what its author has thought of.

## Design

A plan is a seed and a list of faults for the model of `resource-model.md`. The search draws a plan, changes one to three things in it, and keeps the change if the
round gets slower or loses a healthy shuffler. It then removes the faults that do not matter, and prints the rest as JSON.

| Choice | Reason |
|---|---|
| Tactics know no timeout of the scheduler. Their delays are multiplied by random factors near 1. | The search then follows each change of the waits. The directed attacks had to be retuned by hand. |
| Liars run production replicas, whose messages, jobs and uploads are delayed or altered. | They can stay in a round for as long as they wish. They cannot build a chain that their replica would not, which `TestSeeds` covers. |
| Liars accuse every honest operator from the start. | One honest accusation then shows as an exclusion. |
| A round ends when five **honest** operators have published it. | Liars need not serve it. Counting the first honest operator would have hidden findings 7 and 8. |
| Some plans start from combined tactics. | Denying an operator its plaintexts gains little unless the liars also serve the outputs slowly, and single changes did not get there. |

## Findings

All are in the rebuilt scheduler of `wait-budgets.md`, or near it. `testdata/plans.jsonl` in the simulation has their plans. Times are seconds from the cutoff, in the model.

| | Faults | Before | Cause | After |
|---|---|---|---|---|
| 1 | One operator is cut off from all peers but one. | 8.5 | Its exclusion arrived just before the last proof. Operators deleted the chain's files, saw the chain complete, and fetched everything again from the one holder. | 4.1 |
| 2 | Liars withhold the last byte of a list from all but one honest operator. | An honest receiver is excluded | Each new source got the time for a whole file, and the receiver's budget had no turn for a relay. | Nobody is |
| 3 | The same, from everybody | 38.6 | Operators asked each liar as a relay before the origin, and an exclusion waits for the slowest honest accuser. | 28.9 |
| 4 | Only the downlink of one operator has 50 Mbit/s. | 9.4 | The first probe measured only its uplink. | 2.6 |
| 5 | 2,000,000 rows, a cut from both ring neighbours, and one freeze | 163 | A relay began only once the sender had signed, so each cut hop lost the pipeline. | 137 |
| 6 | The leader freezes. | 5.4 | Peers that saw the exclusion 20 ms earlier deleted their files, and so counted as failed sources for the rest of the round. | 4.0 |
| 7 | Liars certify a round with one honest operator, and deny the others their plaintexts. | 36, after the next fix | An operator that had published made no more shares. | 7.1 |
| 8 | They then serve wrong outputs at 1 MiB in 1.9 s. | 120 | Catch-up limited each request, not the file. With the real code, four liars cost 93 s, and now cost 18 s. | 36 |

# Scheduling the cascade

This is the scheduler of release 0.1.0. Its last commit is 06d8411, and `cascade.md` describes its successor.

The cascade must use every responsive operator, lose only seconds to each straggler, and skip nobody on a cluster that is slow
all over.

## Options

| Option | Verdict |
|---|---|
| Agree on the chain, or on each skip | Not built. Each agreement costs 2Δ, and sorted outputs make it unnecessary. |
| A coordinator assigns turns | Not built. It needs its own failover, and a liar in that role could cut every round to five shuffles. |
| Each operator ranks the chains that it knows, and extends the best when it is next on the ring | Chosen |

The state machine stores nothing. Each pass lists the jobs that should be running and cancels the rest, so a restart, a skip and a
changed input set are all the same case. A list is announced before its proof, which takes proving off the serial path.

## Timeouts

A step gets 2.5 s plus three times its expected duration: the largest of a local calibration, the median hop so far and this
operator's longest job. In virtual time, a healthy round took 3.45 s, four deaths 5-8.7 s and four stalls about 16 s.

The calibration first timed a parallel decode once, just after the cutoff. On two overloaded cores the others then waited 50 s
for a lagging first shuffler. It now keeps the fastest of four samples.

## Faults that tests found

| Found by | Fault | Fix |
|---|---|---|
| Simulation seed 677; 2 of 1,500 | A liar's unobtainable chain hid an honest stage that had been skipped by mistake, and the round never ended. | Fetch every longer chain once stalled (00ce35e). |
| Simulation | Recalling all skipped operators at once repeated their timeouts. | Recall one at a time, by penalty (014489f). |
| Seed 320, and restarts of real processes | An operator fetched its own old share from a peer, and so never verified the chain. | Verify whether or not the share is held. |
| A lying operator | Only the next shuffler noticed an undecodable list, so the others skipped the honest successors. | Verify a chain as soon as a sibling disputes it. |
| Seed 243 | The first version of that fix split the verdicts on short chains. | Also verify when any ancestor is disputed, or the round has stalled. |
| A lying leader | Turns timed out on an input set that the shufflers had not seen. | No turn times out before the decision. |

## Left

- Operators that trickle data cost their timeouts again in each round, because no penalty outlives a round.
- A share that its producer lost in a restart costs one timeout.
- Each operator waits up to one step for its four predecessors' shares, which balances the links but follows the slowest of them.
  Taking the first five instead would make those five send 7.2 shares each. We only calculated that.

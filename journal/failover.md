# Leaving out a failed or slow operator sooner

## Problem

With the scheduler of [wait-budgets.md](wait-budgets.md), one bad operator could still take a round of 60,000 rows past its goal of 5 s.
A freeze just before the proof took 6.9 s, a first round with a slow processor 10.7 s, and a slow disk 10 to 15 s. An operator that became slow after the probes
spent its whole wait budget. The budget cannot shrink, because an honest shuffler needs it against lying sources.

Times are seconds from the cutoff until five operators serve the round, on nine machines in three regions unless they are the model's. The usual round went from about
3.0 to 2.6 s through other work during these changes, so only the times to an exclusion and the model's figures show what one change gained.

## Crashes

A crash costs the first attempt, its detection, and a second attempt. The second attempt already had spare pads and the decoded input list, so we worked on the detection.

| Option | From a freeze to its exclusion | Verdict |
|---|---|---|
| Heartbeats every 250 ms, and two stall timeouts | 0.57, 0.81, 0.85 | |
| Every 50 ms while mixing, and one stall timeout or two shuffles (498b89c) | 0.64, 0.87 | No gain. Measured beside intake, two shuffles came to 0.5 to 1.1 s. |
| The same with one shuffle, or three times the median jitter (e3b7b1c) | 0.40, 0.43, 0.45, 0.51 | Chosen. Healthy peers were usually idle for under 0.1 s, and once for 0.18 s. |
| Reacting to a closed connection | | Not built. A freeze closes nothing. |
| A second attempt beside the first, without an exclusion | | Not built. It needs two sets of shuffle secrets, and the cores are already busy. |

Four liars need only one honest accuser. So the short timeout applies only if no peer's heartbeat says that it still hears the operator.

## Slowdowns after the probes

Being late does not show that an operator is slow, because liars can keep an honest one busy. Its own counters tell the two apart: a busy operator moves many bytes
and uses its cores. But only a comparison tells a slow operator from an evenly slow network.

| Option | Verdict |
|---|---|
| An operator withdraws when its link's capacity falls far below the reported ones | Not built. Those reports are stale if all links slow down together. |
| Peers accuse whoever fails a short probe during the round | Tried as a mutation: liars got an honest operator excluded in 4 of 60 plans. |
| All measure at once when the round stalls, and the suspect's own throughput must be low too (8620bbe) | Chosen: none of those 60 plans |

`TestLateSlowdown -sweep-slowdowns` starts each fault at four times and nine positions. These are the model's worst rounds, each row on top of the one before:

| Change | Uplink at 50 Mbit/s | Downlink | A tenth of the CPU | Syncs of up to 1 s |
|---|---|---|---|---|
| None (b801b3f) | 11.2 | 7.9 | 8.8 | 8.5 |
| A diagnosis once a peer is charged | 6.9 | 6.0 | 9.4, because the model sampled its counters too rarely | 4.7 |
| Once no event arrives for a stall timeout | 6.3 | 5.1 | 5.4 | 4.8 |
| Relays are trusted again after a loss (0f7f50a) | 5.6 | 4.9 | 5.4 | 4.8 |

## Faults that real machines showed

| Fault | Fix |
|---|---|
| Most healthy rounds started a diagnosis, which cost 0.2 s: the fastest verifier had no event while it waited. With two cores, every round did. | A peer's open gate counts as progress, and the wait grows with the shuffle time (54ea832). |
| Each failed probe divided the next one's size by six. One operator came to expect 29 minutes for a list. | Probes have a minimum size (c7e8834). |
| A list arrived at 28 MB/s, and the diagnosis filled its receiver's link. The download changed its source twice, and began again each time: 5.34 s. | The awaited shuffler downloads no padding (257f256). |
| An operator on a restored link was ready, yet stayed out for the last 11 rounds of a run. It sent only padding, during intake, which never raised its estimate of the capacity. | Padding raises it after the operator has received twice as much (4d0bebe). In one run it then caught up and shuffled again after 34 s. |
| `TestFourStragglers` failed with the race detector. Rounds waited seconds for operators that were then skipped, and the turn metric charged that time to their successors. | The metric counts the wait for a skipped operator (a34552e). Four of four runs then passed. |

An operator that holds few rows now takes the round's size from five peers, so it cannot miss the probes by being behind.

We guessed that columns `A` cause the occasional slow hop, and fetched them only after the shuffler's own list in every other round of a run. Those ten rounds had a median
of 2.54 s, and the other ten 2.58 s, so we dropped the change. The decryption of 1.9 s in [performance.md](performance.md) did not recur. It fits a combiner that waited 1.6 s before
it asked everybody for shares, but we have no trace that shows this.

## Results

In the runs of 20 rounds, operator 4 was slow for the first seven, then operator 5, and operator 6 for the last five or six. With the rotating leader, that covers all nine
positions of the ring, and gives three rounds in which the slowness is new. The earlier slow operator was often still left out, so those rounds had seven or six shuffles.
Every run passed its check of the payloads. In the run with a slow CPU on 257f256, a second operator had 50 Mbit/s until 5 s before the first cutoff, by our mistake.

| Fault | Build | Seconds |
|---|---|---|
| 50 Mbit/s, 20 rounds | 257f256 | Median 2.45, first 2.93, worst 4.82 |
| | a5b6c28 | Median 2.81, first 3.26, worst **5.34** |
| A tenth of the CPU, 20 rounds | 257f256 | Median 2.55, first 2.56, worst 2.79 |
| | d253655, with the trial above | Median 2.54, first 2.60, worst 3.45 |
| The leader freezes with its proof computed, before / 8 ms after it signs the record | 675a362 | 4.41, 4.09 / 4.32, 4.19 |
| | 89beca2 | 4.61 / **5.85**, of which 1.5 s waited for the operator that had been frozen one round earlier |
| It is killed before it signs | 675a362; 89beca2 | 4.38, 3.82; 4.70 |
| Four first shufflers in turn at that moment: frozen; killed | 89beca2 | 9.22; 9.30 |
| | 4d0bebe | 9.30, frozen |
| A one-way cut to two peers, 0.1 to 0.7 s after the cutoff | 89beca2 | 3.71, 4.22, 3.44 |
| A tenth of the CPU from -3, -0.4 (twice), 0.5, 1.1 and 1.8 s | 8620bbe | 3.72, 4.61, 4.20, 4.97, 3.33, 3.17 |
| The same from 0.5 s; 50 Mbit/s from -0.5 s | 675a362 | 4.70; 3.96 |
| A disk with 20 operations a second, at an operator that was also catching up | e3b7b1c | **5.69, 5.43**, 3.31, 4.79, **5.40** |

The crashes came from a temporary hook in the prover. Two timed freezes on e3b7b1c took **5.92 and 5.74 s**, because a link between two healthy operators carried 12 to 25 MB/s.

Nobody was left out in three rounds with two cores for each operator (6.7 to 7.3 s), or in three with one core, which intake overloaded (13.4 to 14.6 s). Nor was
anybody in three rounds of 30,000 rows with all nine operators on two cores.

## Open

- A slow disk also delays that operator's closing tips, for which the others must wait 2 s.
- A slowdown during the proofs costs up to 5.6 s in the model. A link of 220 Mbit/s passes the diagnosis, and costs 7.3 s there.
- A search of 96 plans for each family, on 47ececa, found one partial cut of 5.5 s, and one plan of four failures with 10.6 s. No plan left out a healthy operator.
- One hop between healthy operators sometimes runs at a third of the link's rate, also in rounds without a fault. We do not know why. In the round of 4.82 s, its receiver changed
  the source, which discards the partial list, so that a liar's wrong prefix cannot frame it. All later shuffles began again, and a stale part of the last list cost another 0.9 s.
  A repeated shuffle now drops that part. We did not time this change.
- A process that stops for 1.5 s is still suspected. With four liars, one such suspicion excludes it. It happened once in six runs of `byzantinetest` at a load average of 75.

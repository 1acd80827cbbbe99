# Promises on pools

A model that wrote none of the code recorded clients' requests and replies while workers and coordinators failed under load. Within the fault model, no receipt was lost and no answer was wrong.
The runs found one bug, and two limits beyond the fault model that the manual did not state.

## What is promised

| Source | Promise | Checked by | Result |
|---|---|---|---|
| Brief, P1 | A receipt gives exactly one output, in its round or the next. Copies add nothing. | Both tools, with copies sent to a second entry | Held, except beyond the fault model (runs 4, 7 and 8) |
| P2, P3, P5 | The outputs match the inputs, all operators publish one history, and a quorum shuffles. | Both tools, and `verify` of all rounds at each operator | Held, except where transcripts were lost (runs 1 and 5) or unavailable (run 2) |
| P4 | Publication within 180 s while a quorum is up | Both tools | Held; the slowest round took 37 s |
| P6 | No round is below `min_round_size`. A receipt before the cutoff is in that round. | Both tools; run 10 has labels below the minimum | Held |
| Lookups | No false proof, and no expiry of a submission with a receipt | Both tools | Held, except in run 8 |
| API | A reply within 3 s | `promisecheck` | Missed 12 times in run 5, by up to 0.37 s, at a coordinator on overloaded cores. That is [a known issue](../bugs/replies-over-three-seconds.md). |
| Pools | A lost worker loses no receipt, even one at every operator. | Runs 1, 5, 9, 10 | Held |
| | Without both holders, an operator abstains until it has the batch or its rounds are published. | Runs 2, 6, 9, 12, 13 | Held |
| | A removed worker hands over its batches and parts, the last one to the coordinator. | Runs 3, 10 | Held |
| | Lost or damaged parts are restored from other operators. | `verify` after each run | [Broken, and fixed](../bugs/damaged-part-hides-restored-copy.md) |
| Recovery | `--accept-data-loss` resumes a network without a quorum of intact disks. | Runs 4, 7, 8 | [Broken for pools; the manual has a procedure now](../bugs/five-lost-disks.md#lost-batches-of-pools) |

## Method

A throwaway script ran real processes on loopback, with rounds of 12 s (24 s in run 9, and 15 s in run 12). `petrel loadgen --entries` sent to the workers, with a burst up to each cutoff.
`promisecheck` reached four operators through a worker in run 5, and the coordinators in run 10. Faults began between 3 s before a cutoff and 3 s after it, or in the middle of a round.
The next fault waited until all operators were ready, and from run 3 on also until none reported a missing transcript. That wait had a limit of 70 s.

| Fault | How |
|---|---|
| Kill, pause | SIGKILL, or SIGSTOP for 3 or 7 s |
| Cut | A TCP proxy stalls a worker's connection to its coordinator, or in run 11 the connections to its peer port. |
| Old, empty, damaged | A kill, after which `data/` is replaced by a copy from 3 to 15 s earlier, is deleted, or has eight bytes overwritten in each file over 20 kB. |

Two or three networks shared five cores of a machine whose load average was 60 to 470. So the times are no measurements of speed.

## Runs

| | Operators × workers | Faults | Receipts | Result |
|---|---|---|---|---|
| 1 | 5 × 2 | 11, of every kind, on one worker at one, three or all operators | 35,355 | No violation in the history. **Round 5 was lost afterwards:** an old disk at all five. |
| 2 | 5 × 2 | 9, on both workers, coordinators or whole operators | 41,515 | No violation in the history. **Two operators never repaired a damaged round.** |
| 3 | 5 × 2 | 12 additions and removals, with `--lost` and down to no worker | 38,605 | Passed. Two rounds were empty, because the load went only to removed workers. |
| 4 | 5 × 1 | Three empty disks in a burst | 10,280 | **Halted**, also after `--accept-data-loss` on the three, and `--restored` on one. |
| 5 | 5 × 2, `promisecheck` | 10, on one worker at up to five operators | 10,309 | **Failed:** 12 late replies, and three transcripts lost. Operator 4's had undetected damage, and two later faults hit the other four. |
| 6 | 5 × 1 | As run 4 | 13,700 | Passed without an administrator: peers supplied enough of the batches. |
| 7 | 5 × 1 | Three empty disks while the other two operators are down | 828 | **Halted**, also after both flags on the three. |
| 8 | 5 × 1 | As run 7, and then the new procedure | 2,495 | Resumed in 31 s. **184 violations**, from receipts that only the lost disks held. So the check does detect a loss. |
| 9 | 3 × 3, with 33,600 rows a round on three ranges | 6, on one worker or on two adjacent ones | 268,600 | Passed |
| 10 | 5 × 2, `promisecheck`, minimum 500 | 20 additions and removals, to the in-process worker and back | 9,002 | Passed |
| 11 | 5 × 2, maximum 1,500 | 4 cuts of peer ports | 13,767 | Passed. The largest round had 1,611 inputs. |
| 12 | 9 × 2 | 5, on both workers of four or all operators, two coordinators' disks, and all processes | 16,140 | Passed. Two operators took over 70 s to fetch their transcripts. |
| 13 | 5 × 2 | 5, on both workers, three coordinators, or a whole operator's disks | 21,462 | Passed |
| 14 | 5 × 2 | Run 2's damage again | 7,185 | Passed: all operators served all rounds. |

Runs 7 to 14 include the fix. The first guess for run 4 was that `--restored` discards the database; it keeps it.

## Transcripts are less redundant than batches

A batch has two holders in each pool, and a part has one. So one lost worker disk at every operator keeps all receipts, but can lose every earlier round's outputs. Files are fetched whole, so that holds even if the operators
have lost different ranges. A pool of four has four disks that can each cause its operator's share of that. The manual now says so. Repair by chunks from several peers would remove the case of different ranges, and was not built.

## The design's rules, by reading

| Rule | Finding |
|---|---|
| Both holders sync before `BatchVerified`. | Kept: `StoreBodies` precedes the report and the request for a header. A batch that was reported just after a new layout's listing could [stay with one holder](../bugs/late-header-keeps-one-holder.md), which is fixed. |
| A signed header is synced before a worker sees it. | Kept: the signature waits for the batch's `SendBatches` job. |
| No ack, close, seal or vote without a holder | Kept from the tick after a layout ends. The 5 s before a silent worker is detected are like a crash just after signing. |
| Lost data is recorded before a header is forgotten. | No header is forgotten. That caused the halt above. |
| Copies are deleted only with their label. | Kept: `DeleteLabelsBelow` is the only deletion, and follows the published round. |
| Cover never comes from header counts or a failed lookup. | Kept: it counts the coordinator's distinct IDs, and a failed subtraction is repeated. |

Reading also found that a pool [deleted the record by which it continues its lane](../bugs/pool-restart-deletes-lane-record.md) at every start. That is fixed. Unit tests confirmed both findings; the runs above precede both fixes.

## Not tested

Power loss, since a kill keeps unsynced writes. Full or failing disks, cuts between two workers, malicious operators on pools, separate machines, and rounds over 35,000 rows.

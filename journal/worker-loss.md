# Losing a worker

## Problem

A lost worker may cost its operator one round's shuffle, and never a receipt. The tests killed or paused a worker at one moment of a round.
Nothing had tried a power loss, a full disk or the other phases, and the time of a large round with a loss was only calculated.

## The faults

`workertest` has three operators, of which the first has two workers. The first worker owns the only range.

| Fault | How |
|---|---|
| Kill, pause | `SIGKILL`, `SIGSTOP` |
| Cut | A relay holds back all bytes between the worker and its coordinator, and the end of each connection. Peers and clients still reach the worker. |
| Power loss | A kill, and then zeros over every page that `cachestat` reports as dirty |
| Full disk | A `tmpfs` that another process keeps mounted, and a file that takes its space every 20 ms |
| Empty disk, old disk | A kill, and the data deleted or replaced by a copy from the start of the test |

A loop device with a forced shutdown would be a truer power loss, but needs root. Zeroing needs no privilege. It loses more than a power failure
within a page that was synced before, and less in that it keeps unsynced names and sizes.

A phase is the last 200 ms of intake, or an event in the operator's log, which the test polls every millisecond. Rounds have about 220 rows, so a
fault can land in the phase after its event. The default run gives each fault one phase, and `-all-phases` gives it all nine.

In that matrix, each fault passed in all nine phases: the round after the loss had the operator's shuffle while the worker was still damaged, and every receipt was published.
The pause passed only after the fix below, in two runs. With the third operator down, the damaged one is needed. It then finished the interrupted round in its new layout, within 1.2 to 5.5 s of the cutoff.

## A frozen worker cost a second shuffle

The first run of all phases failed once, with a pause. The operator had a new layout, and shuffled the next round at once. Its successor still had the old announcement, and asked the frozen worker
for the list. A download followed its source to a new layout only after a refusal or an error, and a frozen worker gives neither. The peers skipped the operator after 4 s, and backed off in the round after.
A machine that is switched off would do the same. Long rounds mostly hide this, because the warm-up before a cutoff refreshes all announcements.

A download from a pool now asks for the announcement after each second without a byte. Asking before every download would add a round trip to each hop.

## A full disk stopped its operator

The pool's free space is that of the worker that fills first. So one full worker kept its operator unready until somebody removed it.

| Option | Result |
|---|---|
| Leave the worker out below a fixed free space | Its work files are deleted with the layout, so it returns, and fills again in every round. Rejected by reasoning. |
| Take it back only once it has more than just after leaving | A disk that is emptied within that moment keeps the worker out for ever. Rejected by reasoning. |
| Between rounds, require its share of a round like the last, or like the open one if that is larger. In a round, require 32 MiB. | Built. It needs no history, and usually removes the worker before a round fails. |

If all workers are full, all stay, so that pruning reaches them. An excluded worker counts as absent for the archive: the second copies serve, and it is not pruned.

## The time of a large round

Four cores cannot run nine pools at speed, so this is the simulator's model of 6,000,000 rows on four workers, with its new fault `loseWorker`. The healthy round takes
44.4 s there, against 47 to 49 s [on 36 machines](pool-full-size.md). The goal is a factor of 1.45. Each figure is one run of a worker that dies.

| Seconds after the cutoff | 0.5 | 5.5 | 10.5 | 15.5 | 20.5 | 25.5 | 30.5 | 35.5 | 40.5 |
|---|---|---|---|---|---|---|---|---|---|
| At operator 1, the third shuffler | 0.96 | 1.04 | 1.15 | 1.26 | 1.36 | **1.80** | 1.08 | 1.09 | 1.10 |
| At operator 5 | 0.98 | 0.99 | 1.10 | 1.22 | 1.33 | **1.70** | 1.06 | 1.07 | 1.10 |
| At operator 9, the last | 0.98 | 0.98 | 1.02 | 1.08 | 1.17 | **1.48** | 1.06 | 1.06 | 1.10 |

**The goal is missed between the signing of a proof and its delivery.** The worst run, on a later commit, took 81.1 s against 45.0 s:

| Until | What happens |
|---|---|
| 23.3 s | The operator signs its proof, and then sends its column `B` to all eight peers before the proof's file. |
| 25.5 s | The worker dies. No peer has that file. |
| 30.2 s | The peers wait as for a pause, although they hear the operator and it reports `job_failed`. |
| 50.1 s | The last six operators shuffle again, without prepared pads, and at first beside downloads for the abandoned chain. |
| 81.0 s | Proofs, verification and decryption |

The design had calculated 20 s for this case, and it cost 36 s. The schedule has since stopped waiting for an operator that reports a fault, and starts the new chain sooner.
These runs are with both changes, for operator 1, and against a healthy round of 43.4 s. A frozen worker is lost after 5 s.

| Seconds after the cutoff | 15.5 | 20.5 | 23 | 25.5 | 27 | 30.5 |
|---|---|---|---|---|---|---|
| The worker dies | 1.32 | **1.50** | **1.53** | **1.59** | **1.68** | 1.07 |
| It freezes | 1.43 | **1.58** | **1.60** | **1.65** | **1.72** | 1.07 |

So the goal is still missed for about 10 s of the round. What remains is the repeated shuffles and proofs: a chain cannot be verified without each of its proofs. Earlier shufflers than the third were not run, and should cost more.
A timeout of 3 s for a silent worker would save at most 2 s, and would end layouts on starved machines, so it was not tried. Sending one whole proof to one peer first would shorten the interval, and was not built.

Taking over the lost range would avoid the new chain. It needs the pads of the lost worker, and applies old secrets to refetched bytes, so it was not attempted.

## Unequal pools

An operator that is too small for a round withdraws from it. It learns the round's size from its input set, and so needs every batch first. In a simulated round of 6,000,000 rows, one machine with 1 Gbit/s among
pools of four had them 26 s after the cutoff. The others waited for its turn until then, and the round took 56.7 s. [An earlier run](large-round-waits.md#pools) had shown 33.4 s. A plan that names only the eight pools
gives that figure here too, but it makes the small machine the only entry, so we distrust it.

Heartbeats already had each operator's time for a row. They now say whether that is conclusive, and each peer applies the same rule to it: 44.2 s. Only an operator's own report can exclude it.

## Random faults

`TestRandomFaultsBreakNoPromise` runs five operators with 3, 2, 2, 1 and 0 workers, in rounds of 20 s. `promisecheck` sends to the workers. About every 10 s, one of the faults above
hits a worker or a coordinator, for up to 20 s. At most two operators are affected at once, and one of them may lose data. One coordinator and one of its workers are never damaged, since a
process that keeps restarting shows no leak.

- **The first run checked nothing.** The harness makes a child exit at the end of its standard input, and `petrel encrypt` had inherited that from the checker.
- **The second overloaded the checker.** It had a label of 23,000 single requests at 600 a second, so that a round would have two ranges. With 13 processes on the same four cores,
  the checker's retries grew to 7,000 open requests and 6.6 GB, and it sent nothing in time after round 10. The runs below have at most 1,500 rows a round, and so one range.
- **A paused worker looked like a late reply,** because only coordinators are probed. A request to a worker is now excused while its operator has an injected fault.

**The long run fails, and is far short of two hours.** It had 120 faults in 31 minutes, of every kind, beside other tests on the same four cores. Of 60,476 submissions, 58,901 got a receipt, and the checker found no violation of P1 to P6 in
91 rounds. The slowest took 6.6 s.

| Finding | Cause |
|---|---|
| An operator never started again, which ended the run before its final checks of catch-up and memory. | [A bug in the store](bugs/zeroed-table-stops-operator.md), now fixed |
| Three replies took 3.09 to 3.23 s. | They fell into a round with two operators affected, while a whole test suite ran on the same cores. We count them as [the lack of CPU time](bugs/replies-over-three-seconds.md), but did not measure that. |

**A second run, on 358ef9f, broke no promise, but fails on memory.** It had 68 faults in 14 minutes. All 27,954 receipts were published, no reply was late without a fault, the slowest of 44 rounds took 4.0 s, and all five operators caught up.

| Peak anonymous memory in each quarter, MiB | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| The undamaged coordinator | 204 | 246 | 319 | 349 |
| Its undamaged worker | 190 | 284 | 291 | 276 |

The coordinator's last quarter exceeds its first half by 42%, and the test allows 25%.

**That was no leak.** The test now saves a heap profile each minute. Without cgo, Pebble keeps its memtables and its cache in the Go heap, and they grow as they fill: 15, 31 and 47 MB after 3, 7 and 11 minutes.
The collector lets a small heap have several times its size in garbage. So the coordinator needs about 10 minutes to reach 350 MiB, and a run of 14 minutes compared its warm-up with the rest.

### Rounds with two ranges

Every eleventh label now has 25,600 submissions. Transcripts are pruned after five minutes, so that they fit the small disks. A snapshot pauses its process, and now counts as a fault.

A first attempt, on 90f9e6f1, sent 23,000 single requests in 19 s. That saturated the four cores, so that a healthy operator took 3.04 s to reply, and we stopped it after four minutes.
The checker now sends a large label at the same 150 requests a second, with up to ten submissions in each.

### A reply of 3.15 s

The two-hour run below had this reply after 35 minutes, from a worker of an operator without a fault. It came at the cutoff of a large round with two other operators damaged, when the acks took 2 s.
The submission was a copy, which a worker forwards to its coordinator. No SYN had been dropped, and other replies of that moment used the extension to 2.8 s. We found two defects, and cannot tell how much each added:

| Defect | Evidence | Fix |
|---|---|---|
| A worker waited for a forwarded request beyond its own deadline. A call returns only with its handler, and the coordinator's timeout starts on arrival. | `TestWorkerAnswersACopyWhileItsCoordinatorHangs` hung. | The worker stops waiting. |
| The extension leaves 0.2 s, and a worker's collections stopped it for up to 0.35 s. They probably wait for mixing threads, which get no core at their low priority. | `go_gc_duration_seconds` of the undamaged worker: 5 ms in the median, and 0.26 s at most by then | The extension shrinks by the longest recent stall. |

On cores without stalls of over 50 ms, nothing changes. A fixed shorter extension would have brought back [the refusals on slow links](bugs/holder-wait-refuses-slow-links.md).

### Two hours

**The run on e7e67857, with seed 1, fails by that one reply.** It broke none of P1 to P6, and passed the check of memory. That commit became part of c4c70404, and lacks both fixes.

| | |
|---|---|
| Faults | 495: 116 pauses, 109 kills, 76 old disks, 70 power losses, 56 cuts, 47 empty disks and 21 full disks |
| Rounds | 362, of which 33 were large enough for two ranges. 72 transcripts were verified, and all operators caught up. |
| Receipts | 1,059,530, each published once |
| Slowest round | 14.0 s while a quorum stayed ready, and 27.4 s otherwise |

| Anonymous memory in each half hour, MiB | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| The coordinator's peak | 362 | 374 | 401 | 413 |
| Its mean, without the first 10 minutes | 342 | 337 | 347 | 333 |
| The worker's peak | 504 | 499 | 513 | 506 |

The coordinator's peak rose in every quarter, but its mean did not. Its live heap was 75 MB in minutes 10 to 19, and 79 MB in the last ten, with 15 MB less of Pebble's. So the rest rose from 28 to 43 MB by minute 40,
and to 47 MB by the end. A leak of a few MB an hour is not excluded.

In the round of 27.4 s, one operator lost power, and the new chain waited for the whole pause of 11.8 s of its last shuffler. We did not find out why it was not skipped.

| Run with the fixes | Result |
|---|---|
| 16dd7381, 15 minutes on two cores | **Failed,** with 18,161 late replies, and on memory during the warm-up. The large labels overloaded the cores, and the checker's retries added to that. P1 to P6 held through 56 faults. The test needs four cores. |
| 7f1d84b9, 26 minutes on four cores | Passed |
| 0bf8c9cc, two hours on four cores, with seed 1 | **Failed, on 12 replies of 3.0 to 3.6 s,** among 1,290,000 requests. P1 to P6 held through 495 faults: 1,059,529 receipts, and 11.4 s for the slowest round. |

All 12 came in two rounds of 25,000 rows, from operators 3 and 5, while two or three other processes failed. Thirteen processes and the checker shared the four cores, and other work loaded the machine's disk.
We take that for [the lack of CPU time](bugs/replies-over-three-seconds.md), and did not trace it. The coordinator peaked at 390, 374, 400 and 426 MiB in the four half hours, and the worker at 527, 542, 547 and 527.
That passes the test's limit, but the coordinator's peak rose in both long runs. No two-hour run has the release's last fixes.

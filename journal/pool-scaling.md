# Pools of sixteen

## The question

Does a round with the same rows for each core take at most 1.25 times as long on 16 workers as on 4? And what have the changes since the first full-size pool, commit 9907aaf, gained together?
Nine pools of 16 are 144 workers, each with connections to 143 others. On one machine, 48 workers on three cores spent two of them on their pings and samples, so only separate machines can answer this.

The smallest cluster that does has 144 machines with one core each, of which 36 stay for the pools of four. A machine is an eighth of one of R4: its link has 250 Mbit/s, and the three regions are 80 ms apart.
About 25 core-hours are left for this, which is four minutes of R4 itself.

## One core is too small for a coordinator

Commit 13eaa4eb ran on Zen 4, with 80,000 rows for each core, sent at 2,000 a second for each core. As on R4, the coordinator shared the first worker's machine. **No run finished, so this cluster gave no ratio.**

| Pools | Build | Rows offered | What happened |
|---|---|---|---|
| Nine of 16 | 13eaa4eb | 1,280,000 | All 144 workers joined, and a layout formed within 3 s. Our scripts started 20 s late, so the burst began with 15 s of arrears. One operator then gave 600 receipts and 375,000 refusals. The round was still shuffling when we stopped it, 66 s after its cutoff. |
| Nine of 4 | 13eaa4eb | 320,000 | The generator kept within 3.6 and 2.4 s of its schedule. The last list was complete after 42 and 34 s, and our timetable ended both runs after 55 s. |
| Nine of 4 | 9907aaf | 320,000 | The generator fell 45 s behind. The round was not published after 55 s either. |

Our mistake was to scale the cores with the rows, and to forget what does not scale. With pools of 16, during the cascade:

| Machine | Petrel | The network tunnel and the machine's agent | Stolen | Idle |
|---|---|---|---|---|
| A coordinator and a worker (four sampled) | 27% to 31% | 36% to 43% | 9% to 24% | 0% to 21% |
| A worker (four sampled) | 13% to 15% | 15% to 17% | Under 1% | 70% to 74% |

So the coordinator's machine was saturated by packets and not by rows, and every exchange waited for its worker. Ranges by speed did not help, because they count neither another program's time nor a slow self-test under load.
With pools of four on one machine, a coordinator sends 430 TCP segments a second when idle, 1,340 during intake and 1,540 in a round. On eight cores that cost is under a tenth of the machine, so we left it, and the manual now names the size.

**Wrong guess.** The machines' own counters showed 9,000 to 15,000 segments a second, and we looked for a loop that sends them. Counted by socket, there is none, so we infer that those counters include the tunnel's segments.

These runs also had a step of 127 and 142 s, for a cascade of 34 and 42 s. [A processor test had run on the saturated core](real-step.md).

## Retries

In both sizes, the coordinator of an operator with few clients spent 24 to 46 s in verification. A client that waits for 0.4 s sends a copy to another operator, whose worker forwarded it unverified.
So slow receipts put the retries of a whole pool on its one coordinator, which made receipts slower. The worker now verifies the copy, and tells the coordinator so.

| 60,000 copies in requests of 200, at four workers | Before | After |
|---|---|---|
| The coordinator's CPU time for each | 41.3, 35.5 and 34.5 µs | 15.5, 15.5 and 15.0 µs |
| Copies a second, with three pools on the same six cores | 48,000 to 55,200 | 52,700 to 56,300 |

The runs alternated. The work only moves, so one machine gains nothing. The effect on a burst at R4 is not measured. What remains is hashing, the LAN, and building and encoding the receipt.

## The width of a pool, on the same cores

Three operators on six cores mixed 170,000 rows in 9.8 s with four workers each, and in 19.5 s with 16 (one run each, with `GOMAXPROCS=1`). That is the smallest round that uses 16 ranges.
One operator's arithmetic took 13.2 and 15.4 CPU seconds, and everything else 6.1 and 17.3. So each further worker costs about a CPU second in such a round, mostly in system calls. A worker of R4 uses 200 for its rows.

## The second question

What do rounds and receipts of the release take on R1, against 0.4.0? And what do 16 workers cost against 4, and what has changed since 9907aaf, if the coordinator and the tunnel have cores enough?
One machine has neither the links nor 72 cores, so this needs R1 and two machines for the load. Each operator's pool runs there as processes on its one machine. That keeps the links between operators real, and not the LAN.

Commit d702e748 ran 480,000 rows on pools of 16, with two workers on each core. Four networks with pools of four then ran side by side, each with 120,000 rows on two cores of every machine. So the rows for each core, worker and link were equal.

| Pools | Build | Shuffles | Seconds | CPU time for a row, at operator 2 |
|---|---|---|---|---|
| 16 | d702e748 | 9 | 75.6 | 0.72 ms |
| 4 | d702e748 | 8; 9 | 60.3; 70.2 | 0.53; 0.65 ms |
| 4 | 9907aaf | 9; 8 | 59.4; 54.0 | 0.59; 0.56 ms |

**These runs are disturbed, and their ratio of 1.08 to 1.25 shows little.** We had planned for rounds of 18 s, so the next burst began 20 s after the cutoff, and its intake is in the CPU times.
The generators downloaded these rounds, and our timetable stopped them before their checks. The operators refused part of the second label and more of the third, as their capacity rule says.

| Phase, on pools of 16 | Half | 90% | Last | Computing | Transferring | Disk | Waiting, and for what | Stolen |
|---|---|---|---|---|---|---|---|---|
| Agreement | 0.23 | 0.25 | 0.25 | 47% | 0% | 0% | 53%: votes 20%, seals and the proposal 17%, batches 14% | 3% |
| Cascade | 52.04 | 52.06 | 52.06 | 51% | 2% | 0% | 47%: lists 24%, stages 21% | 6% |
| Proving | 64.08 | 64.09 | 64.09 | 88% | 1% | 0% | 10%: columns 5%, proofs 5% | 6% |
| Verifying | 68.46 | 72.56 | 80.06 | 77% | 0% | 0% | 23%: slices 11%, the gate 9% | 4% |
| Decrypting | 75.44 | 78.40 | 87.14 | 66% | 2% | 0% | 33%: slices 19%, signatures 12% | 6% |
| Publishing | 75.55 | 78.81 | 88.32 | 40% | 0% | 0% | 60%: signatures 58% | 4% |

The others waited for the machine of operator 3, which computed for 94% of the time and lost 21% to its host. It was as busy under the pools of four.

**What stands in the way:** a single process needs 0.21 ms for a row on these machines, so two thirds of the CPU time above is the next intake and the cost of 17 or 20 processes. Their pings, samples and small exchanges grow with the time and not with the rows.
Workers with half a core or one core therefore say little about workers with eight. The run that would answer the question has 144 machines with at least four cores, and our budget did not cover it.

## The third question

Does the release keep its promises when partitions and power losses hit separate machines, with unsynced writes really lost? That is [the last promise check](promise-check.md), on 21 small machines.
If budget remains: is a pool of four faster than at 9907aaf, in rounds that alternate on R1 and do not overlap?

That check failed, with its coordinators on one core each, as the first cluster should have taught us. The last of the budget repeats it with three cores for each, so the comparison with 9907aaf was not run.

# What a failure costs a large round

Times are simulated seconds from the cutoff, with one run each, unless they are marked as real. Pools have four workers with 1 Gbit/s each, and 6,000,000 rows. The healthy round takes 44.5 s.

## A withheld list

One operator passes every measurement, signs its stage, and sends no byte of its list. With 2,000,000 rows on single machines, a step takes 12.6 s, and the operator was excluded after 153 s:

| Wait | Before | Now |
|---|---|---|
| Until it has signed, and its successor complains | 21 | 21 |
| The witnesses wait for their relays | 33 | 13 |
| The fifth accuser waits for its turn at the sender | 33 | 36 |
| The budget | 66 | 13 |

| Option | Verdict |
|---|---|
| A smaller budget for everything | No. The budget is also the margin of an honest operator on a busy host, and lets a receiver try four lying sources. |
| A smaller budget for every overdue file | No. Liars can make an honest origin late by using their copies first. |
| The same, but only for the fraction of the time in which no bytes arrive | Chosen. Each byte earns its time at the rate of eight copies, so a trickle gains almost nothing, and an honest origin that serves at that rate keeps its whole budget. |
| A relay gets no time to queue while it sends nothing | Chosen. With any progress it keeps that time, because direct copies cost the sender eight lists. |
| Relays return after an exclusion | Chosen. The stalled relays had stayed off, so the last shuffler of the new attempt sent eight copies. |

Rounds with a budget below 10 s and a step below 1 s have none of these changes. That includes every late round, so the bound stays 172.7 s.

| The operator withholds | 2,000,000 rows: 0.4.0, before, now | Pools: before, now |
|---|---|---|
| Its list, as fifth shuffler | Over 180, over 180, 135 | 157, 94 |
| The same as first shuffler; as last | Now 140; 122 | Now 96; 82 |
| Only the last byte, as fifth shuffler | Now 149 | Now 102 |
| Two operators, their lists | [Still over 180](bugs/several-withheld-lists.md) | Now 140 |

## The worst moment

A failure costs most while the operator's proof is signed, and no peer has all its files. We expected the first position to be the worst, and were wrong: later ones took 6 s longer.

1. **The lost chain was still downloaded.** Its verification had been stopped, but not its downloads. They filled the link of the first operator that shuffled again, which blamed its predecessor and started a dispute.
2. **Eight copies of a proof left together,** so the first was complete after 7 s. The successor now gets its copy first, in about 1 s. Peers do not accuse a silent prover while a reachable operator announces its files.
3. **That holder served them only with spare capacity,** was marked as a failed source, and lost its part in relays and shares. The second change alone therefore took four failures from 132 to 154 s. The holder now offers them like its own.
4. **Each freeze was awaited for 4 s.** The time of earlier attempts is now deducted, so only the first is. A pause after a costly restart now causes another one. We accept that, because the worst round is the one that counts.

| Worst moment that we found | Goal | Before | With 1 | With 1 to 3 | With all |
|---|---|---|---|---|---|
| A worker dies | 64.5 | 73.7 | 68.9 | 63.4 | 63.6 |
| A worker freezes, and is lost after 5 s | 64.5 | 77.1 | | | 68.2 |
| A region is lost, and a fourth operator freezes | 70 | 63.9 | 64.0 | 63.9 | 63.9 |
| Four operators freeze in turn | 120 | 140.0 | 139.9 | 133.4 | 128.1 |

The last column is the slowest of about 60 moments and positions, and the others of fewer.

**Two goals are missed.** The frozen worker costs the pool's timeout of 5 s on top of a dead one. Each of four freezes costs 21 s: 1.5 s to notice it, 11 s of shuffles, and 8 s of proofs.
A list needs 5.6 s on the model's links, and every proof depends on the whole chain.

**Spare pads failed.** We computed them at background priority, in three variants:

| Pads are computed | Healthy | A worker dies | Four freeze in turn |
|---|---|---|---|
| Never (chosen) | 44.2 | 63.4 | 126.7 |
| While a silent peer is awaited | 44.2 | | 0.1 to 0.9 s less than without |
| After the own shuffle, in a repeated attempt | 44.2 | 64.5 | 129.1 |
| After every own shuffle | 45.3 | 65.6 | 130.1 |

In the model, the first list's transfer hides the 2.3 s for pads, and the cores are not idle afterwards. Faster links might change that.
Cutting the chain before the failed operator would save the shuffles, but publishes fewer of them, so we did not build it. A retry already keeps the lists and the columns `A` before the failed operator.

## An operator that is behind on batches

On 36 real machines, a healthy round of 5,682,049 rows took 149 s. Two coordinators had 60% to 70% of their time stolen, and held the chain until 34 s and 93 s. They left no trace, but the first column passed the second
of them only at about 80 s, and the others then followed within 12 s. So we infer that it lacked its input set. The seven others had theirs after 2.1 to 4.4 s, and their input lists after 5.9 to 10.4 s.

| Option | Verdict |
|---|---|
| It goes last | No. In an earlier run it was last, and still held the chain for 26 s. |
| It shuffles without its input set | Not built. It would still need the input list to sign and to verify, and a machine that is this far behind is slow too. |
| It withdraws | No. It does not know the round's size yet, or how far the others are. |
| Its peers accuse it when it has sent no status 4 s after their own input list, or announced no input list 20 s after its stage was due | Chosen. The times do not depend on the link rate. |

**The second timeout was wrong at first.** It was 12 s from the accuser's own input list. In a real round of 6,000,000 rows, that excluded an operator 2.4 s after its stage was due, and 0.2 s before its list was open.
It had been shuffling, so the restart cost 17 s. Only an operator without its input set can be excluded for free.

| From 25 s before the cutoff, for 25 to 80 s | Before | Now |
|---|---|---|
| The last shuffler has few cores, or 50 Mbit/s | 46 to 68 | 43 to 45 |
| The fourth | 65 to 74 | 45 to 47 |
| The first | 54 to 69 | 53 to 54 |

The round then has one shuffle fewer. Liars could already have an honest operator left out by keeping batches from it, and now need a shorter delay for that. Every chain keeps five shufflers.
An operator that the diagnosis finds slow was also awaited for 2.5 s as if it had paused, and no longer is.

## The step on real machines

In that real round, the diagnosis began 45 s after the last event. It waits for two list times, so the probes had measured about 40 MB/s, and the step was 22 s in place of the model's 7.3 s. That is inferred, since no log has the rate.
Every allowance and budget was then three times as long. We did not raise the rate from the round's own transfers: a shorter step also makes receivers complain about a worker on a busy host, and we had no machines to weigh the two. [Both were changed later](real-step.md).

## A slow combiner

In a real round of 98 s, one operator needed 32 s for its proof, against 10 s. The others combined their slices in 2.4 to 4.6 s, and then waited 15 s for its slice, because a slice was late only after a step.
An operator that gives up on a slice combines it for itself, and still takes the original if that comes first. The table has one operator with fewer of its cores from 14 s on. Slow probes give the long step, as on real machines.

| Case | A step (before) | As long again as most slices took (chosen) | 2 s |
|---|---|---|---|
| Healthy; hosts that differ by 1.5 | 44.2; 55.8 | 44.2; 55.8 | 44.2; 56.2 |
| 5/8 of its cores | 51.2 | 51.6 | 49.9 |
| 3/8 | 60.3 | 58.5 | 54.7 |
| 3/8, with the long step | 70.5 | 58.4 | 54.8 |
| 1/5, with the long step | 106.9 | 79.6 | 75.9 |
| 3/8 and a lost region, with the long step | 67.6 | 59.1 | 53.3 |
| 3/8 and four operators down, with the long step | 76.6 | 76.6 | 76.6 |

A fixed 2 s is faster in the model. But healthy real combiners differ by that much, and each needless takeover makes every operator fetch five shares and verify their proofs.
The chosen rule has not run on real machines.

## Liars in large rounds

The shorter budget could let liars get an honest operator excluded. We ran 44 stored and drawn plans of four liars with 600,000 rows, before and after these changes. Neither left out an honest operator.
Six plans became faster by over a tenth, and three slower. Two missed the deadline before, and two after. No bound covers liars at that size.

The largest loss is from 109 s to over 180 s, with four liars that flood the links and withhold their lists. The diagnosis used to find three of them, and now finds none. Without the rule for stalled relays that plan takes 87 s.
We kept the rule, because it saves 20 s against a single operator, whose time would otherwise be too near the deadline. [That plan now takes 62 s](large-round-liars.md).

**That sample missed a real regression.** A model that reviewed the change wrote a plan for it: three liars give their proofs only to the honest last shuffler and fall silent, and all four claim its offers.
It then served their files before its own list, the list stalled, and the short budget excluded it. The last shuffler now serves no files of others with priority, and the short budget ends once an earlier attempt has five proofs.

| That plan | Before all changes | With the regression | Now |
|---|---|---|---|
| 2,000,000 rows, three seeds: the largest honest charge, of a budget of 66 s | 23 to 40 s | Excluded | 49 to 58 s |
| 6,000,000 rows on pools | Excluded | Excluded | 23 s, of 40 s |

The margin in the first row is still smaller than before. [The review](reviews/sums-ranges-schedule.md#the-schedule) found a cause in the rule for stalled relays, which now covers only disputed lists. The last shuffler's withheld list then takes 142 s in place of 122. That plan takes 170 s or misses the deadline in every version.

## On 36 real machines

One run each, of commit f9c496ba, with 6,000,000 rows. **Both goals are missed,** on machines whose healthy round takes 1.5 times as long as the model's.

| Faults | Real | To the healthy round | The model's factor |
|---|---|---|---|
| None | 65.6 s | | |
| A region is lost, and the second shuffler freezes at the end of its proof | 90.0 s | 1.37 | 1.45 |
| Four first shufflers freeze in turn at the end of their proofs | 205 s | 3.1 | 2.9 |

In the second run, the exclusion came at 30.9 s. The shuffles then took 13.6 s, the proofs up to 9.8 s, the verification 13 to 21 s, and the decryption 15 s. With five operators, the slowest verifier counts.
The first new shuffle took 10.6 s although its input had arrived after 6 s, so real pads are not hidden as in the model. Computing them during the wait would save at most 3 s, once in a round, and was not measured.

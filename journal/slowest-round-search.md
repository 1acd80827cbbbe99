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

All are in the rebuilt scheduler of `wait-budgets.md`, or near it. `testdata/plans.jsonl` in the simulation has most of their plans. Times are seconds from the cutoff, in the model.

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
| 9 | Liars fetch the probe's padding but serve none, flood peers with downloads, and withhold their lists. | 51 | Honest operators measured half of their link rate, which doubled every wait. | 37 |
| 10 | Four fail in turn. | 11.3 | The fifth accuser alone held an old chain, and waited a whole budget. | 6.5 |
| 11 | Lying relays corrupt the last list. | The honest last shuffler is excluded | Eight copies from the origin took longer than its allowance. | Nobody is |
| 12 | Liars complain, and fetch the disputed lists later. | An honest receiver is excluded; 48 | Those offers starved honest proofs, and old delays made a receiver leave a transfer that was on schedule. | 23, and nobody is |
| 13 | Seven variations of 11 and 12 | Honest operators are excluded; up to 58 | See the next section. | 13 to 29, and nobody is |
| 14 | A liar withholds a proof from one operator, and the others publish that chain after a new attempt has begun. | 51 | The files of an earlier attempt were not timed, so their source was never replaced. | 19 |
| 15 | A cut and two freezes | 10.0; 11.2 in a variation | An earlier chain with too few sharers left spared a frozen shuffler for a whole budget. It now does so for one turn. | 5.9; 8.2 |
| 16 | 2,000,000 rows and three partial cuts | 163 | A combiner reached only three sharers, and peers waited a turn of 60 s. They now read its failed sources. | 109 |
| 17 | Liars send an invalid share for every slice, and one gets itself excluded. | A slower honest host is excluded | Evidence was checked for each slice and liar, beside the new attempt's proof. One share of each liar is now checked. | Nobody is |
| 18 | The same, with the exclusion timed to the repeated combining | Charges of 2.0 to 3.4 | An earlier chain's decryption delays honest stages. They are now spared for one budget. | 0.3 in the plan that had 2.0 |
| 19 | Liars give their files only to the honest last shuffler. | It is excluded | Peers fetched those files from it beside its own list. | Nobody is |
| 20 | Liars alter the first bytes of lists that others then complete. | An honest receiver or origin is excluded | Each spoiled download used up an offer or the origin's time. Sources are now kept apart after the first wrong file. | Nobody is |

## Getting honest operators excluded

An exclusion is rare, and until it happens it gives the search no direction. The family `framing-liars` therefore raises the largest charge between two honest
operators. From drawn plans it found one exclusion in 120 searches. From the plans of findings 11 and 12, which had just been fixed, it found ten in 16. So start from old findings.

The table has the changes in order, each on top of the earlier ones. A budget is about 3.9 s.

| Change | Plans with an exclusion, of seven | Largest charge |
|---|---|---|
| None | 7 | 5.2 |
| A partial file is dropped when its transfer breaks before the hash is signed. | 2 | 4.0 |
| An origin is charged only after its own turn with that file. A busy origin is kept. The receiver of a disputed list gets it first. | 1 | 3.9 |
| Everybody is offered the last list too, so that saved offers of disputed lists do not outrank it. | 0, but four of eight new searches found one | 3.4 |
| Neither list is offered to everybody (chosen). | 0, and none of six new searches | 1.6, and 3.4 in those searches |

## Our errors

- The first version of the origin's turn returned to an origin that had served wrong bytes, again and again, and the round never finished. The search found that within 100 plans, before it was committed.
- One exclusion came mostly from the model, which did not renew an offer when a file was replaced. The product does.
- We took finding 17 for competing combinations, and paused them during the own proof (f2b28ab). The plan no longer failed on that day's code anyway. On d7009a5, where it did, the pause changed nothing, so we removed it.
- The first fix of finding 20 repeated a shuffler's input even if 99% was held, and one partial cut went from 4.3 s to 5.9 s.
- The 45 s limit seemed to hold for as long as liars spoiled attempts by withholding a proof's file, which the other liars' replicas then served. They must withhold the record.
- A round of 100 s came from a model of catch-up without timeouts. Reading the real timeouts led to finding 8.

## The last searches

Real rounds take longer than the model's. Rows with an asterisk started from `plans.jsonl`. The rows for f2b28ab were not repeated after findings 17, 18 and 20 were fixed.

| Family | Code | Plans × variations | Slowest from the cutoff | Limit | Searches that missed |
|---|---|---|---|---|---|
| `one-failure` | f2b28ab | 48 × 3 | 4.7 | 5 | 0 |
| `one-failure`* | d253655 | 40 × 20 | 5.9, of which 5.7 remains | 5 | 9 |
| `one-slow` | f2b28ab | 48 × 3 | 2.7 | 5 | 0 |
| `any-slowdown` | f2b28ab | 48 × 3 | 5.8 | | 0 |
| `four-in-turn`* | d253655 | 40 × 20 | 9.995 | 10 | 0 |
| `large-round`* | f2b28ab | 8 × 6 | 132 | 150 | 0 |
| `down-before` | f2b28ab | 48 × 3 | 21.2 | 21.5 | 0 |
| `evenly-slow` | f2b28ab | 48 × 3 | 22.3 | | 0 |
| `mixed-failures` | f2b28ab | 48 × 3 | 22.9 | | 0 |
| `mixing-liars`* | After all findings | 24 × 15 | 38.2 | 45 from the decision | 0 |
| `framing-liars`* | After all findings | 24 × 15 | 29.7 | 45 from the decision | 0 |
| `liars`* | f2b28ab | 16 × 25 | 96, and 32.4 from the decision | The bound, and 45 | 0 |
| `disputing-liars` | f2b28ab | 16 × 25 | 117, and 61.5 from the decision | The bound | 0 |

## Open

**Liars can exceed 45 s from the decision.** The plans of `disputing-liars` follow [the derivation of the bound](round-bound.md), and no drawn plan had come near them. One took 71 s on b801b3f.
Twenty disputes each allow for up to eight copies of a list, which an honest origin really needs. Only a cheaper way to publish a list would remove that.
[Cheaper disputes](dispute-order.md) has the later work on all three open items.

**One partial cut can take 5.7 s,** because operators verify and decrypt two chains at once. Giving up the earlier, unverified chain took this plan to 4.9 s and the search to 5.4 s.
We removed that again: an invalid earlier chain then left no evidence, and a valid one got no shares.

    {"Family":"one-failure","Seed":53,"RoundCount":1,"Faults":[{"Kind":"cut","Actors":"3","Peers":"1245679","Subjects":["inbound"],"Round":1,"Phase":"input_opened","Start":0.754}]}

**More exclusions probably remain.** Three of five searches of `framing-liars` found a new one, and the last reached a charge of 4.0 s.

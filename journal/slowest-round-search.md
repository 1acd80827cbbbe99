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
- A round of 100 s came from a model of catch-up without timeouts. Reading the real timeouts led to finding 8.

## The last search

It ran on d7009a5 from seed 10000, and led to finding 14. We did not repeat it after that fix, but replayed `plans.jsonl`. Real rounds take longer than the model's.

| Family | Plans × variations | Slowest from the cutoff | Limit | Searches that missed |
|---|---|---|---|---|
| `one-failure` | 96 × 10 | 4.9 | 5 | 0 |
| `one-slow` | 48 × 2 | 2.9 | 5 | 0 |
| `any-slowdown` | 48 × 2 | 11.3 | | 0 |
| `four-in-turn` | 96 × 10 | 10.5 | 10 | 1 |
| `large-round` | 24 × 1 | 162 | 150 | 1 |
| `down-before` | 48 × 2 | 21.4 | 21.5 | 0 |
| `evenly-slow` | 48 × 2 | 14.6 | | 0 |
| `mixed-failures` | 48 × 2 | 19.0 | | 0 |
| `mixing-liars` | 40 × 20 | 50.8 (finding 14) | 45 from the decision | 2, of which one is open |
| `framing-liars` | 40 × 20 | 25.3 | 45 from the decision | 0 |
| `liars` | 40 × 20 | 112, and 44.1 from the decision | 180, and 45 | 0 |

A directed plan took 131 s: a missing batch, four leaders that propose unavailable batches, and finding 9. So these searches are too short to find the worst case by themselves.

## Open

**Partial cuts after other failures miss two goals.** In the first plan below (10.0 s), a freeze is answered only after 5.9 s. Operator 7 had opened its gate, so we suspect
that it withheld its accusation for a whole budget. We did not analyse the second plan (163 s).

    {"Family":"four-in-turn","Seed":10093,"RoundCount":1,"Faults":[{"Kind":"freeze","Actors":"8","Round":1,"Phase":"released"},{"Kind":"cut","Actors":"3","Peers":"24569","Subjects":["outbound","inbound"],"Round":1,"Phase":"skipped","ExclusionCount":1},{"Kind":"freeze","Actors":"5","Round":1,"Phase":"skipped","ExclusionCount":2,"Start":0.087}]}
    {"Family":"large-round","Seed":10008,"RoundCount":1,"RowCount":2000000,"Faults":[{"Kind":"cut","Actors":"9","Peers":"1234678","Subjects":["inbound","outbound"],"Round":1,"Phase":"released","Start":4.42},{"Kind":"cut","Actors":"2","Peers":"135789","Subjects":["inbound","outbound"],"Round":1,"Phase":"skipped","ExclusionCount":1,"Start":1.7199999999999998},{"Kind":"cut","Actors":"6","Peers":"378","Subjects":["outbound","inbound"],"Round":1,"Phase":"skipped","ExclusionCount":2}]}

**An operator that becomes slow after the probes** costs up to 11 s, and 16 s in a longer search of an earlier commit.

**A slow honest operator can still be excluded from an attempt.** Liars send invalid shares and withhold plaintexts, so honest operators combine several slices each. One liar then
gets itself excluded, and the proofs of the new attempt compete with that work. On a host that is 1.36 times slower, the proof took 5.3 s. The earlier chain, which had that operator's shuffle, was
certified 0.1 s later, 9.3 s after the cutoff. Pausing the earlier chain while proving would cancel shares that peers are reading, so we left it.

    {"Family":"mixing-liars","Seed":4155123116,"RoundCount":3,"Liars":"3478","Faults":[{"Kind":"accusePeers","Actors":"3478","Amount":10,"Round":1,"Start":-1000},{"Kind":"unequalCPUs","Actors":"123456789","Amount":1.358,"Round":1,"Start":-1000},{"Kind":"delayUploads","Actors":"3478","Peers":"1259","Subjects":["share","plaintexts"],"Amount":200,"Round":1,"Start":-1000},{"Kind":"repeatRecords","Actors":"4","Peers":"1","Amount":0.843,"Round":2,"Start":-0.081},{"Kind":"delayMessages","Actors":"4","Peers":"12569","Subjects":["cascade/records","cascade/status","release/confirmations","publish/endorsement","liveness/heartbeat"],"Amount":199.179,"Round":2,"Start":-0.202,"Duration":2.576},{"Kind":"cheat","Actors":"3478","Peers":"19","Subjects":["invalidShare"],"Round":1,"Start":-1000}]}

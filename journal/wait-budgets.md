# One wait budget for each peer

## Problem

Release 0.2.0 ([cascade.md](cascade.md)) had twelve separate waits, each a multiple of one timeout, and every attempt started them again.
Nobody could derive a bound from them. In the simulation, four slow liars held a round for 261 s and repeated ring orders for 326 s. Two
proof records and one crash stopped it for good. On real machines, one operator at 50 Mbit/s cost 18.3 s, and 13.7 s again three rounds later.

The records, the exclusions and the file names had to stay, so that both releases compute the same attempt. Only the local decision to
accuse could change.

## One budget cannot meet every goal

An honest shuffler may have to try four lying sources, because a wrong list shows only at its last byte. That needs a budget of about 4 s. A
round with one slow or frozen operator has 5 s in all, of which the restart takes 3. So the budget cannot be what finds ordinary faults.

| Option | Verdict |
|---|---|
| A budget of 1 s, charged at a fifth of the rate during a complaint | Not built. Liars always complain, so their bound is the same, and a busy test machine stalls for longer than that. |
| Judging the first hops against a fixed link rate | Not built. One link at 50 Mbit/s and all at 100 differ by too little, too late. |
| A long budget, probes before the cutoff for slow operators, and a shorter silence for crashed ones | Chosen |
| Carrying part of an unspent charge into the next round | Not built. Liars can charge an honest receiver in every round. |

The probes replaced most of the warm-up, which already moved as many bytes. Each operator reports its own processor time and received rate.
A liar gains only its budget from a false report.

## Disputed lists are relayed whole

The plan was that each operator fetches one part of a disputed list and passes it on. A part cannot be checked against the signed hash, so one
liar spoils the result unnamed, and everybody then needs the whole list anyway. The list therefore streams around the ring, and comes from its
origin once a relay has stalled. Disputes are the largest term of [the bound](../docs/security.md#how-long-malicious-operators-can-delay-a-round).
Parts with signed chunk hashes would cut one from three steps to about one.

Two stages or proofs for one slot cause an accusation, but no stored evidence: an honest operator can sign both across a restart.

## Faults in the first version

| Found by | Fault | Fix |
|---|---|---|
| The model at 100 Mbit/s | The two busiest entries failed their probes, because batches go before padding. Rounds had seven shuffles. | Batches that arrive during a probe count. |
| The model | A slow operator cost 2.7 s, but 9.8 s in the round that it led. | Agreement suspects it as a leader. |
| The search | A proof that arrived after its prover's exclusion made everybody fetch the deleted chain again: 8.5 s for one cut. | A chain whose files were deleted is not revived. |
| The search | Liars that withheld a last byte got a whole turn each, also as relays, and an honest receiver was excluded. | A source gets the time for the missing bytes only. A receiver drops its relay once a holder exists. |
| The search | An operator whose downlink alone was slow passed every probe: 9.4 s. | It reports its own received rate. |
| The search, at 2,000,000 rows | A cut link cost a whole list transfer in each attempt. | A third shuffler relays the list while it is made. |
| The search | A peer that learned of an exclusion 20 ms earlier deleted its files, and counted as a failed source from then on: 5.4 s for one freeze. | A broken transfer counts by its duration, and a new attempt is announced at once. |
| The search | Liars certified a round with one honest operator, whose shares the others still needed. | A published round keeps answering requests. |
| The search | Liars that fetched padding and served none halved the measured rate, and so doubled the step: 51 s. | The previous rate stays if their shares can explain the difference. |
| The search | Liars corrupted the relayed last list, so its honest origin sent eight copies in each attempt. We had allowed for five, and it was excluded. | An origin has the time for all copies. |
| The search | Liars claimed old disputed lists during the proofs, so honest sources fell behind. A receiver then left one in mid-transfer, and was excluded. | Disputed lists have the lowest urgency, and only a source that is behind is replaced. |
| The search | After one corrupt list, each later shuffler resumed its predecessor's replaced list, and had to fetch it twice. | A partial file is deleted if its transfer breaks before it is signed. |
| Nine operators on one machine | The allowance for a proof followed the operator's own proof one tick late, so all peers were charged 2 to 4.5 s, and one was left out. | A wait is charged by its largest excess, and not at all while five operators are late. |
| Nine operators on two cores, 10,000 rows | Four operators accused a healthy one that had paused for 0.83 s. A fifth would have excluded it. | The shorter silence starts at 30,000 rows, and is at least two shuffles of the median machine. |
| A tenth of the processor, on nine machines | The first round took 19.7 s, and later ones 3.2 s. The slow operator was 8 s behind in intake and was not accused at the start. Our reading: the first samples were sized by the few rows so far. | Samples have a fixed size, and an unfinished one is reported. |
| A freeze on nine machines | The restart sent the list over cold connections, in 1.2 s. | The warm-up covers the links that one exclusion would use. |

We had also guessed that a list may take twice its time at the probed rate. `TestStressSlowLiars` then took 42.5 s, and with 1.5 times it takes 36.9 s.

## Results

These are rounds of 60,000 rows on nine machines in three regions, in seconds from the cutoff. Each row is one run of the build of that moment.

| Fault | Seconds |
|---|---|
| One operator runs a tenth of the time, four rounds | 3.3, 3.2, 2.9, 3.2 |
| The first shuffler freezes 1.15 to 1.35 s after the cutoff, before its proof is out | 5.4, 4.7, 4.6, 4.6 |
| Four freeze in turn, each as the first shuffler | 8.8 |

The 5.4 s was a network's first round, before the probes had their full size. It was not measured again.

## Savings in the schedule

Builds alternated on the same machines, for five or six rounds each. Rounds varied by 0.5 s, so only the phases support a conclusion.

| Change | Median before and after | Verdict |
|---|---|---|
| Combining before the own gate opens (673044d) | 3.70, 3.62; from the gate to the last slice 1.15, 1.03 | Kept |
| Verifying shares only in doubt (7b8eea0) | 3.62, 3.58; that phase 1.03, 0.97 | Kept. One false check share makes a combiner verify after all. |
| Answering a check row from the announced hash (7ed62e1) | 3.58, 3.78; from the last slice to its check 0.06, 0.07 | No gain measured. Kept, since it takes one message delay off the path when the check row is quick. |
| Requesting all columns A at once (101b48a, removed in 8a616ef) | 3.03, 3.18; last stage at 1.26, 1.51 | Lost. A sender's priorities do not protect the receiver's link. |
| No shares from the slowest third (eaff13b) | 3.39, 3.19; last proof at 2.48, 2.22 | Kept |
| Nothing beside the own proof (741d2c5) | 3.19, 3.17; last proof at 2.22, 2.00 | Kept, because it shortens the time in which a crash spoils the attempt |
| The fastest combine the slices of the slowest (153b0c1, removed again) | 3.17, 3.21 | Lost. At 2,000,000 rows, sending two slices took 10 s. |

At 40,000 submissions a second, two fast entries measured as slow, and slower machines made their shares. So processors are not measured above
200,000 rows. Encrypted shares before the gate were not built: a trace leaves them about 0.17 s, and they add a second way out for share data.
Slices of unequal size were not built either, because release 0.2.0 drops records for any other tiling.

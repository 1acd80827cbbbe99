# The step on real machines, and a slow receiver

## Problem

On 36 machines, a round of 6,000,000 rows had a step of 15 to 22 s, where the model has 7 s. Every allowance and budget is a multiple of it. And [one round took 131 s](worst-day.md#a-failure-that-we-did-not-plan), of which 35 s had no explanation.
The two belong together: the long step had hidden how badly a receiver behaves once its input is behind schedule.

Times are simulated unless they are marked as real. This kernel has no `netem`, so no link with a round trip was measured for these changes.

## The round of 131 s

All of this is from the real trace. The repeated shuffle took 39 s, against 11.5 s in another run. It ended 1.4 s after its input had arrived, so the download was the limit.

| Observation | Conclusion |
|---|---|
| A witness fetched the same list from the same origin in 6.3 s. | The origin was not slow. |
| The receiver's fourth worker had 33% of its time stolen, and computed for 88%. Its proof took 18.8 s, against 10 s elsewhere. | The receiver was slow. |
| It left the origin after 11.3 s, and then used 13 more turns. They fell from 5.7 s to 0.86 s. | A source got half a step for each whole list that was missing. So the turns shrank, and each began with new connections and the chunk hashes. |
| By the lengths of those turns, it received 4.4% of the list a second in the best one, and needed 13 s for the last 18%. | One source would have taken about 24 s. **The changes of source cost about 14 s, and the slow worker 12 s,** and 8 s more in its proof. |
| Each witness ran `CheckEvidence` for 17 to 23 s, with about six cores. The receiver ran it for 65 s. | A complaint about a slow download had every coordinator copy the list of 1.7 GB to its disk, sync it and decode it, on the machine of its first worker. |

**The last changes to the schedule were not the cause.** A test drives the selector with a receiver that needs 24 s, and 0.7 s to start each source. Commits f9c496ba, 1be3c6e7 and 0bf8c9cc all take 30.3 s and nine sources.

**`storage_failed`** means here that a sync took over 5 s. Operator 3 had the stalled disk that caused the exclusion. Operators 8 and 9 reported it for at most 2.6 s, and the trace does not say when.
We first blamed the copy for the evidence. But an operator that reports a fault before its proof is excluded, and they were not. So we infer that it happened afterwards, when the first worker syncs its part of the transcript to the coordinator's disk.
One log of an earlier round has it 5 s before the publication, without any dispute. We changed nothing for it.

## A receiver that may be slow itself

| Option | Verdict |
|---|---|
| Keep a source that is no slower than the last one | No. Two liars could then hold an honest receiver until it is excluded. |
| Accept half the rate from every source | No. The peers charge that time to the receiver, again in each attempt. |
| Ask the worker whether its host is busy | Not built. We had no such machines to test it. |
| **Slack:** a source that sends steadily may fall behind, up to one total for the round | Chosen, with one step |
| **A turn of at least half a step** | Chosen, once four sources have failed |
| Witnesses decode a large list only if its receiver has found it invalid | Chosen. The receiver gets the half step that the decoding would take. |

The selector alone, with 0.7 s to start each source:

| The receiver needs | Old rules, step of 22 s | Old rules, step of 7 s | Two steps of slack, and half a step for all | Chosen |
|---|---|---|---|---|
| 8 s | 8.7 s, 1 source | 14.3 s, 9 | 8.7 s, 1 | 8.7 s, 1 |
| 24 s | 30.3 s, 9 | 35.2 s, 16 | 26.1 s, 3 | 28.9 s, 7 |

So the shorter step alone would have made every repeated shuffle start a dispute. **The chosen rules win back only a part of the real 14 s.** Real changes of source cost more than in this test, which gives 30 s where the machines took 38 s.

**The first version let liars exclude an honest shuffler.** A model that reviewed it found the plan, with 250,000 rows and a budget of 11 s. A liar trickles wrong bytes, three lying holders withhold the last ones, and the list must then be fetched again.

| Rules | The honest receiver's charge |
|---|---|
| Before | 7.0 s |
| Two steps of slack, and half a step for every source | 11.2 s, and excluded |
| One step of slack | 10.6 s |
| And the longer turn only after four failed sources | 9.0 s |
| And half a step for the skipped decoding (chosen) | 7.2 s |
| And no slack for unverified bytes | 7.1 s |

We had not seen that the decoding was part of the receiver's margin. The last row gains almost nothing, and costs a slow receiver in the first attempt, whose download starts before the signature:

| 6,000,000 rows; a shuffler's downlink for 40 s | Long step | Short step, without slack for unverified bytes | Chosen |
|---|---|---|---|
| 40%, as third or second shuffler | 61.5, 62.1 s | 67.3, 66.7 s | 61.5, 59.1 s |
| 30% | 66.5, 65.3 s | 85.5, 70.4 s | **69.2, 71.1 s** |

**So a receiver below a third of its link now costs 3 to 6 s more** than with the long step. And an origin that trickles its list at a fifth of the rate costs 134 s in place of 128 s.

**The same review found an exclusion that the base commit has too,** also at 60,000 rows. A liar streams wrong bytes before its signature, and its successor must fetch the list twice. Other liars then start a new attempt, in which it does so again.
After one such mismatch, a shuffler now fetches its inputs only once they are signed, and so verifies each chunk. Doing that only for the same origin would let four liars take turns.
The charge fell from 4.1 to 1.9 s at 60,000 rows, from 11.2 to 2.9 s at 250,000, and from 7.2 to 3.3 s in the plan above. That shuffler's hop is no longer pipelined in later attempts, but these rounds became 1 to 10 s faster.

## The probes

Two real traces give the rate by the time of their diagnosis: 38 and 43 MB/s. So the 48 MiB of padding took about 1.2 s. At the 80% of the link to which they are paced, the bytes need 0.5 s.
The rest fits three round trips of 80 ms for the handshakes and the request, and the slow start. Every one of those runs was the first round of its network, so its connections were new. That is an inference.

| Option | Verdict |
|---|---|
| Time only the second half of each probe, and add the rates | No. Probes that do not overlap would add up to more than the link. |
| Raise the rate from the round's own lists | No. Those arrive at the pace of the shuffles, and a withheld first list gives no sample. |
| Larger first probes | No. They also judge the peers, within 1.5 s. |
| Longer probes on the same connections, which can only raise the rate | Chosen. They follow the early baseline, at least 27 s before the cutoff. |

The probes before the cutoff also run if any peer has failed one. Beside the burst of a large round, they are paced at what intake leaves, so they too can now only raise the rate. The model does not pace, and shows no gain from that.

With 0.8 s to set up each connection:

| Round | Step before | Now | Seconds before | Now |
|---|---|---|---|---|
| 6,000,000 rows, one withheld list | 19.7 s | 7.7 s | 155 | 93 |
| 2,000,000 rows, one withheld list | 28.2 s | 13.1 s | Over 180 | 136 |

Nine real processes on one machine measured 800 to 809 Mbit/s, which is the pacing. Each operator now logs its rate and its step as `round timing`. A restarted process still uses the rate of the first probes.

## The processor test

That log line showed a second cause at once. Nine real pools of four machines with one core had **steps of 142 s and 127 s** for 320,000 rows, the same at all nine. Only the median machine's shuffle time is shared like that.
The baseline had run during a burst of about 8,000 rows a second, which saturates such a pool, but is below the 25,000 that count as busy.

A threshold by the pool's speed would have been 8,300 there, and so no cure. The self-tests, of which the fastest counts, gave 27 s for the whole round. Above 200,000 rows, that term is now limited to half of their figure, here 13 s.
An eighth would be exact, but operators that share their cores test themselves at different times, and mix at the same time. Nine real processes on six cores then mixed 220,000 rows with a step of 5.6 s, and left out only the one that we froze.
The probes of those runs also shared the burst, and measured 78 to 134 of 250 Mbit/s.

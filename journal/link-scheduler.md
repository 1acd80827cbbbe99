# One scheduler for each link

## Problem

TCP shares a link equally among connections. In 0.2.0, a list on six connections competed with columns `A` on 24, and four peers that downloaded
on 60 could have an honest operator left out. At 100 Mbit/s a round took 18 s for 8.4 s of bytes: a trace showed operators writing 30 to 70 MB/s
into a link of 12.5, and then idle links while lost packets waited for retransmission timeouts.

Times are seconds from cutoff to publication of 60,000 rows on nine machines in three regions, one figure for each round. The variants of one row of a
table ran alternately on the same machines. Rows are not comparable, since the hosts and the rest of the code differed. The links of these machines
queue about 50 ms and then drop, their MTU is 60,000 bytes, and they use BBR.

## Where priority can act

The queue is in a router, so three cheap designs were rejected on paper:

- **Send a lower class only while no higher write is blocked.** One slow receiver then stops everything. This is the holding back that failed in 0.2.0.
- **A fixed number of write slots.** A write into an empty socket buffer returns at once, so one slot feeds any number of connections.
- **Socket priorities or a queueing discipline.** They need privileges, and act only where the host itself is the bottleneck.

So the scheduler admits writes at the link's capacity, and orders the queue that then forms in the process. Everything depends on that rate.

## Finding the capacity

| Variants at 100 Mbit/s | Without | With |
|---|---|---|
| No pacing, against a maximum filter over acknowledged rates (8492aed) | 18.2 | 20.2 |
| One-way delay (67e6e2b), against a configured rate of 11.8 MB/s | 14.1, 18.1 | 11.4, 13.3 |
| With the upper quartile of the rates: late pieces requested again (ab16bd5) | 17.4, 14.0, 19.9 | 14.1, 17.1, 12.9 |
| A limit for each congested receiver (63648d3) | 15.8, 14.4, 13.5 | 16.8, 11.8, 12.4 |
| Release 0.2.0, against all of this with the limit on unsent bytes and the other changes of 0.3.0 | 20.6, 18.0, 20.2 | 12.7, 14.3, 12.3 |

The second rounds of the first row (24.7 and 33.8) overlapped the next variant's load.

**The maximum filter failed,** although it passed its simulation. It let old rates expire only while writes to most peers were blocked. Real writes
seldom blocked, since 24 initial windows hold 14 MB, and the cascade sends to one peer. It never seemed to leave its initial 1 Gbit/s.

**One-way delay** replaced it. A packet that waited 200 ms proves that the link was sending for 200 ms, so the bytes acknowledged in that time give the capacity.
Round-trip times would not do: a full incoming link would lower the outgoing rate without end. The delay is the one that five of eight peers show.

**Single rates were up to 60% too low,** because a lost packet holds back the cumulative acknowledgement. Hence the upper quartile, which was not timed by itself.

**One connection can hold back a list.** In the round of 18.1 s, a prefix advanced by one column every 0.75 s, until 3.5 s after its sender had finished writing.
We guessed a collapsed BBR rate. Socket statistics later showed retransmission timeouts of up to 8 s, and 1.9 MB unsent on one socket. The limit of 64 KiB
had never been in effect: 0.2.0 set it on the listener, which Go opens as Multipath TCP, and accepted connections did not inherit it (f2bc4ae).
That probably explains why free assignment of pieces was only a tie in `bulk-transfer.md`.

**Senders that each keep to their capacity still overflow one receiver,** for example with a list and a column `A`. The delay to that peer, less the shared delay,
shows it. Slowing all but the lists for that peer moved the median last stage from 7.2 to 5.3 s.

## Peers that download all they can

Four operators fetched padding from one honest operator, on 15 connections each, from 6 s before each cutoff until 7 s after it. Links had 1 Gbit/s.

| Scheduler | Rounds | Rounds without the honest operator |
|---|---|---|
| Off | 3.6, 8.5, 9.4 | 2 of 3 |
| On | 3.9, 3.4, 3.1 | None |

The design says that no peer gets more bytes than it has cause to fetch. We serve the excess in the last class instead of refusing it. An honest peer fetches again
after a restart or a disk fault, or turns to any holder, and it would blame a sender that refuses. The sender sets the urgency, since a receiver would claim the highest.

## At 1 Gbit/s

| Variants | Without | With |
|---|---|---|
| The scheduler with the maximum filter | 4.35, 4.02, 3.79, 3.40, 3.61 | 3.74, 3.93, 3.74, 3.46, 3.58 |
| Each file to one peer after another, in an order that rotates with the sender (same run) | 3.74, 3.93, 3.74, 3.46, 3.58 | 4.22, 3.98, 4.36, 4.29, 3.54 |
| One-way delay | 5.13, 4.29, 4.86, 4.57, 3.65 | 5.53, 4.51, 4.75, 4.94, 4.91 |
| The same with the receiver limit, before the limit on unsent bytes worked | 5.66, 3.33, 3.56, 3.57, 5.02, 3.85 | 4.27, 3.72, 5.91, 6.09, 4.36, 7.17 |
| The scheduler with the limit on unsent bytes | 3.06, 3.45, 2.99, 3.77, 4.91, 4.35 | 3.94, 3.13, 2.75, 3.45, 4.04, 3.22 |
| The receiver limit on top of that (same run) | 3.94, 3.13, 2.75, 3.45, 4.04, 3.22 | 4.55, 3.03, 3.22, 3.28, 3.63, 2.73 |
| All three, at 360,000 rows | 17.1, 17.9, 15.8 | 16.9, 13.5, 13.4 |

The rotating order lost, presumably because three connections cannot fill the link to the last peer. The commit "Send each file of the round to one peer
after another" has it, and the next one, "Let peers take turns in every class again", removes it. In the fourth row, each round above 5.9 s had a list relayed after one hop ran at about 20 MB/s.

So the scheduler gained nothing at this rate, and may have lost, while the kernel could buffer a whole list behind it. With that fixed, the median last stage moved from
1.78 to 1.36 s, and at 360,000 rows from 7.3 to 5.4 s. In the traces, the rest of a round waits for the cores of the slowest hosts. Lists run at 70 to 100 MB/s, and
more slowly on the last hops, whose receivers also take columns `A`.

## A receiver that is far slower than its peers

The [promise check](promise-check.md) restarted an operator with an empty disk behind 30 Mbit/s and 2% loss. During bursts of 3,000 submissions a second, it got 1,300
requests a second. It was unready, yet a tenth of them timed out after 6 s. Its peers' busiest catch-up sockets had resent up to 40% of their bytes, so the requests were lost
in front of its link. The receiver limit has a floor of 31 Mbit/s for each of eight senders, BBR does not yield to loss, and `link.Window` does not cover replies with batches.

| Build | Requests to that operator that timed out, of about 26,000 in one burst |
|---|---|
| Before | 1,931 and 2,126 |
| `slowLinkLimit` for the round and spare traffic, starting after 2 s of loss and ending after 10 s without a queue | 680 |
| Also for batches, with TCP's backlog paced, a backoff on loss, a start after 1.5 s and an end after 20 s | 6 |

That is one run each, and the changes of the last row were not measured apart. Our wrong guess was that new batches need no limit: by calculation, they and the clients' requests
alone take over 80% of that link. Two of the last six timeouts came 4 s before the cutoff, when the operator served its peers' probes at an assumed 1 Gbit/s. A recovering
operator now refuses those.

Lowering the receiver limit's floor would have been simpler. We did not, because busy cores look like a queue too, and would then stop catch-up. Only loss starts the new limit.

We wrongly expected the limit to be inert on links without injected loss. With every link at 100 Mbit/s, rounds took 52.3 and 48.7 s, against 12.1 to 12.9 s on the commit
before it. We first applied the limit only while the sender's own rate is at least 24 MiB a second. That gave 12.4 to 14.2 s, but 9.2 to 11.5 s at 200 Mbit/s, where the rate of
admission can reach twice the capacity. The threshold is now 48 MiB a second, which gives 11.9 to 13.0 s at 100 Mbit/s and 6.0 to 7.1 s at 200 (three rounds each).
The case of the table above was not run again on real machines after this change. Its model, `TestEightSendersLeaveRoomOnASlowLink`, still passes. The next sections replace this second controller.

## A throttled entry

The workload is `tools/promisecheck` with bursts of 45,000 at 3,000 a second, of which 1,300 a second go to the throttled operator. Its link drops to 30 Mbit/s with 2% loss
inside a burst. Each row is one run of two or three bursts, with a log of the scheduler's samples.

That log showed where requests waited: **in the retransmission timeouts of their replies.** Batches for eight peers and receipts need 63 Mbit/s. The outgoing delay sat at the router's limit
of 50 ms, the incoming one stayed under 10 ms, and about half of the bytes were resent. Three things kept it so:

- The estimate fell within 0.6 s, but only to what the peers acknowledged. Replies were not counted, and TCP's backlog got no time to drain.
- Admission refused nothing for 6 s. It needs the acks of only four peers, and some four connections were always outside a timeout.
- Losses inflate TCP's estimate of the round trip, and Linux caches that for each address. We saw cached values of 3 and 5 s, though not for the client's address.

| Build | Ready entry: replies over 3 s, and timeouts | A second throttled operator, restarted with an empty disk inside a burst |
|---|---|---|
| b801b3f | 1,794 and 681 of 32,583 | Not run |
| Replies count, loss lowers the capacity at once, and an entry with 0.3 s of batches refuses | 477 and 129 of 39,489 | Not run |
| Headroom while congested, paced probes, and no exponential backoff | 3 and 0 of 48,856 | 974 and 541 of 43,987 |
| Loss counts as a full link, and the receiver's report (26c21c1) | 0 of 44,092; slowest 2.0 s | 140 and 43 of 23,700 |
| Slow senders limit too, less evidence is needed, and the limit grows slowly (44275e4) | 0 of 44,042; slowest 2.7 s | 5 and 0 of 23,293; slowest 5.6 s |

The changes inside a row were not measured apart on machines. In `TestThrottledEntryLeavesRoomForReplies`, the headroom alone cut dropped replies from 9.7% to 0.1%, and accepted submissions from 42% to 32%.

In the second row, the onset took 0.25 s to notice and cost three replies. The rest came when the incoming link overflowed: first with the operator's own probe, and then whenever the peers' limits overshot.
In the third row, seven senders sat at their lowest rate while the other throttled operator filled the link. It had exempted itself as equally slow, and loss had stalled its readings of the delay.

One more run (2cf767f) had a slow start for restarted peers, and throttles at other moments. **The checker reported two broken replies,** both in the second row. It excuses time in which `/readyz` was late too.

| Fault | Replies over 3 s |
|---|---|
| An empty disk behind 30 Mbit/s and 2% loss, restarted inside a burst | 3, of 3.1 s. Three requests that were open when it was killed timed out. |
| A busy entry drops to that link 0.9 s before the cutoff, after its probes | 8, of 3.8 s |
| An entry drops to that link inside a round | 2, of 3.1 and 3.3 s |
| A busy entry drops to 50 Mbit/s with 200 ms more delay, just before its probes | None |

In each case the link drops about half of the incoming packets for 1 to 2 s, until all peers have noticed. We infer that these requests waited in the client's own retransmissions. The slow start gains little,
because new batches and the clients' requests alone fill that link. Since 675a362, a newly throttled entry also refuses until TCP's backlog has drained. That was not run under a throttle of one operator.

## One limit for each peer

`peerLimit` replaces `receiverLimit`, `slowLinkLimit`, `minFastRate` and the count of slow peers. It has one rate and one token bucket.

| Who decides that a peer is slow | All links at 100 Mbit/s | At 200 Mbit/s |
|---|---|---|
| The sender: loss, a backlog, and under 1/16 of its own rate (nearly a91fda8) | 27.6, 27.1, 29.2 | 20.9 |
| The same loss, while the receiver reports a total of under 1/4 of a quorum's capacity (26c21c1) | 12.8, 13.5, 12.5 | 6.7, 6.7 |

Our wrong guess was that a ratio could do what `minFastRate` did. A column that competes with a list on a full link gets as little, with as much loss, as on a slow link. Only the receiver knows
the difference. A lying peer can slow only its own traffic, and four can at most turn the protection off.

That version still erred at 1 Gbit/s. One path between two neighbouring hosts dropped a third of a burst without any delay, and delivered 15 to 30 MB/s. Its sender limited a list in two of six rounds:

| Alternating rounds | Without injected loss | With 1% loss |
|---|---|---|
| Before a91fda8 | 2.64, 2.60, 2.74 | 2.94, 3.21, 3.23 |
| 44275e4 | 2.57, 2.73, **3.39** | 3.14, **5.64**, 3.00 |

So loss now counts only with a queue or stalled clock readings, and the threshold is 1/8 (2cf767f). We also tried ending the slow state after 1 s unless more queues confirm it (44275e4).
A sender that left early then took the whole link, and the model dropped up to 3.5% of the requests in place of under 1%. 2cf767f removes that.

| Links | Build | Rounds |
|---|---|---|
| All at 100 Mbit/s | 675a362 | 12.0, 13.8, 12.5 |
| All at 200 Mbit/s | 675a362 | 6.6 |
| One at 50 Mbit/s, which is left out | 675a362 | 3.5, 2.8 |
| 1 Gbit/s; then with 1% loss | 675a362 | 2.90, 3.92, 3.07, 3.13; 4.41, 4.54, 3.45, 3.43 |
| The same, six minutes later | 94b28ed | 2.57, 2.57, 3.01; 3.14, 2.85 |
| Alternating with that | Without pacing the warm-up | 3.00, 2.98, 2.74; 2.91, 2.87 |
| Alternating with that | Without any paced padding, and without loss as a sign of a full link | 2.65, 2.98, 2.92; 2.97, 2.88 |

In seven of the eight rounds of the fourth row, the hop to one operator took 0.3 to 0.6 s. We suspected the pacing, but the next three rows show no difference. An earlier log shows that path dropping
packets without delay at 30 to 45 MB/s. One other hop of 2 s is unexplained. No peer counted as slow in the rounds of the fifth row; the fourth has no such log.

We also considered letting the receiver grant each sender a rate. It would have replaced the tuned behaviour at 1 Gbit/s, and a receiver sees delay, which busy cores cause too, more easily than loss. It was not built.

## Probes beside receipts

During a probe, the rate of admission stood at 155 MB/s, because it grows until a queue forms. So the 85% that spare traffic may take still filled the link, with queues of 38 ms out and 24 ms in. Now the
receiver asks for a rate: 80% of its capacity less its intake, split among its peers. That also keeps the probe of a throttled entry small. The upload to a peer that failed its last probe now waits until the download has passed.

The table gives the p99 of receipts in milliseconds, by the time from the cutoff at which they were requested. The load was 3,000 single submissions a second, in three alternating rounds of each build.

| Build | Probe, -4 to -3.5 s | Warm-up, -2.5 to -1.5 s | Other half-seconds from -11.5 s | -0.5 to 0.5 s | Mixing, 0.5 to 3 s |
|---|---|---|---|---|---|
| Before a91fda8 | 393 | 209-224 | 180-277 | 436-528 | 220-241 |
| 2cf767f | 211 | 197-199 | 185-212 | 419-521 | 227-365 |

The peak at the cutoff is the same in both. By the code, an ack after the close waits for the next round's cover, which is known only after the decision, and acks with mixed targets wait 300 to 600 ms for a repeated request.

## Left

- The first round after a start on a slow link can take 2 to 4 s longer. Its probes are written before any rate is known, and arrive until after the cutoff.
- At 100 and 200 Mbit/s and 6,000 a second, receipts have a p99 of 454 ms, and of 660 ms during the probes.
- A probe is paced by the capacity of the outgoing link. An operator with a faster incoming link measures the slower one, and one whose throttle has ended measures the old rate until its estimate has grown. We expected that to take one round, but before 4d0bebe one operator stayed out for all 11 that followed.
- Resending without backoff may deepen a collapse when an entry's cores are overloaded: one run of each gave 59,000 receipts with it and 73,000 on b801b3f.
- A router that drops without queueing, or queues each connection apart, shows no delay. The rate then rises until it limits nothing, and only the weight of
  `roundByteWeight` keeps spare traffic back. That was not measured, and neither was CUBIC.
- Public downloads count as delivered when they are admitted, and a peer can acknowledge bytes early. Both can only raise the estimate.
- Reading the peers' clocks takes 160 small requests a second while the link is in use. Its CPU time was not measured by itself.

## Stolen time

A queue that five peers show was taken to be on the operator's own link. A virtual machine whose host runs others shows the same, since its packets wait for a core.
At 45% stolen, the delay was 20 to 150 ms, and four low delivery rates replaced the initial capacity: 125 MB/s became 15 within 0.4 s. Recovery needs samples without delay, and took 4 s in one
run and 26 s in another. Senders also cut their rate to such a receiver, down to a 32nd.

We considered requiring a backlog before the capacity may fall, and the minimum delay of several samples in place of the peak. A suspended core produces both signs, so
we read the kernel's count of stolen time instead, and peers report theirs. A machine without stolen time behaves exactly as before, so the recorded traces still apply. A link that
really is throttled on a busy host shows only through loss beyond the stolen fraction. [slow-workers.md](slow-workers.md) has the rounds.

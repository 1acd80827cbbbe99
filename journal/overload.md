# Refusing when unready or overloaded

## Problem

The promise check of 0.2.0 failed because an operator with an empty disk and a 30 Mbit/s link answered `/readyz` with 503, yet let
submissions time out. Backfill was suspected, but it was not needed. Admission knew only two reasons of unreadiness, a request waited the
10 s of `AckTimeout`, and the only limit on the backlog was 32,768 submissions, which is 40 s of such a link.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Which unready operators refuse? | All, from the verdict behind `/readyz`, with one exception: `no_quorum` that follows only from links between peers. | No exception. Readiness drops peers greedily until the rest hear each other, and by reasoning four liars can make it drop five, at every honest operator. Their word alone would then stop intake. |
| What is a backlog? | The age of the oldest own batch without acks, from the time at which its label had cover. | A count, which is seconds on one link and minutes on another. |
| When does it trigger? | At 2Δ, within 1 to 2 s. From a quarter of that on, also if the measured ack rate predicts three quarters. | The age alone. At twice the capacity, the newest batch is then already 4 s from its acks. |
| For the operator or for a label? | For a label. | One verdict. A lane that peers no longer ack, as after a lost disk, would close the next label for half a round. |
| How does it end? | The lane asks again for the acks of its newest batch, which imply its ancestors. This needs no client request. | Forgetting a batch after `AckTimeout`. Each cycle would add to a queue that has not drained. |
| Verification queue | A monitor refuses requests after 0.5 s, unless at most 256 submissions wait. | See below. |
| An operator that lags its peers | Its clients get the share of one peer in verification. | Refusing whenever peers' batches wait, which a flooding peer could cause. |

The lower bound of 1 s is for test networks with Δ = 200 ms, where verification alone can take 2Δ.

## Twice the capacity

Nine operators in three regions, nine clients, requests of 200 to all entries for 8 s, with `--single-attempt`. One run each. The receipt
rate is the mean of seconds 2 to 8. Over two of each operator's cores went to the next round's pads and sums, at a lower priority.

| Version | Offered | Receipts a second | Refused within 1 s | Slowest reply |
|---|---|---|---|---|
| The batcher refuses old requests when it takes them | 90,000/s | 69,000 | 51% | 2.9 s |
| | 198,000/s | 70,200 | 39% | 2.9 s |
| A monitor removes them from the queue every 20 ms | 150,000/s | 66,300 | 99.5% | 2.7 s |
| Also exempting 256 queued submissions, not 2,048 (kept) | 150,000/s | 68,200 | 99.1% | 2.5 s |
| The same without the share of one peer | 150,000/s | 69,200 | 99.3% | 2.4 s |

The first version was wrong because a lagging operator's batcher takes little, so old requests waited for their refusal. Why the last 1% are late
was not examined.

The share of one peer is unproven. With and without it, the slowest operator finished 2 to 3 s after the others. Without it, that operator also
received about 90 MB more, probably repeated fetches. It is kept on that single run.

## Throttled entries

The same machines took 4,500 a second in requests of 20, with about 1,300 at each of three entries that were throttled together. Times are the client's.

| Entry | Receipts a second | Slowest reply | Readiness | After the throttle ended |
|---|---|---|---|---|
| 30 Mbit/s | 710-860 | 6.6 s; 4 of 2,540 took over 3 s, all at the onset. Inside the operator none took over 2.5 s. | Ready | Normal within 2 s |
| Disk at 1 MiB/s and 10 operations a second | 0 | 2.7 s, and refusals within 0.13 s from the fourth second | `storage_failed` once one sync had taken 5 s | Normal within 2 s |
| Running for a tenth of the time | 1,100-1,500 | 2.0 s | Ready | |

An earlier run at twice that load shows the limits. The 30 Mbit/s link, then with 2% loss, was offered about 45 Mbit/s inbound, and clients
waited for up to 20 s. An operator cannot refuse a request that has not reached it. On the slow CPU, 52 of 6,426 replies took from 3 to 3.9 s.
A queue of up to one pass, 2,048 submissions, was then exempt from the delay limit, which was the old mistake of a count again. That load was
not repeated after the exemption shrank to 256.

## The promise check's case needed more

`TestEmptyDiskOnThrottledLinkRefusesAtOnce` passes with these changes, but it throttles only the peers' connections. On real machines clients share the
link, and the case still failed: eight peers overflowed the incoming link with catch-up traffic, so requests never reached admission. That part of
the fault is in the transport.

A ready entry on such a link needed a third kind of backlog, that of its own link. [The link scheduler's journal](link-scheduler.md#a-throttled-entry) has it.

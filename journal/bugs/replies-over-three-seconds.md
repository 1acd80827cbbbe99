# Clients of a slow entry wait over 3 s

Status: open

Found by the [promise check](../promise-check.md). Entries with a slow link or a tenth of their CPU answered late.

The wait for receipts now starts when the body has arrived, so it includes parsing and its queue. Time on the link, and in the queues before the body is read, still comes on top.

## Packet captures

Nine processes ran in network namespaces on one shared core. One entry got 20 single submissions a second, each on a new connection, and the others 40 together, for 10 s.
After 2 s its link dropped to 400 kbit/s each way, with a queue of 100 ms and 2% loss of its packets. `tcpdump` ran on both sides of that bottleneck. Two runs each, of 200 requests:

| | Unlimited link | Slow link |
|---|---|---|
| Replies after over 3 s | 0, 0 | 63, 70 |
| Of those, with a resent SYN | | 6, 12 |
| With a resent request | | 50, 61 |
| With a lost packet of the reply | | 19, 21 |
| With none of these | | 2, 0 |
| Connections that ended without a reply, after 6.5 to 9.6 s | 0, 0 | 18, 4 |
| Longest time from a request's arrival to its reply's departure | 1.2 s, 1.4 s | 2.2 s, 1.6 s |

So on a slow link the cause is retransmission, mostly by the client before the operator has the request. No operator can bound that time.

A lack of CPU time is a second cause. With 220 submissions a second and other programs on the same core, replies left up to 5.4 s after their requests had arrived, without any loss.
Of 600 requests, 11, 25 and 12 took over 3 s before [the wait for deferred acks](holder-wait-refuses-slow-links.md), and 40 and 249 with it. An entry whose timeout fires over 50 ms late now skips that wait, which gave 35 and 40.
The other programs' load varied, so these runs do not show how much of the remaining difference is that wait's.

Two hours of random faults had [one such reply](../worker-loss.md#a-reply-of-315-s), at a worker on saturated cores. [A second run](../worker-loss.md#two-hours) had 12.

Expected failure: `api.TestClientOnAStalledLinkIsAnsweredWithinThreeSeconds`, which models the link as a delayed body.

# Floods and the overshoot of max_round_size

## What four operators can make a peer store

Figures are quotas for one label at one honest operator. A quota is `max_round_size` submissions, and copies of one valid submission fill it.

| | 0.1.0 | Now |
|---|---|---|
| Sent by the four, at any time | 164 | 14 |
| The same, between a cutoff and its publication | 164 | 68 |
| Acked by the other four honest operators | 16 | At most 16; acks stop once the excess is seen |
| In their seals, through malicious gossip | 64 | 24 |
| Batches in a quota | 200,000 | 32,768 |

`TestFloodOfFourOperatorsIsBounded` reaches 14 and 68. The other figures are calculated. Three rules give the gain: a source that
exceeds a quota loses its accounts, seals cause large fetches only while their round is unpublished, and batches are counted.

I first calculated four pairs of source and accomplice, for two of each. Flooding one after another gives 3 + 2 + 1.

`BenchmarkQuota`, one run of four quotas with two threads, at a load average of 70. CPU time includes the sender's signing, and a sync for
each batch that a real operator would share among many:

| Batch size | Heap a quota | Disk a quota | CPU a quota |
|---|---|---|---|
| 4,096 | 28 MB | 127 MB | 2.3 s |
| 6 | 62 MB | 161 MB | 23 s |

So the 30 quotas that can arrive before a cutoff take 1.9 GB a label, and all 108 take 6.7 GB. At 1 Gbit/s the 24 in honest seals need
20 s in large batches, but minutes of CPU in small ones. **The aim of 8 GiB and 180 s under the worst flood is therefore not established,**
and no nine-operator flood was run. What remains is inherent in a receipt with one honest ack: any peer's gossip must be believed.

Only reasoned about:

- **Not sealing batches without a new ID.** One private submission at the end of each lane defeats it.
- **A quota for copies.** Which rows are copies depends on arrival order, so an operator would refuse what an honest peer acked.
- **Remembering a flooding source across labels.** An honest source that lost its disk can exceed its quota once, and ignoring its gossip
  for good would weaken later receipts.
- **Signed gossip, relayed to all.** Different claims to different operators would expose an accomplice, and the 24 would become 6. This is the next step.
- **8,192 batches a quota.** An entry with steady traffic would then delay receipts by up to 220 ms. At 32,768 that is 55 ms, and only after 16,384
  batches above an average of 18 a second.

## Overshoot

Nine entries that were called at once with 200 submissions each gave 1,800 receipts at a maximum of 200.

A limit on the distinct IDs that each operator acks bounds receipts by 9/5 of it at any timing. But each operator would ack only its own batch,
so nobody would get a receipt while all 1,800 were published. An entry now keeps at most `max_round_size / 2n` in transit, and the
rest of a request waits. In 40 runs of that burst, on eight threads and on two, it gave 220 to 277 receipts. An entry that receives no
batches for a long time, but does receive acks, can still add a whole `max_round_size`.

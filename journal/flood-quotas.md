# Floods and the overshoot of max_round_size

## First step: what four operators can make a peer store

Figures are quotas for one label at one honest operator. A quota is `max_round_size` submissions, and copies of one valid submission fill it.

| | 0.1.0 | After this step |
|---|---|---|
| Sent by the four, at any time | 164 | 14 |
| The same, between a cutoff and its publication | 164 | 68 |
| Acked by the other four honest operators | 16 | At most 16; acks stop once the excess is seen |
| In their seals, through malicious gossip | 64 | 24 |
| Batches in a quota | 200,000 | 32,768 |

`TestFloodOfFourOperatorsIsBounded` reached 14 and 68. The other figures are calculated. Three rules give the gain: a source that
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
- **Signed gossip, relayed to all.** Different claims to different operators would expose an accomplice, and the 24 would become 6. It remains to be built.
- **8,192 batches a quota.** An entry with steady traffic would then delay receipts by up to 220 ms. At 32,768 that is 55 ms, and only after 16,384
  batches above an average of 18 a second.

## Second step: memory

Distinct IDs need the issuer's signature, so within the fault model a flood is copies. They cost memory in four places. The first step had
counted only the first; the sizes are calculated, and I did not measure each change alone.

| Where | Size | Change |
|---|---|---|
| IDs and digests of every stored batch | 72 B a copy, and index entries for each batch | Beyond a source's first quota, which alone can be acked, they stay on disk. |
| The input set sorted every copy | 100 B a copy, for each proposal | Above four quotas, a hash set removes copies first. Only the latest such set is kept. |
| Verified batches that wait for the disk | 4,096 steps of 2 MB, and an unbounded queue | The receiver waits for a sync after each 32 MiB. |
| Garbage, outside a cgroup | As much as the live heap | The memory limit falls back to the machine's. |

Three rules lower the count:

- The seal of round `r` lists, for label `r`, only what the operator acks itself. Receipts need gossiped batches only in the label's last seal.
- A peer's seals and proposals get five quotas of a source, not nine, and only until the decision. Gossip supplies the honest part.
- A flooded label is deleted with its last round, not one round later.

The five stored labels then hold 14, 84, 60, 30 and 14 quotas. A sixth opens at the decision, for 14 more.

Reading for this showed a halt, which 0.1.0's quotas allow too. Three liars' seals, each within its quota at an honest leader, together exceed
the leader's quota at the voters, in every view. The allowance now doubles after each 180 s without a decision. Only the allowance is tested.

`BenchmarkFlood` sends all 202 quotas to one operator's real admission, intake machine, store and input set. One run each, with two threads
at niceness 19 and a load average near 140, so the wall times are far above those of a real operator. They include the sender's signing.

| Batch size | `max_round_size` | Memory limit | Most live heap | Peak resident | The round's 144 quotas | Input set | Files |
|---|---|---|---|---|---|---|---|
| 4,096 | 200,000 | 7,372 MiB | 813 MiB | 1,894 MiB | 204 s | 5.6 s | 7.0 s |
| 6 | 50,000 | 1,843 MiB | 1,440 MiB | 1,950 MiB | 267 s | 10 s | 12 s |

Four times the second row is 5.6 GiB live and 7.6 GiB at the peak, with the fixed costs counted four times. That run took 704 s of CPU, which
scales to 250 s on eight cores for the round's quotas. **So the flood fits 8 GiB, by extrapolation in the worse case, but can break 180 s.**
Large batches need 113 s on a 1 Gbit/s link. No nine-operator flood was run, and verifying a flooded transcript, as backfill does, was not measured.

Only reasoned about:

- **A limit on the distinct IDs that an operator acks or endorses.** Five honest operators can each ack a different `max_round_size` for two
  labels, and each must believe four liars' gossip. So no rule that ignores timing keeps a round well under 3,000,000 rows; the issuer must.
- **Rebatching a flooding source's new IDs in place of endorsing its batches** removes only the 24 quotas in honest seals.
- **Acking beyond a small allowance only 2Δ after gossiping the tip** would shrink every figure, but limits an honest entry's rate.

## Third step: time

On an idle 8-core machine, at a quarter of the default `max_round_size` and a memory limit of 1,843 MiB. One run each, which includes the
sender's signing. The full size needs 60 GB of disk, which these machines lack.

| Batch size | Batches a quota at full size | Most live heap | Peak resident | The round's 144 quotas | Input set | Files | Four times the sum |
|---|---|---|---|---|---|---|---|
| 6 | 33,333 | 1,439 MiB | 1,854 MiB | 88 s | 4.7 s | 6.5 s | 397 s |
| 13 | 15,385 | 801 MiB | 1,683 MiB | 38 s | 0.9 s | 2.5 s | 166 s |

Our estimate from CPU time was too low, since the flood keeps under five cores busy. A quota now has 16,384 batches, which scales to about
177 s and 3.3 GiB. That meets P4 with no slack, and only by extrapolation. The price is calculated: an entry with steady traffic delays receipts by up to
110 ms once it has created 8,192 batches for a label.

## Overshoot

Nine entries that were called at once with 200 submissions each gave 1,800 receipts at a maximum of 200.

A limit on the distinct IDs that each operator acks bounds receipts by 9/5 of it at any timing. But each operator would ack only its own batch,
so nobody would get a receipt while all 1,800 were published. An entry now keeps at most `max_round_size / 2n` in transit, and the
rest of a request waits. In 40 runs of that burst, on eight threads and on two, it gave 220 to 277 receipts. An entry that receives no
batches for a long time, but does receive acks, can still add a whole `max_round_size`.

## The largest flood in release 0.3.0

[The security page](../docs/security.md#floods-by-malicious-operators) gives the results of this calculation.

- Quotas bound what malicious operators can make a peer store. One quota is `max_round_size` submissions. Four that collude can fill 202
  over the five labels that are stored at once, and put 144 into one round. Part of that allowance doubles for each 180 s that a round stays
  undecided. With the default limit, such a flood took 1.9 GiB of memory in the largest batches. In the smallest it needs about 3.3 GiB,
  extrapolated from a quarter of the size. `BenchmarkFlood` in `internal/testing/floodtest` measures this without the cascade.
- Before it seals, an operator needs at most 16 quotas of a label from its honest peers, one for each pair of an honest peer and a malicious source.
  With the default limit that is 1.6 GB. By calculation it takes 13 s at 1 Gbit/s, or 26 s if the malicious operators take half of the link.
  If they also send duplicates, an operator requests replies of over 2 MB from each peer one at a time, which adds up to 200 round trips for a label.
  A higher `max_round_size`, a slower link, long round trips or rounds under four minutes use up the margin, and a flood can then exceed the batch timeout.
- The largest flood uses nearly all of P4's 180 s, by the same extrapolation: a round's 144 quotas are 14 GB. All 202 need up to 60 GB of disk
  while that round's transcript is written.

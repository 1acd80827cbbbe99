# A flood of batches can break the deadline

Status: open

A model's review of the manual and journal listed it. Any batch that one honest operator has acked, or that a peer claims to have acked, must reach all honest operators before the decision. [The quotas](../flood-quotas.md) bound those batches, but not tightly enough for every link.

## Two causes that are fixed

The simulation's resource model showed that a flooded round took twice as long as its transfers need.

- **The flooding operators downloaded their own flood** from the honest ones, and so took half of each uplink. An operator now serves those batches to a source that has exceeded its quota only while no other peer asks for any.
- **Honest leaders lost their views.** The flood delays their closing tips, which names them as delayers. The malicious leaders then got a second turn, with longer timeouts. Now the flooding sources lose their views, and no other leader does.

Seconds from the cutoff to publication, one run each, at the default `max_round_size`. The liars also delay the seals for 61 s and the release for 20 s, but shuffle honestly. The round has few rows.

| Quotas in honest seals, and link | Before | Views only | Uplink only | Both |
|---|---|---|---|---|
| 20 at 1 Gbit/s | 103 | 86 | 103 | 86 |
| 50 at 1 Gbit/s, two seeds | 152, 153 | 153, 152 | over 180, 145 | 147, 146 |
| 50 at 700 Mbit/s | 175 | 173 | 171 | 146 |
| 20 at 300 Mbit/s | 167 | 156 | 96 | 100 |
| 20 at 200 Mbit/s | over 180 | over 180 | 144 | 133 |

The cost: an operator that knows of a flood no longer ends the view of another peer that withheld its closing tips. An honest source that exceeds its quota after a loss of data leads no view in that label's rounds.

## Replies that were read again

A peer repeats its request while a reply is slow. The holder then read the whole range from its disk again, and the transport dropped it as queued already. The holder now asks the transport before it reads a batch.
The simulation has no such cost. Test: `admission.TestQueuedReplyIsNotReadAgain`.

## What remains

With 20 quotas, each honest operator needs 1.7 GB, which takes 199 s at 100 Mbit/s in the model. Two labels and the liars' seals allow 144 quotas, so the largest flood misses the deadline at 1 Gbit/s too, by calculation. Only fewer quotas would help. These ways were worked through, and not built:

| Way | Why not |
|---|---|
| Endorse only a window of batches that peers have not confirmed | A liar's gossip puts the same batches into the seal through its own quota. |
| Relay signed closing tips, and drop a peer that signed two versions | An honest operator that restarts signs two. It would about halve the quotas in honest seals, and changes the argument for P1. |
| Refuse a source's second copy of an ID, or lower the quota | Release 0.3.0 acks such batches, so its receipts could be lost. Without a new marker, a liar can always claim that release. |
| Send IDs in place of known submissions | It saves bytes, but a flood of small batches is limited by their number. |

The times above come from the simulation. No flood on nine processes has recorded figures.

Tests: `simulation.TestFloodingOperatorsTakeNoShareOfHonestUplinks`, `intake.TestFloodingPeerIsServedOnceOthersHaveItsFlood` and `agreement.TestFloodingSourcesLoseTheirViewsInsteadOfLatePeers`.
The expected failure is `simulation.TestFloodOfBatchesMeetsDeadline`. Its flags `-flood-megabits` and `-flood-gossips` give the rows above.

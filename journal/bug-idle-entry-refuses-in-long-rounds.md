# An idle entry refuses submissions in long rounds

Status: open

Found by an independent model tester of intake. With rounds of 12 hours, an operator that had made 8,192 batches refused most further requests, and blamed missing acks. The other half of its quota is spread over the round: one batch in 7.9 s.

The refusal now comes at once, names the quota, and has the time of the next batch as its retry hint. A receipt within 3 s for every sequential request needs a batch each, so only a larger quota fixes the rest. That was not tried: the quota bounds the duration of a flood, and [flood-quotas.md](flood-quotas.md) had to lower it to 16,384.

Expected failure: `admission.TestIdleEntryGivesReceiptsThroughoutALongRound`.

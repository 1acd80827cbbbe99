# An idle entry refuses submissions in long rounds

Status: open

Found by an independent model tester of intake. With rounds of 12 hours, an operator that had made 8,192 batches refused most further requests, and blamed missing acks. The other half of its quota is spread over the round: one batch in 7.9 s.

The refusal now comes at once, names the quota, and has the time of the next batch as its retry hint. All requests that arrive then share that batch.

No schedule fixes the rest within the quota. A label of a 12-hour round is open for 18 hours. Requests that arrive 3 s apart cannot share a batch if each gets its receipt within 3 s, so they need 21,600 batches, and a quota has 16,384. Spending the quota without pacing only moves the refusals to the end of the round, where they last for hours.

A quota that grows with the round's duration was considered and rejected. Peers of release 0.3.0 would regard such an entry as flooding, and ignore its gossip, on which receipts depend. And the memory of [a flood](operator-flood.md) grows with the number of batches, so four operators could then exhaust it, which is worse than a refusal with a retry hint.

Expected failure: `admission.TestIdleEntryGivesReceiptsThroughoutALongRound`.

# Clients of a slow entry wait over 3 s

Status: open

Found by the [promise check](promise-check.md). Entries with a slow link or a tenth of their CPU answered late.

The wait for receipts now starts when the body has arrived, so it includes parsing and its queue. Time on the link, and in the queues before the body is read, still comes on top. No packets were captured, so TCP retransmission remains an inferred cause.

Expected failure: `api.TestClientOnASlowLinkIsAnsweredWithinThreeSeconds`, which models the link as a delayed body.

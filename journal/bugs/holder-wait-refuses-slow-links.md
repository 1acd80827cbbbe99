# Links within `max_message_delay` got no receipt at the first request

Status: fixed

Found by an independent model tester of [the wait for holders](receipt-with-one-honest-ack.md). With one-way delays of 0.7 to 0.9 s, an idle network refused all of 160 first requests, for which release 0.3.0 gave receipts.

That wait adds up to 0.75 s to the round trip. The reply timeout of 2.1 s and the entry's test for a backlog still assumed one round trip.

A batch now leaves the backlog once a quorum has announced it. If that was under 0.85 s ago when the reply timeout ends, the entry waits for those acks, for at most 0.7 s more. It never extends the shorter waits on a congested link or after a slow handshake, nor a timeout that it notices over 50 ms late.
Shortening the peers' wait by their round trip was rejected: an honest peer nearby can still fetch the batch in time.

The tester's script now gets 40 of 40 receipts at 0.7 s, and 38 of 40 at 0.9 s, in one run each on a shared core. The two refusals were for a backlog, whose limit of 2 s is close to that round trip.
The cost is that such a reply can take 2.8 s, which leaves a client's link less of the 3 s. [More replies may be late](replies-over-three-seconds.md#packet-captures) at an entry that lacks CPU time.

The first fix gave no extension after an upload of over 0.1 s, because the API's timeout then came first. A second tester's 45 such requests all got 429, where 0.3.0 gave 15 receipts for 15. That timeout can now be extended too, up to 2.8 s from the start of the upload.
A cost of the wait for holders remains: if the upload, the round trip and that wait together exceed 2.8 s, the request gets 429 and must be repeated.

Tests: `admission.TestSlowUploadGetsAReceiptThatFitsTheReplyTime`, `admission.TestFirstRequestGetsAReceiptOnLinksWithinMaxMessageDelay`, `admission.TestBatchThatAQuorumHoldsIsNoBacklog` and `intake.TestBatchIsDeliveredOnceAQuorumHoldsIt`.

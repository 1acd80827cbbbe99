# On a slow uplink, `submit` flooded its own link

Status: fixed

An independent model tester of wallets sent 10,000 payloads at 1 Mbit/s. The command got 272 receipts, and two runs sent 37.8 MB for 7.1 MB of submissions.

**Cause.** At least 16 batches were in flight, so none arrived within the 20 s that both sides allow. Hedges added copies on the same link.

**Fix.** The window starts at two batches, doubles with each fast round trip, and halves after a request that takes more than 6 s. Such a request also makes the next ones smaller.
An upload's progress restarts the stall timeout. Unless the link has proved fast, it also postpones the hedge, by at most 40 s.

**Cost.** On a fast link the window needs three more round trips to reach 16 batches. That time is not measured.

**Test.** `TestSubmitAllAdaptsToASlowUplink`, at 96 kbit/s to 1 Mbit/s in virtual time.

# On a slow uplink, `submit` flooded its own link

Status: fixed

An independent model tester of wallets sent 10,000 payloads at 1 Mbit/s. The command got 272 receipts, and two runs sent 37.8 MB for 7.1 MB of submissions.

**Cause.** At least 16 batches were in flight, so none arrived within the 20 s that both sides allow. Hedges added copies on the same link.

**Fix.** The window starts at two batches, doubles with each fast round trip, and halves after a request that takes more than 6 s. Such a request also makes the next ones smaller.
An upload's progress restarts the stall timeout. Unless the link has proved fast, it also postpones the hedge, by at most 40 s.

**Cost.** On a fast link the window needs three more round trips to reach 16 batches. That time is not measured.

**Test.** `TestSubmitAllAdaptsToASlowUplink`, at 96 kbit/s to 1 Mbit/s in virtual time.

The TypeScript client had no limit at all on concurrent `submit` calls. `fetch` reports no upload progress, so it now has a window of submissions that follows the latency alone. The window starts at 32, doubles with each round trip while answers are less than 3 s late, and shrinks after one that is 6 s late. A refused submission gives up its slot, so that a round can reach its minimum. An operator that answers 3 s late is asked last from then on: in a first version, one that slowed down gradually escaped the hedges and closed the window. Cost: a new client needs seven round trips to have 4,096 submissions in flight, and 4 s to gather a minimum of 1,000 alone. Tests: `sdk/typescript/test/client-link.test.js`, in virtual time. At 96 kbit/s and 1 Mbit/s, the link carried 1.04 and 1.00 times the submissions' size.

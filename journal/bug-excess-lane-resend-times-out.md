# A submission in a lane beyond the tip quota gets no receipt from its entry

Status: open

An independent model tester of fixes found it after 2 of 14 losses of data beyond the 32 lanes of one label. Each resend to that entry timed out. New submissions and other entries got receipts, and none was lost.

The entry [replaces such a lane](bug-resumed-excess-lane.md), but batches a submission again only if its batch has another source.

No fix was tried, for lack of time. `retryOverdue` and the batcher could also rebatch what lies in a replaced lane.

Expected failure: the last check of `admission.TestResumedLaneBeyondTheTipQuotaIsReplaced`.

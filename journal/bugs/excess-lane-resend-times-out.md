# A submission in a lane beyond the tip quota got no receipt from its entry

Status: fixed

An independent model tester of fixes found it after 2 of 14 losses of data beyond the 32 lanes of one label. Each resend to that entry timed out. New submissions and other entries got receipts, and none was lost.

The entry [replaces such a lane](resumed-excess-lane.md), but batched a submission again only if its batch had another source.

A resend that lacks acks now also moves into the current lane if the label has more lanes of this operator than the quota. The cost is a second copy of that submission in the entry's quota.

Test: the last check of `admission.TestResumedLaneBeyondTheTipQuotaIsReplaced`, which was an expected failure before. The tester's script passes with 99 losses.

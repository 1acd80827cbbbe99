# `lookup` says `expired` for a submission of a successor that nobody approved

Status: accepted

**Found by** an independent model tester of network changes. Operators of release 0.3.0 open a successor on time, even if the old network never adopts the closing amendment.
A wallet submits there with the successor's file. `lookup` with only the old file then says `expired`, with a valid proof for the old network.

**Fixed part.** A successor on 0.4.0 takes no submission without the proof of the handover. `lookup` [searches a network in `--successor`, and fails while a late handover is possible](lookup-expired-while-handover-is-late.md).
An up-to-date payout store [refuses the charge](unnamed-successor-charge-never-settles.md). In TypeScript, a lookup names the submission's network.

**No fix is possible for the rest.** Take two histories of a working network: in one the ID was never sent, and in the other an unapproved successor has published it. The old file, the headers
and the amendments are equal in both, and the ID is a hash that shows no network. The first must give `expired`, so the second does too. Old operators cannot report the successor either:
they learn of it only from `operator approve`, which nobody ran, and its operators run a release that is already out.

**Test.** `client.TestLookupFindsAnUnapprovedSuccessorOnlyWithItsFile` asserts the limit.

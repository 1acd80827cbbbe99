# A body whose header was stored late kept one holder

Status: fixed

**Found by** a model that [read the code](../reviews/pool-promises.md). A unit test confirmed it by forcing the order; no run of real processes has shown it.

**Symptom.** A batch that was reported as a layout ended, and that lost a holder with that layout, stayed on one worker until the next layout. The loss of that worker would have made the operator abstain and ask its peers for the body.

**Cause.** The repair copied only the bodies whose headers the locator knew. It learns a header after the coordinator's sync, which can end after the new layout's listing.

**Fix.** The repair copies every listed body of a needed label that has one holder, with or without a header. Both holders sync a body before its report, so the listing includes it.

Before a process has its first window, it still copies only bodies with headers. It has accepted no batch then, and cannot tell which labels are obsolete. The workers delete those with the first window, and a failed copy would end the whole repair.

Waiting for the coordinator's sync before the listing was the other option. It was not built, because it delays each repair, and misses the results that a recovering replica defers.

**Cost.** Unused bodies of needed labels are copied too. The rows of a late batch are still not distributed in advance, which the repair does only for known headers.

**Test.** `batchstore.TestRepairCopiesABodyWhoseHeaderIsStoredLater`.

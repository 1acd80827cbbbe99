# With reused API URLs, `lookup` said `pending` for a published submission

Status: fixed

An independent model tester of wallets let the old URLs lead to the successor's operators, and looked up an old ID with a complete mirror.

**Cause.** The successor's unsigned answer counted as `pending`. The client had not fetched the amendments, so it did not know that the network had ended.

**Fix.** A lookup adopts the amendments first. If a verified header shows that the outcome is decided, it reads the input lists, from the mirror if need be, or fails.
`CompareRound`, and so `outputs --round`, also looks for amendments before it reports `not_found`.

**Cost.** A client's first lookup in each round takes one more request to every operator. The time is not measured.

**Test.** `TestNothingIsPendingInANetworkWhoseURLsAreReused`.

# `lookup` said `pending` for an ID that a predecessor had published

Status: fixed

An independent model tester of the wallet fixes found it. With the successor's file, an old ID with label 7 went from `published` to `pending` and back while the successor passed that label.

**Cause.** The Go client searched predecessors only for IDs that had expired or whose label was not open yet.

**Fix.** It also searches them for pending IDs with a current label, before it waits for those. That search has a timeout of three seconds. If it fails, the ID stays pending, so that
new submissions can be polled after the old operators have gone. An expiry still needs a successful search.

**Cost.** In a network with a predecessor, the lookup of a pending ID makes more requests, and takes up to three seconds longer if the old operators do not answer. `--single-network` avoids both.

**Test.** `TestLookupFindsACurrentLabelInThePredecessor`.

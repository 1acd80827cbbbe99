# `lookup` said `expired` for a submission that a later successor had published

Status: fixed

An independent model tester of wallets used the first network's file after two handovers. The third network had shorter rounds than the second.

**Cause.** An ID whose label was ahead of the direct successor's clock counted as expired. It was never passed on, and that successor could also publish it later.

**Fix.** Every successor is asked about every such ID. The label decides only whether the call waits there. An ID is pending while the last network can publish it.

**Cost.** With the old file, an expired ID of the old network is `pending in successor network ...` until the successor has passed its label. `--single-network` gives the expiry.

**Test.** `TestLookupSearchesEveryNetworkOfTheChain`.

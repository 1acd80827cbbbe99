# `lookup` with a successor's file said `expired` for a published submission

Status: fixed

An independent model tester of upgrades looked up an ID of the old network with the new network file.

**Cause.** An ID names no network, and the lookup searched only successors.

**Fix.** An ID that the given network lacks, or whose label it has not reached, is also looked up in every predecessor that had that label. Their files come from a quorum of the operators.
If one cannot be searched, the call fails and names it. A caller that knows the network uses `LookupInNetwork` or `--single-network`, as `submit` and `verify --receipts` now do.

**Cost.** Once a predecessor's operators are gone, an expiry needs `--mirror` or `--single-network`.

**Tests.** `TestLookupSearchesEveryNetworkOfTheChain` and `TestLookupFindsALateLabelOfThePredecessor`.

The TypeScript `lookup` takes the network's ID with the submission's, like `LookupInNetwork`, so it needs no search and has none of these false expiries. `sdk/typescript/test/client-chain.test.js` checks that with each file of a chain of three networks, and with reused URLs.

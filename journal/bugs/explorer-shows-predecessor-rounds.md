# An open explorer showed a predecessor's round as the successor's

Status: fixed

An independent model tester of the clients found it on release 0.3.0. After a successor took over the URL, the page kept the count, timeline and header hash of the old round 1.

The cache had only the round number as its key. The page now discards it when the network changes.

Cost: none. Test: "the default view has the newest round with inputs, of the network that serves it now" in `sdk/typescript/test/explorer-answers.test.js`.

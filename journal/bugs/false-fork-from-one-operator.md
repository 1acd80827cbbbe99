# One operator made the TypeScript loop report a fork

Status: fixed

An independent model tester of the TypeScript SDK found it on release 0.3.0. One operator answered both requests for amendments with an unsigned header of another network, and 2 of 19 workers stopped with `conflicting_amendments`.

The result of the second request was ignored, so the attempt succeeded without adopting anything. It now fails, and the next operator is asked. `waitForRound` returns a header only with matching amendments, and otherwise throws a `ForkError` with two signed headers.

Cost: none. Test: "an unsigned answer about another network is not taken for amendments" in `sdk/typescript/test/client-sources.test.js`.

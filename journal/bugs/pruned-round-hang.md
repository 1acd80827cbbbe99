# A pruned round held the TypeScript loop while one operator was down

Status: fixed

An independent model tester of the TypeScript SDK found it on release 0.3.0. Eight operators said `pruned`, and the loop retried for ever.

The verifier required a final answer from every operator. A quorum now suffices. A quorum of invalid manifests or overlong files also ends the call.

Cost: none. Test: "a quorum decides that a round is pruned or invalid, once the mirror has answered" in `sdk/typescript/test/verify-sources.test.js`.

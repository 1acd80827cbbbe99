# A TypeScript worker ignored its mirror if the old operators stopped during a round

Status: fixed

An independent model tester of the clients found it on release 0.3.0. The worker verified a last round, and then asked only the stopped operators for its outputs, for ever.

Only `waitForRound` refreshed the amendments after a failure. Now each failed request and each retry does, and a request is repeated if the network has ended or its operators have moved.

Cost: a failing call takes up to 5 s longer, and each retry asks all operators for amendments. Test: "a client turns to the mirror when the old operators stop between two calls" in `sdk/typescript/test/client-handover.test.js`.

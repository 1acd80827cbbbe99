# An `api_url` could have a port that `fetch` refuses

Status: fixed

A model developer noticed it by reading. Browsers and Node.js refuse 82 ports, such as 6000 and 10080, before they connect. An operator on one of them worked for Go clients, while the TypeScript client reported a failed connection.

**Fix.** `operator init`, `network propose` and `network amend` refuse such a port. On Node.js, the client names the cause. Existing network files still open, and an amendment can move the operator.

**Cost.** None.

**Tests.** Two cases in `cmd/petrel/setup_test.go`, and one in `sdk/typescript/test/client-chain.test.js`.

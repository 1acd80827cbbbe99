# One trickling operator kept `submit` retrying after `--timeout`

Status: fixed

An independent model tester of wallets let one operator send white space at 5 kB/s in a quiet round. `submit --timeout 5s` was still running after 120 s.

**Cause.** Retries went on while any attempt from before the deadline ran, and a response could last 68 minutes.

**Fix.** Once a quorum has failed, a request ends at the latest 20 s after its deadline. Downloads of data that is known to exist are exempt. A request for an operator's clock ends after 20 s, and [documents have smaller limits](one-operator-exhausts-client-memory.md).

**Cost.** None.

**Test.** `TestTricklingOperatorDoesNotDefeatTheTimeout`.

The TypeScript client has the same limit. Its test is in `sdk/typescript/test/client-sources.test.js`.

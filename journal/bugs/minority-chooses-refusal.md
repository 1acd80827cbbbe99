# A minority of operators could choose the error of a request

Status: fixed

A model developer found it with a table that runs every request against every kind of faulty operator. Two operators of five answered `pruned` or `not_found` to everything. The lookup of a pending ID then failed with their code, although the other three were healthy.

**Cause.** Any quorum of permanent refusals ended a request, and the most frequent one became its error. The liars and one honest "no proof yet" were such a quorum. Both SDKs had the rule.

**Fix.** A request ends early only when a quorum gives the same refusal. Otherwise the remaining operators are asked, and the honest ones are the majority.

**Cost.** If honest operators refuse for different reasons, the request goes to all of them, and waits for the slow ones.
The fault of `TestSubmitAllKeepsOrderAndResendsOnlyRefusedSubmissions` therefore causes two more resends. The fix had changed that fault instead, and the test now has both.

**Tests.** `TestEveryRequestWithstandsEveryFaultOfAMinority` in `client`, and `sdk/typescript/test/client-faults.test.js`.

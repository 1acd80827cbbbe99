# A frozen operator held a TypeScript client's burst in a small round

Status: fixed

An independent model tester of the clients paused a client's first operator, and submitted 700 payloads to a round with a minimum of 500. The receipts took over 20 s.

**Cause.** An operator counted as slow only when a hedge got a receipt. The four hedges of the budget got `awaiting_submissions`, because the other submissions waited at the paused operator.

**Fix.** That refusal also marks the operators that it has overtaken.

**Cost.** None.

**Test.** "a frozen operator does not keep a round below its minimum size" in `sdk/typescript/test/client-link.test.js`.

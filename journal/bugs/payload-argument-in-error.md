# An error printed a payload that was passed as an argument

Status: fixed

An independent model tester of wallets passed a payload to `submit` and `encrypt` in place of a file name, and found it on standard error.

**Cause.** The error of opening a file quotes its name, and only keys were redacted.

**Fix.** If an input file cannot be opened and its name looks like a payload or a submission, the error says so and omits it.

**Cost.** None.

**Test.** `TestPayloadArgumentIsNotPrinted`.

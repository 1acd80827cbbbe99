# After a handover, one refusal kept the Go client from its mirror

Status: fixed

An independent model tester of clients stopped the old operators, and left one reverse proxy answering 503. `lookup` and `outputs` failed despite a complete mirror. With one answer of 500, a worker retried for ever.

**Cause.** The client read the mirror's proof of the network's end only if its most significant failure was an unreachable or invalid operator. One refusal outranks eight unreachable operators.

**Fix.** It reads that proof after any failure of the operators, except a quorum's `not_found`. `lookup` and `outputs --mirror` also read it first, so they do not wait out a retry hint.

**Cost.** One more request to the mirror after such a failure.

**Test.** `TestOneRefusalDoesNotDisableTheMirrorOfAnEndedNetwork`.

# A network that had ended confirmed a revocation

Status: fixed

**Found by** an independent model tester of the operators' tools.

**Symptom.** After a handover, five operators approved a revocation in their old directories. Each command succeeded, and the last said that the next
round would adopt it. The key stayed valid in the successor.

**Cause.** No check asked whether the network had a round left.

**Fix.** Once the last round is decided, `approve` fails and points to the successor, and pending approvals are logged as dropped. Before that, it warns that
the [successor needs the same amendment](successor-revives-revoked-issuer.md).

**Cost.** None.

**Test.** `replica.TestEndedNetworkApprovesNothing`.

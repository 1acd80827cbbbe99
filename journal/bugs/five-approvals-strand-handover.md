# One crash after five approvals stranded a handover

Status: fixed

**Found by** an independent model tester of documented limits.

**Symptom.** Five operators approved a handover, and one crashed before the adoption. With eight operators running, no client found the successor.

**Cause.** The other four took the successor's file only from five identical copies, because the network ID does not cover addresses.

**Fix.** An approver that serves no file is one of the four faults. So if all copies agree, and their holders and the approvers without a copy are five
together, one holder is honest. An operator uses this rule from its third attempt, when every running approver has had time to serve the file.

Signing the fingerprint with each approval would change the peer protocol, and gain nothing against an approver that signs other addresses. If copies
differ and fewer than five agree, one more operator must run `approve --successor`, as its log says.

**Cost.** Four liars, with every honest approver unreachable, can now make an operator serve false addresses. That is five faults, and forges nothing.

**Tests.** `operator.TestSuccessorFileComesFromAnHonestOperator`, `opstest.TestHandoverKeepsItsSuccessorAndItsRevocations`.

# Testing with malicious operators

## Problem

The failures that matter need a particular order of events, such as a certificate that appears just after a view change, or a power
loss between a write and its sync. Real processes rarely reach such an order and cannot repeat it. A model of the protocol alone would
miss errors in the code.

## Alternatives

No source was opened for this decision. The first two options were only reasoned about.

| Option | Assessment |
|---|---|
| A model checker | Exhaustive for small bounds, but it checks a second description of the protocol. |
| The whole operator in virtual time | Goroutine scheduling is not seeded, so a failure would not replay. |
| The state machines on one goroutine (`internal/testing/simulation`) | Exact replay. About 0.12 core-seconds for a seed of five rounds. |
| Real operators in one process (`internal/testing/byzantinetest`) | Real proofs, sockets, disks and evidence. About 3 core-seconds for one round, and no replay. |

We use the last two.

## The simulation

Signatures are cheap stand-ins, a list is a hash with a recorded history, and the disk applies a random prefix of its unsynced steps at a
crash. The coalition sees each honest message when it is sent, and its own messages have no delay.

The checker assumes that malicious operators sign anything. A receipt or a decision counts as soon as they *could* complete it, so a
violation does not depend on the coalition choosing to show it. The checker also fails if an operator with an intact disk ever finds one of its
signatures missing. That detects a message sent before its sync without waiting for a fork.

| Found | Result |
|---|---|
| A receipt was lost in the final round of a network | Its seal is delayed: see [agreement.md](agreement.md). |
| Seed 677: a longer chain with withheld files hid the stages of honest operators, and the cascade never finished | Commit 00ce35e. 2 of 1,500 seeds failed before, and 0 of 5,000 after. |
| Seed 320: five restarted operators fetched their own old shares from peers, and therefore never verified the chain again | Verification no longer depends on the share. `TestRestartDuringDecryption` has the case. |
| Seed 243: our first fix for undecodable lists (below) looked for a dispute only at the last stage of a chain. Some operators rejected a stage while the others waited on a short chain through it. | Verify a chain with any disputed stage, or once the round has stalled. 0 of 2,000 seeds failed after. |
| Four slow leaders cost four whole views | A shorter timeout for an absent leader. |

We assumed that random delays at the timer edges would cover the commit wait. They did not: with the wait halved, all scenarios and 200
seeds passed. The coalition never attached a certificate to a proposal, so it could not move an honest lock. The tactic `certifySecondValue` does.

## Real operators

The clock only passes a cutoff when the test moves it, so a slow machine cannot change which round a submission is in. A malicious
operator is a production operator whose messages and files the test alters, or for which the test signs.

The first run found three errors, none of which the simulation had reported:

| Error | Why the simulation missed it | Fix |
|---|---|---|
| Only the next shuffler noticed a list that does not decode. The others timed out on honest successors, and three of four cheaters left no evidence. | Every modelled list decodes. | Verify a stage as soon as another one shuffles the same list. Publication took 11.5 s before and 1.5 s after, one run each. |
| A batch with an unknown issuer was stored as evidence that the verifier rejects, since an amendment may have added the issuer. | Batches have no bodies. | Operator and verifier share `BatchHeader.IsProvablyInvalid`. |
| A leader whose proposal reached nobody timed out on the first shuffler, and later ended the chain without it. | Eight shuffles break no invariant. | Nobody is skipped for a missed turn before the decision. |

One case of the gate test is a valid chain that must get shares. Without it, the other cases would also pass if the injected records
were never read.

## 100,000 seeds

The first such run for 0.2.0 failed on six seeds. Both causes were checks that reached beyond the fault model.

| Seeds | Report | Cause | Replacement |
|---|---|---|---|
| 11782, 16366, 20326, 61978, 80674 | A lost receipt | Beside four liars, an honest operator acked a batch and then left. The checker added the liars' possible acks. That is five faults. | In that scenario alone, the absent operator's acks count once an entry issues a receipt. |
| 56366 | A margin of 0 while stuck | The observer had resumed from a pause 2.3 s earlier, behind a partition, and was still within the failure detector's timeout. | The observer must have run for 6.5 s. |

Seeds 0 to 99,999 then passed on fb19cbc, and again on 40c0a09. For release 0.3.0 they passed on 57de94a, with the invariants of the on-time rules, at about 0.5 core-seconds each.

## The race detector

With `-race`, every Go package, the process tests included, gave no race report on 917d32e, before release 0.1.0. One test failed there:
`TestResourcesStayLevel`. Its instrumented operators ran 15 rounds behind their 500 ms schedule, and the heap stayed 9 MB above its
start. We take that for the backlog, and left the test as it is. It passes without instrumentation.

For 0.2.0 we ran the packages on several machines, all but `examples/wallet` and the tests that need other programs. There was no race report. Three cluster
tests starved beside other instrumented clusters and passed alone, so `make test-race` runs one test at a time.

The slower timing also exposed a real fault. A transcript's input files were hashed by reading them back, so a file that
`TestRoundWithFaultyWorkFilesIsPublished` truncated in between got a matching manifest entry. That operator then served a transcript that failed
verification. Each write now has a checksum (67d2060).

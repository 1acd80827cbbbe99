# Recovery after a restart

## Problem

An operator that forgets a vote or an ack acts like a malicious one: it can vote twice, or seal without a batch for which a receipt
exists. A restored snapshot passes every checksum, so the disk cannot show that it is current. Yet five operators must be able to
restart and publish while the other four stay down.

## Sources opened

etcd issue 5857, in which a reply equates a deleted data directory with a lost member, and etcd-druid issue 368, which
restores such a member by removing it and adding it as a learner.

## Alternatives

These were reasoned about and not built.

| Option | Why not |
|---|---|
| Remove the member and add a new one | The roster is fixed by key generation. Each lost disk would need a new network. |
| Trust any disk that opens | It misses snapshots and copies. |
| Wait for all peers on each start | One dead peer would block every restart, against the promise of timely rounds with four operators down. |
| A monotonic counter in hardware | It detects a rollback but returns no lock or batch, and not every operator has one. |

## Decisions

**Every start asks the peers.** They return the signatures of the asker that they have seen. One that the disk lacks proves a loss. A
malicious peer can hide a signature but cannot forge one, so it cannot make an intact operator count its data as lost.

**Signatures are collected where they are verified.** `recovery.Witness` wraps the verifier of all state machines, so no machine has
to report what it saw. The same records detect double signatures and skip repeated verification. They are limited to 32 for a signer and
round, and are written once a second, outside the steps that lead to publication.

**After a loss, an answer from every peer is not enough to vote.** The operator must also hold each peer's batches and have
published each round that the peer has. Otherwise its seal could omit a batch that the lost disk had acked.
`TestWipedOperatorSealsOnlyWithBatchesThatItHadAcked` is that case. Until then it abstains, for at most the open round plus two. It
still acks and decrypts, and tells peers not to wait for its seal, proposal or shuffle.

**A seal on the lost disk still binds.** The first version restored only the signing record of a seal that a peer showed, which did not by
itself close the sealed label for acks. Commit 8714dfe closes it. An abstaining operator also closes a label when a quorum of
clocks passes the cutoff, since it may have signed a seal that no peer shows.

**The open round is bounded by the peers' reports.** A wrong local clock could otherwise end the abstention at once or extend it for days.

**Clients wait longer than votes.** Recovery ends on the peers' replies, before the missed headers have arrived. We first reported the
operator as ready at that point, and it served a stale latest round. It now also waits for `publish.Publisher.IsCaughtUp`.

## Ending abstention without every peer

In release 0.1.0 abstention ended only with all eight peers, or two rounds later. With one operator dead and four restored in
turn, four voters were left, so those rounds never came. Every operator reported ready.

| Option | Result |
|---|---|
| Vote again after a timeout | Rejected: the review's prototype forked with one lost disk and a partition. |
| Only report the abstention | Safe, but each restore takes up to 30 minutes with ten-minute rounds. |
| Five intact peers, asked 15 s after the start, with their batches held and their sealed rounds decided | Chosen. `updateAbstention` has the argument. |

The prototype measured the 15 s at the arrival of a reply, which a delayed reply satisfies with old state. A query now carries its
sending time, and the reply echoes it.

The simulation counted a receipt as soon as five acks had been sent. That is too strong once entries discard old acks, so runs with lost
disks and no timely quorum count only issued receipts.

## The margin

Heartbeats carry a cause when an operator cannot finish a round. Writing the check that crashes as many operators as status allows
suggested two more ways to look healthy: a clock far behind, which a bare quorum waits for, and two peers that each reach the observer
but not each other. Both lower the margin.

We first gave no turn in the cascade to any operator with a cause. `TestClockJumpsOneDayAndBack` then failed, rightly: a wrong clock
does not hinder a shuffle. Causes also exclude nobody once fewer than five are available, or a fault that clears only when a job
succeeds would never clear.

Seed 1808 failed that check with an operator at a tenth of its speed and another losing 20% of its packets, both among the last five.
The round took over 160 s. Status does not measure either, so the check ends those two kinds of fault first, and the manual says so.

## Limits

An undeclared rollback goes unnoticed if no reachable peer saw the lost signatures. With the four informed operators cut off, that is five
faults. The round can then fork, and healing ends in evidence and a halt: see `TestUndetectedRollbackEndsInEvidenceAndHalt`.

# Agreement on the input set

## Problem

A round must publish with four of nine operators down, and must have one input set with four of nine malicious. Two decrypted
sets that differ by one submission reveal its plaintext. Two quorums of five may share a single operator, so intersection alone
gives no safety against a malicious one.

## Sources opened

Only the abstracts: Sync HotStuff (Abraham, Malkhi, Nayak, Ren and Yin), for minority faults at a latency of 2Δ; XFT (Liu, Viotti,
Cachin, Quéma and Vukolić, OSDI 2016), for the fault model; AlterBFT (arXiv 2503.10292), which also bounds the delay of small
messages only.

## Alternatives

These were reasoned about and not built.

| Protocol | Why not |
|---|---|
| Raft or Paxos | One operator that votes twice forks a round. |
| A partially synchronous protocol with `3f+1` members | Nine operators tolerate two faults. |
| Synchronous, deciding 2Δ after one vote phase | Safety would depend on Δ even when nobody is malicious. |
| One log for all rounds | It needs log repair, and the header chain already orders rounds. |

We run one instance of Sync HotStuff for each round, with a commit phase after the wait. The commit quorum gives safety at any timing
without malicious operators. The cascade starts on the proposal, so the wait overlaps with shuffling.

## Decisions

**One message holds the whole state.** An `Update` has the sender's view, view proof, proposals, vote, lock, commit and request. With
separate messages, the safety argument would need all of them to arrive within Δ. Now any one message suffices, and
retransmission is one periodic broadcast.

**Votes are checked against the lock at view entry.** With the current lock, a malicious leader could withhold a certificate until
the next honest leader has proposed, and make a voter refuse. A commit implies that every timely operator had the certificate before it
left the view, so the entry lock is enough. The tactic `certifyAfterNextProposal` in the simulation is that attack.

**A conflict causes a view request, not a view change.** Every view then has one kind of proof, a quorum of requests. It costs
one more message delay. Four equivocating leaders in turn delayed a round of real operators by about a second.

**A suspected leader is replaced only before it proposes.** Votes and commits go to all, so it has no later role.

**The final round is sealed late.** Any other label has half a round between its last ack and its last seal, in which a batch that one
honest operator acked reaches the rest. We first sealed the final round at its cutoff, and a receipt was lost in the simulation: four
malicious acks completed a receipt, and a malicious leader left out the one honest seal that listed it. Acks still stop at the
cutoff, and the seal follows after half a round or 30 s, whichever is shorter. So batches of the final label must arrive within that time.
[Closes](on-time-rounds.md) replace this delay once a network has marker 2.

**An absent leader has a shorter timeout.** A view lasts `5Δ + 2 s`. A leader with a slow disk still sends heartbeats, so it is
not suspected, and four of them cost four whole views. A timely leader answers the view proof within 2Δ, so from view 1 on an operator
leaves after `2Δ + 1 s` if the leader has not entered the view. View 0 has no proof that aligns its start.

| Four slow leaders, 40 simulated runs, Δ = 0.5 s | Median | 37th of 40 | Worst |
|---|---|---|---|
| One timeout | 17.5 s | 33.1 s | 33.2 s |
| Shorter timeout for an absent leader | 17.5 s | 27.4 s | 29.0 s |

The times run from cutoff to publication. The scenario's limit of 30 s had held only for its one seed, until an unrelated message changed
the random draws.

## Limits

A malicious leader that enters its view and proposes nothing, or proposes unavailable batches, costs a whole view. Four of them
cost 28 s with the default Δ, and leave no evidence. [removal-experiment.md](removal-experiment.md) shows that the lock and the whole 2Δ are needed.

## The fast decision

Release 0.1.0 spent 2.2 s on agreement, which a 3 s round cannot hide behind its cascade.

| Option | Result |
|---|---|
| A smaller Δ | Rejected: it weakens the fault model for every round. |
| Commit at once on nine votes | Rejected: a vote is not a lock, so the other honest operators may enter the next view unlocked. |
| Decide on seven or eight early commits | Rejected: one unlocked honest operator and four liars are a quorum for another value. |
| Decide on nine early commits | Chosen. Every honest operator holds the lock, at any timing. One operator down means 2Δ again. |

Early commits have their own statement type and their own member in a decision, so that no verifier can count five of them as commits.

**Sealing at the cutoff.** An operator sealed when five heartbeats showed a time past the cutoff, one message delay late. Extrapolating
each report by the time since its arrival gains nothing alone, because the report was already one delay old. So a peer whose extrapolated
clock is at most 200 ms behind counts as equal to the local one. A seal still needs the local clock and four reports, and is at most 200 ms
early, where the attacks on early seals need half a round. By calculation this saves one delay, 40 ms. Measuring each link's delay would
save the same with more state.

The path is now seal, proposal, votes, early commits, confirmations: five messages, each after one sync. Shuffling starts after two.

| Simulated, 40 ms links, Δ = 0.5 s, `release_delay` 5 s, one seed | Cutoff to release at every operator |
|---|---|
| Nobody down | 0.37 s |
| Two down, leaders or not | 1.45 s |
| Three down | 11.43 s |

`TestReleaseLatencyWithOperatorsDown` prints these. The model adds up to 20 ms each of jitter and sync, and ticks every 85 ms.

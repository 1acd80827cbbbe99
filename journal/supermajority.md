# Supermajority quorums

## Problem

Two majorities of nine can share a single operator. Five of nine therefore resists liars only through waits: for holders before an ack, for closing tips before a seal,
2Δ before a commit, and the release rule. Two open bugs show that no wait is enough: [a fork decrypts two sets](bugs/fork-decrypts-two-sets.md), and
[a receipt with one honest ack is lost](bugs/receipt-with-one-honest-ack.md). Both files prove that nine operators cannot avoid them and still run with four down. Thirteen can.

## Decision

The network file already had a `threshold`, which had to be the majority. It may now be above two thirds, and it then enters the roster hash. One predicate,
`protocol.IsSupermajority`, turns off the four waits and makes acks sign their target. A majority network has the same hashes and messages as before. The default stays five of nine.

| Option | Why not |
|---|---|
| Derive the quorum as `f + 1` for shares and `n − f` for votes | It changes existing networks of even size, and gives every call of `Quorum()` one of two meanings. |
| Allow any threshold above the majority | 8 of 13 resists only two liars at any timing, while five may be down. It would need either the waits or a third set of rules. |
| Treat 3 of 4 as a supermajority, which it numerically is | Such networks exist, and their acks and roster hash must not change. So the predicate is "above the majority". |
| A member of the receipt that names the slot | Every store of receipts would change. Trying both slots costs one failed signature check for each late receipt, which the caching verifiers do not remember. |
| Shorten the times from which a leader counts as a delayer, as the seal's wait is shortened | An honest leader may still need the batch timeout to fetch the batches of nine seals, and would be excluded from the shuffles. They are unchanged. |

`protocol.Verifier` now has `Quorum()`, and the function that computed a majority from a count was renamed. The compiler thereby found its callers. A search found the four places that had their
own formula: `Env.Quorum`, `LinkChain`, `promisecheck` and the TypeScript parser.

Five places count faults and not signers, and now use `n − q`: the growth of the view timeout, the quota during agreement, the estimate of the open round after a lost disk, the
congestion controller and the mix bound. Nothing changes for an odd majority. With an even one, the first three count one fault less than before, which is the number that such a network tolerates.

**Why targets are signed.** Without that, a malicious entry adds four honest acks for round 1, one for round 2 and four of its own. Round 1 can omit the seals of the first four, and round 2
that of the fifth. An ack of a batch that is already in a decided input set counts for both targets in a majority network. A signature must pick one, and it picks the later, which every other operator's ack
reaches after its close.

A successor inherits a supermajority. With another number of operators, `network propose` demands `--threshold`, because a silent fall back to a majority would remove a guarantee.

## What each change gains by itself

Each rule was turned off alone, on 9 of 13 in the simulation. Every row makes a test fail.

| Rule | Scenario | With it | Without it |
|---|---|---|---|
| Release on the decision | Four down, default timeouts: cutoff to publication | 1.3 s | 20.8 s |
| Seals wait at most Δ | A liar names a missing batch; Δ = 0.5 s, batch timeout 10 s: cutoff to decision | 0.75 s | 10.8 s |
| Commit at once | A liar sends only heartbeats: cutoff to decision | 0.76 s | 1.8 s |
| No wait for holders | 7 of 9, two operators just cut off, in the intake's own tests | A receipt within 0.15 s | None by then |
| Signed targets | Four acks for round 1 and one for round 2 | No receipt | A receipt |

We expected the commit rule to matter with four down. It gains 15 ms there, because the commit wait is already skipped when the missing operators are silent. So the first set of tests did not notice its removal, and the scenario with heartbeats was added.

## Processes

2,000 submissions at 500 a second, rounds of 12 s and default timeouts. The three networks ran alternately, three times, each first with all operators and then with the last four killed.
All operators shared three cores of a machine whose load average reached 760.

| Seconds from cutoff to publication | All up | Four down |
|---|---|---|
| Release 0.4.0, 5 of 9 | 4.3, 4.1, 3.5 | 20.5, 20.8, 20.5 |
| This change, 5 of 9 | 3.9, 24.0, 3.5 | 20.7, 24.3, 20.6 |
| This change, 9 of 13 | 10.6, 10.0, 10.8 | 3.9, 4.3, 4.9 |

In the second run of 5 of 9, the median receipt took 5.7 s and not 0.04 s, and 1,440 submissions were in the round. Its logs were not kept, so the cause is unknown. No run broke a promise.

With all 13 up, 13 operators each verify 13 shuffles on the same three cores, which is 2.1 times the work of nine. The median receipt took 0.08 to 0.15 s, against 0.03 to 0.06 s in the other runs with nine up.
Nothing was measured on separate machines, or with large rounds.

`promisecheck` then ran three loaded rounds on 9 of 13, with three pools of two workers, and four operators were killed for good after the first round. It found no violation of P1 to P6. It reported the four that never caught up, and
ten replies over 3 s, which is [an open bug](bugs/replies-over-three-seconds.md) on slow CPUs. The Go and TypeScript verifiers accepted the rounds.

## Simulation

The simulator's roster was a set of constants. Seeds now take it as an argument, and the constants remain for plans and scenarios of nine. A seed of 13 costs about 2 s of CPU time, against 0.7 s,
so the regular suite runs only 156 of them.

We ran 900 seeds: 0 to 599 of all models, and 0 to 299 of the new one. None forked, lost a receipt or decrypted a second set. One, seed 333, made no progress. The aim was some thousand, which three cores did not allow.
After the cascade had changed again, only that seed and the regular 156 were repeated, and passed.

The new model, four liars with crashes, partitions and delays of up to 4Δ at all honest operators, forks five of nine. `TestLiarsAtAnyTimingForkMajority` asserts that, so the model cannot become harmless unnoticed.

**Seed 333 was a livelock in the cascade, whose code is the same for every threshold.** An honest leader restarted, signed a second stage, and became an outlier. Each later epoch excluded it and the four liars, and so ended within 0.5 s.
An outlier's total decayed by an eighth in each epoch, which should have ended that. But on links of 0.45 s, the leader was charged about 0.06 budgets while the accusations travelled. Its total thus settled near 0.47, above the limit of 0.4.
Not charging an outlier fixed the seed. So did commit 50c6b614 by itself, which had meanwhile replaced the decay by a readmission in every eighth epoch, and we kept only that.

**One failure was the test's.** The model first required five rounds within 180 s of the last repair. Seed 44 missed that without any fork or lost receipt. Four rounds were overdue, links took up to 0.45 s,
and the liars delayed each round in turn, the third by 97 s, because honest operators had restarted and forced a second epoch. No promise covers a backlog: the bound against liars assumes that the previous round is published.
That model now allows each round 180 s from the previous one. The other models keep their deadline.

## Limits

- P4 covers only crashes. The bound from the decision on rises from 129 s to 173 s with 13 shufflers. The search for the slowest round and the stored plans still use nine operators.
- Confirmations and early commits are still signed and sent, although a supermajority needs neither.
- `network propose` still counts `release_delay` against the deadline of a new network, which is too strict here.

# Scheduling the projected cascade

This entry describes release 0.2.0. [wait-budgets.md](wait-budgets.md) replaces its timeout and its treatment of stragglers.

In a pipeline, a shuffler must know its predecessor before any stage is signed, and one missing proof voids the whole chain. So 0.1.0's
rule, "extend the best chain that you know" (`serial-cascade.md`), no longer works: operators need one order in advance, and one answer
to who has failed.

## Who decides the order

| Option | Verdict |
|---|---|
| An agreement for each attempt | Not built. With an operator down, each costs 2Δ. |
| A coordinator | Not built. It needs its own failover, and a liar in that role could cut every round to five shuffles. |
| Each operator skips whom it suspects | Not built. One differing view gives two pipelines, and neither gets all its proofs. |
| Unsigned accusations, counted locally | Not built. Four liars can tell one operator something else than the rest. |
| Signed, relayed accusations; five exclude an operator | Chosen |

The excluded set only grows within an epoch, so every operator that has the same records has the same order, and an operator spoils one
attempt. Five accusers include an honest one, which accuses only for what it saw itself. An operator's own word, or two of its records for
one slot, also excludes it. More than four exclusions mean that one was a mistake: the next epoch starts with everybody and twice the timeout.
A chain that has all its proofs is followed whatever was excluded since, because some operator may have opened its gate.

Complaints are implicit. After one timeout without the next stage, everybody fetches the sender's list, and a complaint only starts that
sooner. A complaining receiver then gets four more timeouts, because four liars can each pose as a holder of the list.

When a chain fails, the verifier may name any of its cheaters. We first meant to accuse that one, and saw on paper that honest votes could
split three to two for ever. So each operator builds candidate evidence against every prover and runs the auditors' check on it. Disputed
projections and undecodable lists use the same job.

## One timeout

It is 2.5 s, plus 30 µs a row, plus three times a step's computation on this machine, and its clock stops without a decision or a quorum. A
missing record gets one timeout, a file two and a relayed list three. We dropped 0.1.0's estimate of the link rate: a constant for 85 Mbit/s
also covers eight copies of a list at 700 Mbit/s, and crashes are found by suspicion anyway.

The design asks for one `errgroup` that runs an attempt as sequential code. We kept small jobs that each pass plans anew, because attempts
share work: a prefix keeps its lists and secrets, and a complete chain outlives its attempt. The simulation then also sees every decision.

## Stragglers

An operator is accused once a quorum's proofs are held and it has taken 2.5 s more than three times as long. Only the proof files are timed,
since a late stage has two suspects and a late slice can be another operator's fault. After publication, every operator downloads a proof's
worth of padding from each excluded peer, all at once. It accuses that peer at the start of the next round if the probe failed, or during a
backoff of 0, 1, 3, 7 or 15 rounds that covers slow processors and liars.

We first meant one successful probe to end the exclusion. The peers in the straggler's own region would pass first, the rest would then have
more of its link, and the accusers would fall below five. So the verdict is always that of the latest probe.

## The ring

Heartbeats already give each clock offset less the delay, so two operators' offsets add up to minus their round trip. The first leader
signs a nearest-neighbour order. Any order is safe, so nobody checks it.

## Faults that tests found

| Found by | Fault | Fix |
|---|---|---|
| Seed 115 | A false complaint started the wait for an honest sender's list. The next liar's complaint, one attempt later, found it expired, and the honest sender was excluded. | A file is timed only while it is being fetched (c603c05). |
| Seeds 1909, 2853, 6281, 7241 | Liars that withheld files from some operators cost a timeout for each file and source: 40-60 s a round. | Failed sources are remembered and tried last, and after one timeout all shares race (7dc9552). |
| One seed in ten, in the first version of that fix | Shares that were held but unsigned counted as available, so nobody asked for more. | A racing combiner always asks. |
| The first run on separate machines | The new type switch lacked a job that intake had just gained, and all nine operators crashed in their third round. | 0375c0b |
| Cheating operators | A cheater that excluded itself cancelled the evidence against it. | Evidence checks outlive their attempt. |

## Left

- Liars can fill an honest operator's link with downloads until it looks slow. At most four operators are excluded, so an honest one still shuffles.
- An operator that restarts after signing its stage has lost the secrets, and excludes itself for that round.

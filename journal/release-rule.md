# The release rule, old rounds and steady time

## Problem

Release 0.1.0 waited `release_delay` unless all nine operators confirmed, so one dead operator cost every round 10 s. A review also
reproduced three faults in the simulation:

1. An operator that returned after more than 16 rounds voted in old rounds while its download stalled. Its peers had forgotten those
   decisions, so nobody saw a fork, and with four liars it decrypted a one-row list.
2. The same operator signed empty headers at once, which proved a published submission expired.
3. One stepped clock and four liars were a quorum of clocks.

No source was opened. The rules come from that review's design; what follows is what building them added.

## The release rule

It is its own machine, because empty rounds need it and have no cascade. Seven confirmations release at once: two sets of seven
share five operators, one of them honest. Two sets of six may share only liars. One side of a fork may now release without waiting, so
the other has to wait for a round trip, twice the delay.

Each operator resends all confirmations that it has, twice a second until publication. That replaced a request and a rate-limited reply.

A certified header with the same input root also releases a round: its output is public. An operator that lags would otherwise wait
20 s for confirmations that its peers have dropped.

`TestForkWithSlowMessagesHaltsBeforeSecondDecryption` used to require that neither set is decrypted. It failed on 2 of 16 seeds, where
three honest operators and the four liars confirmed one set. It now requires seven confirmations for that set, and no second one.

## Old rounds

| Option | Result |
|---|---|
| Keep every decision | Rejected: unbounded state, and it detects a fork without preventing it. |
| No votes up to the last consecutive header | The prototype. Headers come 32 for each round trip, so after a long absence the window of open rounds moves through history, and liars get a race at each step. Reasoned, not reproduced. |
| No votes up to the highest valid header, consecutive or not | Chosen. One message closes all old rounds. |

Peers send that header ahead of their reply to the query of a restart, so a restarted operator signs nothing old. One that returns
from a partition can still hear the liars first. It may then decide an old round, but waits for release, and the true header halts it.
Four liars and a partition are five faults.

The highest header is kept, not only its round. Liars can withhold a header from all but one operator. If that one knew only the round,
it would refuse to release while the other four needed its share.

`FuzzPeerMessage` replayed the certified header of round 1 from another run before the decision, and nobody voted any more. Only forged
signatures make such a header, so headers are now injected after the decision, and every other message at both times.

## Steady time

| Option | Result |
|---|---|
| Always six reports | Rejected: four operators down would stop all rounds. |
| Always five reports and steady time | Rejected: after a step of all clocks with four down, every round is late until a restart. |
| Steady time or a sixth report, if all peers are heard | Chosen. Four liars leave no other fault, so every peer is heard. |

Just after a start, honest peers are not heard yet although they are up. So the stricter rule also holds for the first 3 s.

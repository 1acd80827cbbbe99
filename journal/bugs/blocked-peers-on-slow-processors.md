# Firewalled peers held a round past 180 s on slow processors

Status: fixed

An independent model tester found it when it reran [the short pauses](short-pauses-repeat-epochs.md) with 60,000 rows and nine operators on three cores. Three operators sent heartbeats but accepted no new connection.
The round was unpublished after 185 s, also without the pauses. On eight cores it took 25 s.

A probe counts against a peer only if a quorum finishes its own within 1.5 s, and slow processors [start no diagnosis](honest-shuffler-excluded.md). That left the wait budgets, which grow with the time of a shuffle: each of the three took 59 to 103 s to exclude.

A failed dial needs no comparison of speeds. When a round of 8,192 to 200,000 rows starts, an operator now accuses the peers that it has failed to dial in the last 15 s, unless they are a quorum.
We did not bring back the diagnosis, which had excluded healthy operators. The cost is that a peer whose port has just reopened can miss one round's shuffles.

With a longer intake, so that three cores admit all rows, the case was again unpublished after 185 s, and took 65 s with the fix, in one run each. The test is `cascade.TestUndialablePeersAreAccusedWhenALargeRoundStarts`.

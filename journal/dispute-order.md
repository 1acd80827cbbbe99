# Cheaper disputes

## Problem

Four liars should delay a round of 60,000 rows by at most 45 s from its decision. The family `disputing-liars` of [the search](slowest-round-search.md) took 61.5 s.
With better tactics it took 69.7 s, and it now takes **62.5 s. The goal is missed.** All times are simulated.

The liars shuffle ten times in four attempts. One plan with fixed delays spent its 54.8 s roughly as follows:

| Seconds | The round waits for |
|---|---|
| 19 | A liar's stage, while the witnesses fetch its input and then charge it |
| 21 | A liar's output, which it sends as slowly as eight copies would take, and one relay to the receiver |
| 9 | A withheld proof and the last accusation |
| 6 | Honest stages and the final attempt |

## Better liars

Fixed delays go stale with each change of a deadline. The tactic `useAllowances` reads the honest operators' schedules instead. It also uses the fact that an exclusion needs
all five honest accusers, so that a liar must satisfy only one of them. A lying leader now keeps the roster's ring, on which liars and honest operators alternate.
The search used to maximize the time from the cutoff, and so drifted to plans that delay the decision. A limit of 80 s from the decision now steers it.

## Options

Each row includes the earlier ones. "Drawn" is the slowest of 16 drawn plans, and "searched" the slowest of 8 plans with 60 variations each. Drawn plans aim at a random witness, so differences of 2 s mean little.

| Change | Drawn | Searched |
|---|---|---|
| None | 61.5 | 69.7 |
| The sender serves the witnesses in order, and the next sender in the opposite order. | 56.8 | |
| Witnesses use no relay. | 57.1 | |
| Later lists of a dispute's operators need no complaint. | 54.7 | 60.2 |
| The last two rules start only with the fourth disputant or in a late round, and no witness allows more than eight copies (chosen). | | 62.5 |

Without that condition, one partial cut took 5.3 s in place of 4.3 s. The order lowers [the derived bound](round-bound.md) from 178.3 s to 174.8 s.

These were not kept:

| Option | Result |
|---|---|
| Half a step for each copy, in place of two thirds | Drawn plans went from 54.7 s to 53.1 s. The model's probes measure 53% of the link, so it has that margin, but an accurate probe would leave none. |
| That, and a stall timeout of 0.1 s after a dispute | Drawn plans took 36.7 s, but these liars lost whole stages by missing their witness's budget. On paper the shorter budgets save only 5.5 s. Real transfers fall 0.1 s behind without a fault. |
| A smaller budget for proofs, or for fewer remaining liars (on paper) | No gain, because liars would spend their budgets on stages of the first attempt. |
| No new allowance for the receiver after a dispute (on paper) | The allowance already does not restart. Moving time from ten allowances into four budgets, each of which must cover four attempts, is a loss. |
| One accuser fewer for each exclusion (on paper) | A liar would have to satisfy several witnesses. But after one wrong exclusion, liars alone could exclude honest shufflers. |
| A lower hop cost in the model | Not tried. The step follows the link here, and not the processor. |

## What remains

The four budgets and proof allowances take 20 s. Each of the ten stages still costs the allowance for one whole broadcast, plus about 1.3 s. To reach 45 s, a witness must be able to
check a sender with less than a whole copy. That needs parts with their own hashes, which is a new format between operators.

The order has run between real processes on one machine, and not over real links.

## Two related changes

**A further exclusion.** `framing-liars` got an honest last shuffler excluded, with and without the order. That shuffler opens its gate first, and the shares that liars
then requested went before its own list. Only a combiner's share now has priority until the shufflers hold the list. In 32 further searches of 15 variations
from the found plans, nobody was excluded. The largest charge was 3.3 s of a budget of 3.9 s, so more exclusions may remain.

**One partial cut still takes 5.5 s.** The commit "Postpone an earlier chain that has a failed shuffler" paused that chain for up to one budget while the current one was verified.
The known plan then took 4.8 s, but its variations took 5.1 s, and four failures in turn went from 9.9 s to 11.6 s. The commit "Stop postponing an earlier chain" removed it.

## Four liars and an honest restart

A search of `liars-and-failures` from the found plans missed a goal in 6 of 8 runs. The three plans that we replayed fail with and without the changes above. Each has four liars and also restarts an honest shuffler,
which the bound's assumptions exclude. The fifth exclusion starts a new epoch, which readmits the liars, has longer budgets and is never late. One plan then excludes a second honest operator, and this one is not published within 180 s:

    {"Family":"liars-and-failures","Seed":1,"RoundCount":1,"Liars":"1478","Faults":[{"Kind":"crash","Actors":"6","Round":1,"Phase":"shuffled","Duration":1},{"Kind":"delayLastByte","Actors":"1478","Peers":"23569","Subjects":["list","archive","proof","honestFiles","columnA","hint","columnB","padding","share","plaintexts"],"Amount":200,"Round":1},{"Kind":"nameMissingBatch","Actors":"78","Peers":"23569","Round":1,"Start":-1000},{"Kind":"completeCloses","Actors":"7","Peers":"5","Round":1,"Start":-1000}]}

That plan [now passes](bugs/liars-and-one-restart.md).

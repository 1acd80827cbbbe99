# Review of the on-time rules

A model that wrote none of this code reviewed intake, closing, agreement, release, recovery and the markers. It asked how malicious
operators can break a receipt, and how they can fork or stall a round. Times are from the simulation, with default timeouts and seed 1.

## Findings

Each test failed before its fix. Finding 6 was a wrong figure.

| # | Attack | Before | After | Test |
|---|---|---|---|---|
| 1 | 128 lanes of one submission go to one honest operator, while everybody gets duplicates. Links take 300 ms. Closing tips were fetched one for each round trip. | The batch timeout passed, and on-time receipts missed their round | All 128 are in it | `TestReceiptsOfManySmallLanesAreInTheirOwnRound` |
| 2 | Gossip puts such lanes into an honest seal, but under no honest closing tip. Those were fetched at one tip in 3 s. | No decision in 180 s | 25 s, with four malicious views | `TestLiarsDoNotStallFetchOfHonestSeal` |
| 3 | The same with one lane of 1,001 batches, of which the voters get every other one. Each reply then had one batch. | 72 s | 23 s, likewise | The same |
| 4 | A message makes a recovering operator track a future round, for which it reports that it abstains. The single correction is lost. Peers later seal without waiting for it. | An on-time receipt missed its round | It is in its round | `TestEarlierAbstentionDoesNotEndWaitForClosingTips` |
| 5 | One malicious seal has 5,000 tips that only the honest leader holds. Voters request 256 in each 0.5 s. | The honest view failed: 7.9 s | 0.8 s | `TestSealWithThousandsOfTipsCostsNoView` |
| 6 | A leader lets everybody lock just before the view timeout, which restarts it, and shows a conflict just before the commits. | The documents said 94 s to the decision | They say 101 s; the test reaches 98 s | `TestLongestMaliciousViewsMeetDecisionBound` |
| 7 | The shell queued 32 replies for a peer, which sends up to 256 requests at once. The simulation has no such queue. | Dropped | Answered | `TestBurstOfFetchRequestsIsAnswered` |
| 8 | A flooding source lists excess batches of an honest seal as its own closing tips. Their replies are never stored, and their requests use up the limit for that honest peer. | No request for its closing tip in half the batch timeout | It is requested | `TestSealTipsDoNotDisplaceClosingTipsOfSamePeer` |

Findings 1, 2, 3, 5, 7 and 8 are one kind: quotas bound bytes, but a fetch costs round trips, and a megabyte of duplicates in 3 s is free.
Only closing tips had been protected, and only for one long lane. The seeded search draws few lanes, so it missed them.

## Options for the fetch limit

| Option | Result |
|---|---|
| Limit only the peer that sent the duplicates | Not built. An attacker that delivers a batch just before the honest reply makes the honest peer the sender of the duplicate. |
| No limit while a round waits | Not built. Repeated replies fill slow links: see [resource-model.md](../resource-model.md). |
| Many tips in one request | Not built. It changes the peer message, and 0.2.0 would answer only the first tip. |
| A priority for seals and values, and two new requests for each reply of at most half a range | Chosen. Large replies stay one at a time. |

In the resource model (`TestPredictions`), the chosen option changed no round time by more than 0.1 s, also with all links at 100 Mbit/s or
one at 50 Mbit/s. It has not been timed on real machines.

## Checked by reading, with no finding

- **Acks and cover:** targets, mixed targets, restarts during a subtraction, a changed minimum, a minimum of 1, the final round, and abstention.
- **Quotas:** malicious operators cannot use up the account or the tip count of an honest peer. An honest close fits its size limit.
- **The transition round:** it takes the last reserve, and its closing tips cover late acks of the old label. It does not count the reserve as cover, which only delays acks.
- **Agreement:** the early commits that skip the wait match view and value. No operator signs for a certified round.
- **Release:** seven confirmations count only near the cutoff, and the wait starts after the decision has been sent.
- **The cascade's bound:** the table adds up to its total, and the budget and the stall timeout match `cascade/timing.go`. The multiples of `U` in its rows were not derived again.

Two guesses were wrong. Debt in the cascade cannot replace honest leaders for ever, because it ends one detector timeout after the cutoff.
A second restart does not preserve the report of finding 4, because the peers' replies make the operator correct it.

## Left open

- The bounds for the decision and the cascade add up to more than 180 s. With a missing batch, P4 rests on the search.
- By reading, one honest operator that seals early lets four malicious ones choose the view at the end of the wait.
  So their four views can follow it in any round, if their roster indexes are consecutive.
- By calculation, four full quotas in replies just above half a range need about 200 round trips under duplicates. `docs/security.md` states it.
- `ceremony.CheckTiming` matches the constants for crashes. Its warning about malicious operators counted 27Δ where they can cause 33Δ, and now uses [the bound](../round-bound.md).
  The exact sum is 121 s for the defaults, one more than the warning's limit, so it was left alone.

# One clock jump gave every later round a false time

Status: fixed

An independent model tester of the core protocol set an operator's clock a day ahead for one round. The later rounds had that round's `published_at`, also in the log and the metrics.

The archive keeps publication times in round order, and never lowered the last one. It now lowers one that lies over a minute in the future, but not below the round's cutoff. The round that was published under the wrong clock keeps its time, so the order has that exception.
The first form of the fix had neither bound, so any step back of the clock could reverse the order. A model tester of fixes showed that on real processes.

The time until which a returning peer's failed probe is ignored had the same mistake, which kept a slow peer in the failure margin.

Tests: `archive.TestPublicationTimesFollowACorrectedClock` and `replica.TestReprobeTimeFollowsACorrectedClock`.

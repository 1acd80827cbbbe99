package agreement

import (
	"time"

	"petrel.example/petrel/protocol"
)

// This file computes the bounds that docs/design/delay-bound.md derives. messageDelay is the actual time for a
// message between honest operators, which is at most Δ/4.

// GetSealBound returns the latest time from the cutoff at which an honest operator assumes all honest
// seals to be signed. hasDelayer says whether all honest operators name one peer for its closing tips.
func GetSealBound(parameters protocol.Parameters, messageDelay time.Duration, hasDelayer bool) time.Duration {
	delta := parameters.MaxMessageDelay
	wait := parameters.BatchTimeout() + delta
	if !hasDelayer {
		wait = min(wait, getTipsTimeout(delta)+2*getFetchTime(delta)+4*messageDelay)
	}
	return 4*messageDelay + wait
}

// GetFailedViewBound returns the duration of a view whose leader has everybody lock just
// before the timeout, and shows a conflict just before the commits.
func GetFailedViewBound(delta, messageDelay time.Duration) time.Duration {
	return GetViewTimeout(delta) + 2*delta + 3*messageDelay
}

// GetVotingBound returns the time from GetSealBound until the decided batches are held, without the views whose
// leaders are named as delayers. It covers the time until leaders are named, one failed view that began by then,
// that of a distrusted leader, and the view that decides. The leader of the last is not named, and can take as long
// as for a failed view. Batches are then missing only if no earlier view had a lock, which has saved 2Δ.
func GetVotingBound(delta, messageDelay time.Duration) time.Duration {
	remainingFetchTime := getFetchTime(delta) - 2*delta
	decidingView := GetFailedViewBound(delta, messageDelay) + max(remainingFetchTime-2*delta, 0)
	return remainingFetchTime + GetFailedViewBound(delta, messageDelay) + 3*messageDelay + decidingView
}

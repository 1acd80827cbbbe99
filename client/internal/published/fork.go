package published

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/handover"
	"petrel.example/petrel/internal/netview"
)

const (
	// forkCheckTimeout is how long each operator has to contradict an expiry proof.
	forkCheckTimeout            = 3 * time.Second
	maxConcurrentHeaderRequests = 16 // For each operator.
)

// CheckForFork asks every operator for its headers of rounds, and returns a
// *ForkError if any two headers that the client has seen conflict. The signers of a
// false header are a quorum and can be the fastest, so unlike failover.AskAll it waits for
// each operator, also for one that has failed before.
func (r *Reader) CheckForFork(ctx context.Context, rounds []uint64) error {
	var endpoints []*apiclient.Endpoint
	for _, round := range rounds {
		for _, roster := range r.rosters.ListHolders(round) {
			if !slices.Contains(endpoints, roster.Endpoints[0]) {
				endpoints = append(endpoints, roster.Endpoints...)
			}
		}
	}
	holders, laggingRounds := r.logHeaders(ctx, endpoints, rounds)
	r.logHeaders(ctx, holders, laggingRounds) // The log compares only equal and adjacent rounds.
	return cmp.Or(r.view.Headers.GetFork(), ctx.Err())
}

// logHeaders adds the headers of rounds at endpoints to the log. It returns the
// endpoints that served one, and the latest rounds of those that lacked one.
func (r *Reader) logHeaders(
	ctx context.Context, endpoints []*apiclient.Endpoint, rounds []uint64,
) (holders []*apiclient.Endpoint, laggingRounds []uint64) {
	rounds = slices.Compact(slices.Sorted(slices.Values(rounds)))
	var operators sync.WaitGroup
	var mutex sync.Mutex
	for _, endpoint := range endpoints {
		operators.Go(func() {
			// An operator's first timeout ends its requests, so that timeouts do not add up.
			group, ctx := errgroup.WithContext(ctx)
			group.SetLimit(maxConcurrentHeaderRequests)
			var isHolder, isLagging atomic.Bool
			var latest *wire.Round
			for _, round := range rounds {
				group.Go(func() error {
					ctx, cancel := context.WithTimeout(ctx, forkCheckTimeout)
					defer cancel()
					// Both calls log a valid header, and any other answer proves nothing.
					if _, err := endpoint.GetRound(ctx, round); err == nil {
						isHolder.Store(true)
					} else if fetch.GetProblemCode(err) == wire.CodeNotFound && !isLagging.Swap(true) {
						if served, err := endpoint.GetLatestRound(ctx); err == nil {
							latest = served
						}
					}
					return ctx.Err()
				})
			}
			group.Wait()
			mutex.Lock()
			defer mutex.Unlock()
			if isHolder.Load() {
				holders = append(holders, endpoint)
			}
			if latest != nil {
				laggingRounds = append(laggingRounds, latest.Round)
			}
		})
	}
	operators.Wait()
	return holders, laggingRounds
}

// CompareRound is like GetRound, but asks every operator.
func (r *Reader) CompareRound(ctx context.Context, number uint64) (round *wire.Round, operators []int, err error) {
	urls := r.view.ListBaseURLs()
	round, err = askOperatorsOrMirror(ctx, r, 0, func(ctx context.Context) (*wire.Round, error) {
		return handover.AskHolders(ctx, r.tracker, number,
			func(ctx context.Context, roster *failover.Roster) (round *wire.Round, err error) {
				round, operators, err = r.compareOperatorRounds(ctx, roster, number)
				return round, err
			})
	}, func(ctx context.Context) (*wire.Round, error) { return r.readMirroredRound(ctx, number) })
	if len(operators) < len(urls) && (err == nil || fetch.GetProblemCode(err) != "") && !r.tracker.HasRefreshed() {
		// Operators may have moved, or a successor may have taken over their URLs.
		r.tracker.RefreshIfStale(ctx)
		if !slices.Equal(urls, r.view.ListBaseURLs()) ||
			(err != nil && r.canMirrorReplaceOperators()) {
			return r.CompareRound(ctx, number)
		}
	}
	return round, operators, err
}

func (r *Reader) compareOperatorRounds(
	ctx context.Context, roster *failover.Roster, number uint64,
) (round *wire.Round, operators []int, err error) {
	laggingRounds := make([]uint64, len(roster.Endpoints))
	// The other branch of a fork can be at the operators that are slow, have failed before, or publish later.
	answers, err := failover.CollectAnswers(ctx, roster, len(roster.Endpoints), true,
		func(ctx context.Context, endpoint *apiclient.Endpoint) (*wire.Round, error) {
			round, err := endpoint.GetRound(ctx, number)
			if fetch.GetProblemCode(err) == wire.CodeNotFound {
				// It logs a valid header, but the log compares only equal and adjacent rounds.
				if latest, err := endpoint.GetLatestRound(ctx); err == nil && latest.Round+1 < number {
					laggingRounds[endpoint.Index-1] = latest.Round
				}
			}
			return round, err
		})
	if err != nil {
		return nil, nil, err
	}
	round = answers[0].Value
	var holders []*apiclient.Endpoint
	for _, answer := range answers {
		if err := netview.CheckHeadersEqual(round.SignedHeader, answer.Value.SignedHeader); err != nil {
			return nil, nil, err
		}
		operators, holders = append(operators, answer.Endpoint.Index), append(holders, answer.Endpoint)
	}
	if laggingRounds = slices.DeleteFunc(laggingRounds, func(round uint64) bool {
		return round == 0
	}); len(laggingRounds) > 0 {
		r.logHeaders(ctx, holders, laggingRounds)
		if r.view.Headers.GetFork() != nil {
			return nil, nil, r.view.Headers.GetFork()
		}
	}
	slices.Sort(operators)
	return round, operators, nil
}

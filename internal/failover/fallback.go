package failover

import (
	"context"
	"errors"
	"sync"
	"time"

	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/netview"
)

// FetchFunc gets verified data from one source: the operators, or a mirror.
type FetchFunc[T any] func(context.Context) (T, error)

// FetchWithFallback returns the first success of two sources, neither of which can hold
// up the other. It starts fetchFallback when fetchPreferred has failed or has run for HedgeDelay.
// While one source runs, the other is tried again HedgeDelay after each failure.
// It gives up once both have failed. After a fork or a local failure, both errors are that one.
func FetchWithFallback[T any](
	ctx context.Context, hedgeDelay time.Duration, fetchPreferred, fetchFallback FetchFunc[T],
) (value T, preferredErr, fallbackErr error) {
	type result struct {
		index int
		value T
		err   error
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sources, results := [2]FetchFunc[T]{fetchPreferred, fetchFallback}, make(chan result, 2)
	timers, failures := [2]<-chan time.Time{1: time.After(hedgeDelay)}, [2]error{}
	startSource := func(index int) {
		running.Go(func() {
			value, err := sources[index](ctx)
			results <- result{index, value, err}
		})
	}
	for startSource(0); failures[0] == nil || failures[1] == nil; {
		select {
		case <-timers[0]:
			startSource(0)
		case <-timers[1]:
			timers[1] = nil
			startSource(1)
		case r := <-results:
			if _, isFork := errors.AsType[*netview.ForkError](r.err); r.err == nil || isFork ||
				fetch.IsFatalLocalFailure(r.err) {
				return r.value, r.err, r.err
			}
			if r.index == 0 && timers[1] != nil {
				timers[1] = time.After(0)
			}
			failures[r.index], timers[r.index] = r.err, time.After(hedgeDelay)
		}
	}
	return value, failures[0], failures[1]
}

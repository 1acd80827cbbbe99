package client

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"petrel.example/petrel/client/wire"
)

// fetchFunc gets verified data from one source: the operators, or a mirror.
type fetchFunc[T any] func(context.Context) (T, error)

// fetchWithFallback returns the first success of two sources, neither of which can hold
// up the other. It starts fetchFallback when fetchPreferred has failed or has run for hedgeDelay.
// While one source runs, the other is tried again hedgeDelay after each failure.
// It gives up once both have failed. After a fork or a local failure, both errors are that one.
func fetchWithFallback[T any](ctx context.Context, hedgeDelay time.Duration, fetchPreferred, fetchFallback fetchFunc[T]) (value T, preferredErr, fallbackErr error) {
	type result struct {
		index int
		value T
		err   error
	}
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	sources, results := [2]fetchFunc[T]{fetchPreferred, fetchFallback}, make(chan result, 2)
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
			if _, isFork := errors.AsType[*ForkError](r.err); r.err == nil || isFork || isFatalLocalFailure(r.err) {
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

// isFatalLocalFailure reports whether err is a failure of this machine that no other source avoids.
func isFatalLocalFailure(err error) bool {
	return IsLocalFailure(err) && !errors.Is(err, ErrUnreachable)
}

// combineSourceErrors returns the error of a request that the operators and the mirror have both
// answered or failed. The operators' refusal or invalid transcript is not final during an outage of the mirror.
func combineSourceErrors(operatorErr, mirrorErr error) error {
	_, isFileError := errors.AsType[*fs.PathError](mirrorErr)
	isOutage := errors.Is(mirrorErr, ErrUnreachable) || (isFileError && !errors.Is(mirrorErr, fs.ErrNotExist))
	if isOutage && (GetProblemCode(operatorErr) == wire.CodePruned || isRejection(operatorErr)) {
		return fmt.Errorf("%v; the mirror is %w: %v", operatorErr, ErrUnreachable, mirrorErr)
	}
	return operatorErr
}

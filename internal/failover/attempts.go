package failover

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/fetch"
)

const (
	// maxRetryAfter caps a retry hint, which comes from one untrusted operator.
	maxRetryAfter = 5 * time.Second
	// firstAnswerTimeout keeps one operator that trickles from holding AskAll while the others are down.
	firstAnswerTimeout = time.Minute
	// restartTimeout covers the restart of all operators at a roster change. It is short, because one untrusted
	// operator can claim to be recovering while the caller has other rosters to ask.
	restartTimeout = 5 * time.Second
	// After these delays from its first and from its quorum-th valid answer,
	// AskAll stops waiting for the other operators.
	FirstAnswerGracePeriod = 3 * time.Second
	QuorumGracePeriod      = 500 * time.Millisecond
)

// AttemptFunc sends a request to one operator and verifies the answer.
type AttemptFunc[T any] func(context.Context, *apiclient.Endpoint) (T, error)

// Plan says in which order and at what intervals AskAny tries operators.
type Plan struct {
	Endpoints []*apiclient.Endpoint
	// HedgeDelay is how long an attempt runs alone. It doubles with each attempt in progress.
	HedgeDelay time.Duration
	// GetEntryDelay, if set, replaces HedgeDelay by its result for the first operator, unless that is 0.
	GetEntryDelay func(*apiclient.Endpoint) time.Duration
	// IsLinkSaturated, if set, postpones hedges for as long as it returns true.
	IsLinkSaturated func() bool
	// credit, if set, pays for the hedges that exceed maxHedgingRequests.
	Credit *HedgeCredit
	// LongPollUntil, if set, marks attempts that block until an event that is not
	// expected before that time. Their duration says nothing about an operator.
	LongPollUntil time.Time
	// isExhaustive asks every operator even after a quorum has refused, for data
	// that is known to exist but that few operators may hold yet.
	isExhaustive bool
	// RetryTimeout, if set, replaces Options.RetryTimeout.
	RetryTimeout time.Duration
}

// attemptState is the progress of one request at one operator.
type attemptState struct {
	endpoint  *apiclient.Endpoint
	health    *Health
	isRunning bool
	startedAt time.Time
	retryAt   time.Time
	err       error
}

// isFinal reports whether asking this operator again would get the same answer.
func (s *attemptState) isFinal() bool {
	return s.err != nil && !errors.Is(s.err, fetch.ErrUnreachable) && !fetch.GetProblemCode(s.err).IsRetryable()
}

// isFatal reports whether asking any other operator would fail in the same way.
func (s *attemptState) isFatal() bool { return fetch.IsLocalFailure(s.err) && s.isFinal() }

// allowsRetry also asks again for data that exists, which an operator can lack only until it has published the round.
func (p Plan) allowsRetry(state *attemptState) bool {
	return !state.isFinal() || (p.isExhaustive && fetch.GetProblemCode(state.err) == wire.CodeNotFound)
}

type attemptResult[T any] struct {
	state *attemptState
	value T
	err   error
}

// attemptGroup runs the attempts of one request, at most one at a time for each operator.
type attemptGroup[T any] struct {
	roster   *Roster
	ctx      context.Context
	cancel   context.CancelFunc
	attempt  AttemptFunc[T]
	states   []attemptState
	results  chan attemptResult[T]
	running  sync.WaitGroup
	awaiting *wire.Problem // For RequestError.Awaiting.
}

func newAttemptGroup[T any](
	ctx context.Context, roster *Roster, endpoints []*apiclient.Endpoint, attempt AttemptFunc[T],
) *attemptGroup[T] {
	g := &attemptGroup[T]{roster: roster, attempt: attempt, states: make([]attemptState, len(endpoints)),
		results: make(chan attemptResult[T], len(endpoints))}
	g.ctx, g.cancel = context.WithCancel(ctx)
	for i, endpoint := range endpoints {
		g.states[i].endpoint, g.states[i].health = endpoint, roster.GetHealth(endpoint)
	}
	return g
}

func (g *attemptGroup[T]) startAttempt(state *attemptState) {
	state.isRunning, state.startedAt = true, time.Now()
	g.running.Go(func() {
		value, err := g.attempt(g.ctx, state.endpoint)
		if err == nil || g.ctx.Err() == nil { // Cancellation is not the operator's failure.
			g.results <- attemptResult[T]{state, value, err}
		}
	})
}

// startAllAttempts asks every operator at once. The caller calls stopAttempts.
func startAllAttempts[T any](ctx context.Context, roster *Roster, attempt AttemptFunc[T]) *attemptGroup[T] {
	g := newAttemptGroup(ctx, roster, roster.RankedEndpoints, attempt)
	for i := range g.states {
		g.startAttempt(&g.states[i])
	}
	return g
}

// recordResult updates the operator's state and circuit breaker.
func (g *attemptGroup[T]) recordResult(result attemptResult[T]) {
	state, retryDelay := result.state, time.Second
	if problem, isProblem := errors.AsType[*wire.Problem](result.err); isProblem {
		retryDelay *= time.Duration(min(max(problem.RetryAfterSeconds, 1), int(maxRetryAfter/time.Second)))
	} else if result.err == nil {
		state.health.recordLatency(time.Since(state.startedAt))
	}
	// The jitter keeps clients that were refused together from returning together.
	state.isRunning, state.err, state.retryAt = false, result.err, time.Now().Add(retryDelay+rand.N(retryDelay/4))
	isAwaiting := fetch.GetAwaitingProblem(result.err) != nil // This describes the round, not the operator.
	if isAwaiting {
		g.awaiting = fetch.GetAwaitingProblem(result.err)
		g.roster.ReportRetry(result.err)
	}
	state.health.setHealthy(isAwaiting ||
		(!fetch.IsOperatorFault(result.err) && !fetch.GetProblemCode(result.err).IsRetryable()))
}

// markSlowOperators calls markOperator for the operators whose attempts have run since before limit.
func (g *attemptGroup[T]) markSlowOperators(limit time.Time, markOperator func(*Health)) {
	for _, state := range g.states {
		if state.isRunning && state.startedAt.Before(limit) {
			markOperator(state.health)
		}
	}
}

// stopAttempts cancels the attempts and waits for them, so none outlives the request.
func (g *attemptGroup[T]) stopAttempts() {
	g.cancel()
	g.running.Wait()
}

func (g *attemptGroup[T]) newError(interruption error) *RequestError {
	requestError := &RequestError{Interruption: interruption, Awaiting: g.awaiting, roster: g.roster}
	var localErr error
	for _, state := range g.states {
		if state.isFatal() {
			return &RequestError{Interruption: state.err}
		} else if fetch.IsLocalFailure(state.err) {
			localErr = state.err
		} else if state.err != nil {
			requestError.Failures = append(requestError.Failures, Failure{state.endpoint.Index, state.err})
		}
	}
	if interruption == nil && len(requestError.Failures) == 0 {
		requestError.Interruption = localErr
	}
	slices.SortFunc(requestError.Failures, func(a, b Failure) int { return a.Operator - b.Operator })
	return requestError
}

// scheduleAttempt returns the next operator to ask and when, or nil if there is none.
func (g *attemptGroup[T]) scheduleAttempt(plan Plan) (next *attemptState, startAt time.Time) {
	var newest *attemptState
	runningCount := 0
	for i := range g.states {
		state := &g.states[i]
		if newest == nil || state.startedAt.After(newest.startedAt) {
			newest = state
		}
		if state.isRunning {
			runningCount++
		} else if plan.allowsRetry(state) && (next == nil || state.retryAt.Before(next.retryAt)) {
			next = state
		}
	}
	if next == nil {
		return nil, time.Time{}
	}
	limits := append(make([]time.Time, 0, 3), next.retryAt)
	if newest.isRunning && plan.LongPollUntil.IsZero() {
		const maxDoublingCount = 3
		limits = append(limits, newest.startedAt.Add(plan.HedgeDelay<<min(runningCount-1, maxDoublingCount)))
	} else if newest.isRunning {
		limits = append(limits, newest.startedAt.Add(plan.HedgeDelay), plan.LongPollUntil)
	}
	return next, slices.MaxFunc(limits, time.Time.Compare)
}

func (g *attemptGroup[T]) countFailures() (count int) {
	for _, state := range g.states {
		if state.err != nil {
			count++
		}
	}
	return count
}

// isExhausted reports whether the request cannot succeed: a quorum, and thus an
// honest operator, gave the same permanent refusal, or all failed and none sent a retry hint.
// In a quorum of different refusals, the most frequent one could be false.
func (g *attemptGroup[T]) isExhausted(plan Plan, quorum int) bool {
	refusalCount, countsByCode, canSucceed := 0, map[wire.Code]int{}, false
	for _, state := range g.states {
		if state.isFatal() {
			return true
		}
		code := fetch.GetProblemCode(state.err)
		canSucceed = canSucceed || state.err == nil || code.IsRetryable()
		if state.isFinal() && !fetch.IsOperatorFault(state.err) && code != wire.CodeInternal {
			countsByCode[code]++
			refusalCount = max(refusalCount, countsByCode[code])
		}
	}
	return (refusalCount >= quorum && !plan.isExhaustive) || !canSucceed
}

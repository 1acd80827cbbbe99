package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/client/wire"
)

const (
	// maxRetryAfter caps a retry hint, which comes from one untrusted operator.
	maxRetryAfter = 5 * time.Second
	// firstAnswerTimeout keeps one operator that trickles from holding askAll while the others are down.
	firstAnswerTimeout = time.Minute
	// After these delays from its first and from its quorum-th valid answer,
	// askAll stops waiting for the other operators.
	firstAnswerGracePeriod = 3 * time.Second
	quorumGracePeriod      = 500 * time.Millisecond
)

// attemptFunc sends a request to one operator and verifies the answer.
type attemptFunc[T any] func(context.Context, *Endpoint) (T, error)

// failoverPlan says in which order and at what intervals askAny tries operators.
type failoverPlan struct {
	endpoints []*Endpoint
	// hedgeDelay is how long an attempt runs alone. It doubles with each attempt in progress.
	hedgeDelay time.Duration
	// getEntryDelay, if set, replaces hedgeDelay by its result for the first operator, unless that is 0.
	getEntryDelay func(*Endpoint) time.Duration
	// isLinkSaturated, if set, postpones hedges for as long as it returns true.
	isLinkSaturated func() bool
	// credit, if set, pays for the hedges that exceed maxHedgingRequests.
	credit *hedgeCredit
	// longPollUntil, if set, marks attempts that block until an event that is not
	// expected before that time. Their duration says nothing about an operator.
	longPollUntil time.Time
	// isExhaustive asks every operator even after a quorum has refused, for data
	// that is known to exist but that few operators may hold yet.
	isExhaustive bool
	// retryTimeout, if set, replaces Options.RetryTimeout.
	retryTimeout time.Duration
}

// attemptState is the progress of one request at one operator.
type attemptState struct {
	endpoint  *Endpoint
	isRunning bool
	startedAt time.Time
	retryAt   time.Time
	err       error
}

// isFinal reports whether asking this operator again would get the same answer.
func (s *attemptState) isFinal() bool {
	return s.err != nil && !errors.Is(s.err, ErrUnreachable) && !GetProblemCode(s.err).IsRetryable()
}

// isFatal reports whether asking any other operator would fail in the same way.
func (s *attemptState) isFatal() bool { return IsLocalFailure(s.err) && s.isFinal() }

// allowsRetry also asks again for data that exists, which an operator can lack only until it has published the round.
func (p failoverPlan) allowsRetry(state *attemptState) bool {
	return !state.isFinal() || (p.isExhaustive && GetProblemCode(state.err) == wire.CodeNotFound)
}

type attemptResult[T any] struct {
	state *attemptState
	value T
	err   error
}

// attemptGroup runs the attempts of one request, at most one at a time for each operator.
type attemptGroup[T any] struct {
	ctx      context.Context
	cancel   context.CancelFunc
	attempt  attemptFunc[T]
	states   []attemptState
	results  chan attemptResult[T]
	running  sync.WaitGroup
	awaiting *wire.Problem // For RequestError.Awaiting.
}

func newAttemptGroup[T any](ctx context.Context, endpoints []*Endpoint, attempt attemptFunc[T]) *attemptGroup[T] {
	g := &attemptGroup[T]{attempt: attempt, states: make([]attemptState, len(endpoints)), results: make(chan attemptResult[T], len(endpoints))}
	g.ctx, g.cancel = context.WithCancel(ctx)
	for i, endpoint := range endpoints {
		g.states[i].endpoint = endpoint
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
func startAllAttempts[T any](ctx context.Context, c *Client, attempt attemptFunc[T]) *attemptGroup[T] {
	g := newAttemptGroup(ctx, c.rankedEndpoints, attempt)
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
		state.endpoint.health.recordLatency(time.Since(state.startedAt))
	}
	// The jitter keeps clients that were refused together from returning together.
	state.isRunning, state.err, state.retryAt = false, result.err, time.Now().Add(retryDelay+rand.N(retryDelay/4))
	isAwaiting := GetAwaitingProblem(result.err) != nil // This describes the round, not the operator.
	if isAwaiting {
		g.awaiting = GetAwaitingProblem(result.err)
		state.endpoint.client.reportRetry(result.err)
	}
	state.endpoint.health.setHealthy(isAwaiting || (!isOperatorFault(result.err) && !GetProblemCode(result.err).IsRetryable()))
}

// markSlowOperators calls markOperator for the operators whose attempts have run since before limit.
func (g *attemptGroup[T]) markSlowOperators(limit time.Time, markOperator func(*health)) {
	for _, state := range g.states {
		if state.isRunning && state.startedAt.Before(limit) {
			markOperator(state.endpoint.health)
		}
	}
}

// stopAttempts cancels the attempts and waits for them, so none outlives the request.
func (g *attemptGroup[T]) stopAttempts() {
	g.cancel()
	g.running.Wait()
}

func (g *attemptGroup[T]) newError(interruption error) *RequestError {
	requestError := &RequestError{Interruption: interruption, Awaiting: g.awaiting}
	var localErr error
	for _, state := range g.states {
		if state.isFatal() {
			return &RequestError{Interruption: state.err}
		} else if IsLocalFailure(state.err) {
			localErr = state.err
		} else if state.err != nil {
			requestError.Failures = append(requestError.Failures, Failure{state.endpoint.index, state.err})
		}
	}
	if interruption == nil && len(requestError.Failures) == 0 {
		requestError.Interruption = localErr
	}
	slices.SortFunc(requestError.Failures, func(a, b Failure) int { return a.Operator - b.Operator })
	return requestError
}

// scheduleAttempt returns the next operator to ask and when, or nil if there is none.
func (g *attemptGroup[T]) scheduleAttempt(plan failoverPlan) (next *attemptState, startAt time.Time) {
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
	limits := []time.Time{next.retryAt}
	if newest.isRunning && plan.longPollUntil.IsZero() {
		const maxDoublingCount = 3
		limits = append(limits, newest.startedAt.Add(plan.hedgeDelay<<min(runningCount-1, maxDoublingCount)))
	} else if newest.isRunning {
		limits = append(limits, newest.startedAt.Add(plan.hedgeDelay), plan.longPollUntil)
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
func (g *attemptGroup[T]) isExhausted(plan failoverPlan, quorum int) bool {
	refusalCount, countsByCode, canSucceed := 0, map[wire.Code]int{}, false
	for _, state := range g.states {
		if state.isFatal() {
			return true
		}
		code := GetProblemCode(state.err)
		canSucceed = canSucceed || state.err == nil || code.IsRetryable()
		if state.isFinal() && !isOperatorFault(state.err) && code != wire.CodeInternal {
			countsByCode[code]++
			refusalCount = max(refusalCount, countsByCode[code])
		}
	}
	return (refusalCount >= quorum && !plan.isExhaustive) || !canSucceed
}

// askAny returns the first valid answer. It asks the next operator at once when
// an attempt fails, and in parallel when an attempt is slow. Its error is a *RequestError.
func askAny[T any](ctx context.Context, c *Client, plan failoverPlan, attempt attemptFunc[T]) (value T, err error) {
	g := newAttemptGroup(ctx, orderByHealth(plan.endpoints), attempt)
	defer g.stopAttempts()
	if plan.getEntryDelay != nil {
		plan.hedgeDelay = cmp.Or(plan.getEntryDelay(g.states[0].endpoint), plan.hedgeDelay)
	}
	retryDeadline := time.Now().Add(cmp.Or(plan.retryTimeout, c.options.RetryTimeout))
	timer := time.NewTimer(0)
	defer timer.Stop()
	// An answer that trickles can outlast any deadline, so it is not awaited for long once a quorum has failed.
	trickleDeadline := retryDeadline.Add(stallTimeout)
	trickleTimer := time.NewTimer(time.Until(trickleDeadline))
	defer trickleTimer.Stop()
	hasHedgeSlot, minDelay := false, time.Duration(0)
	// An attempt at a silent operator is no load, so leaving it is failover and needs no slot.
	isInProgress := func(state attemptState) bool {
		return state.isRunning && !state.endpoint.health.isSilent(plan.hedgeDelay)
	}
	// Retries go on beside such an attempt, or an operator that trickles would outlast them.
	isStartedBeforeDeadline := func(state attemptState) bool { return state.isRunning && state.startedAt.Before(retryDeadline) }
	for {
		if plan.longPollUntil.IsZero() && !plan.isExhaustive && !time.Now().Before(trickleDeadline) && g.countFailures() >= c.network.Quorum() {
			return value, g.newError(context.DeadlineExceeded)
		}
		timer.Stop()
		next, startAt := g.scheduleAttempt(plan)
		if next != nil && (next.err == nil || next.retryAt.Before(retryDeadline) || !plan.longPollUntil.IsZero() || slices.ContainsFunc(g.states, isStartedBeforeDeadline)) {
			timer.Reset(max(time.Until(startAt), minDelay))
		} else if !slices.ContainsFunc(g.states, func(state attemptState) bool { return state.isRunning }) {
			return value, g.newError(context.DeadlineExceeded)
		}
		minDelay = 0
		select {
		case <-ctx.Done():
			return value, g.newError(ctx.Err())
		case <-trickleTimer.C:
		case <-timer.C:
			if plan.isLinkSaturated != nil && plan.isLinkSaturated() && slices.ContainsFunc(g.states, func(state attemptState) bool { return state.isRunning }) {
				minDelay = hedgeRecheckInterval
				continue
			}
			if !hasHedgeSlot && plan.longPollUntil.IsZero() && slices.ContainsFunc(g.states, isInProgress) {
				switch hasHedgeSlot = c.hedgeSlots.TryAcquire(1); {
				case hasHedgeSlot:
					defer c.hedgeSlots.Release(1)
				case plan.credit.trySpend():
					// Many requests are overdue, so new ones avoid the operator until it answers.
					g.markSlowOperators(time.Now(), (*health).recordFailure)
				default:
					if plan.credit != nil { // Few hedges test the operator now, so its late answers must not bring the load back.
						g.markSlowOperators(time.Now(), func(h *health) { h.suspendFor(plan.hedgeDelay) })
					}
					minDelay = hedgeRecheckInterval
					continue
				}
			}
			g.startAttempt(next)
		case result := <-g.results:
			g.recordResult(result)
			if result.err == nil {
				if plan.longPollUntil.IsZero() {
					g.markSlowOperators(result.state.startedAt, (*health).recordOvertaken)
				}
				return result.value, nil
			}
			if g.isExhausted(plan, c.network.Quorum()) {
				return value, g.newError(nil)
			}
		}
	}
}

// answer is a valid response and its source.
type answer[T any] struct {
	endpoint *Endpoint
	value    T
}

// askAll asks every operator once and returns the valid answers in order of
// arrival. It waits a grace period for slow operators, and after a quorum of
// answers not at all for those that failed before. Without any valid answer it
// returns a *RequestError.
func askAll[T any](ctx context.Context, c *Client, attempt attemptFunc[T]) ([]answer[T], error) {
	return askSome(ctx, c, len(c.endpoints), attempt)
}

// askSome is askAll, but returns as soon as it has enoughCount valid answers.
func askSome[T any](ctx context.Context, c *Client, enoughCount int, attempt attemptFunc[T]) ([]answer[T], error) {
	return collectAnswers(ctx, c, enoughCount, false, attempt)
}

// collectAnswers is askSome. With awaitsFailed, the grace period also applies to operators that failed before.
func collectAnswers[T any](ctx context.Context, c *Client, enoughCount int, awaitsFailed bool, attempt attemptFunc[T]) ([]answer[T], error) {
	g := startAllAttempts(ctx, c, attempt)
	defer g.stopAttempts()
	var answers []answer[T]
	gracePeriodEnd := time.After(firstAnswerTimeout)
	isAwaited := func(state attemptState) bool {
		return state.isRunning && (awaitsFailed || len(answers) < c.network.Quorum() || state.endpoint.health.isHealthy())
	}
	for len(answers) < enoughCount && slices.ContainsFunc(g.states, isAwaited) {
		select {
		case <-ctx.Done():
			return nil, g.newError(ctx.Err())
		case now := <-gracePeriodEnd:
			g.markSlowOperators(now, (*health).recordFailure)
			if len(answers) == 0 {
				return nil, g.newError(newUnreachableError(errStalled))
			}
			return answers, nil
		case result := <-g.results:
			if g.recordResult(result); result.err != nil {
				continue
			}
			switch answers = append(answers, answer[T]{result.state.endpoint, result.value}); len(answers) {
			case c.network.Quorum():
				gracePeriodEnd = time.After(quorumGracePeriod)
			case 1:
				gracePeriodEnd = time.After(firstAnswerGracePeriod)
			}
		}
	}
	if len(answers) == 0 {
		return nil, g.newError(nil)
	}
	return answers, nil
}

// planDownload returns the plan for a response of about size bytes from one of endpoints.
func (c *Client) planDownload(endpoints []*Endpoint, size int64) failoverPlan {
	const hedgeDelayPerByte = time.Second / (2 << 20)
	return failoverPlan{endpoints: endpoints, hedgeDelay: c.options.HedgeDelay + time.Duration(size)*hedgeDelayPerByte, isExhaustive: true}
}

// planQuery returns the plan for a small response from any operator.
func (c *Client) planQuery() failoverPlan {
	return failoverPlan{endpoints: c.rankedEndpoints, hedgeDelay: c.options.HedgeDelay}
}

// sleepContext waits for delay, or returns the error of ctx.
func sleepContext(ctx context.Context, delay time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(delay):
		return nil
	}
}

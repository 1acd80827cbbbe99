package failover

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/platform/retry"
)

// AskAny returns the first valid answer. It asks the next operator at once when
// an attempt fails, and in parallel when an attempt is slow. Its error is a *RequestError.
func AskAny[T any](ctx context.Context, roster *Roster, plan Plan, attempt AttemptFunc[T]) (value T, err error) {
	g := newAttemptGroup(ctx, roster, roster.orderByHealth(plan.Endpoints), attempt)
	defer g.stopAttempts()
	if plan.GetEntryDelay != nil {
		plan.HedgeDelay = cmp.Or(plan.GetEntryDelay(g.states[0].endpoint), plan.HedgeDelay)
	}
	retryDeadline := time.Now().Add(cmp.Or(plan.RetryTimeout, roster.RetryTimeout))
	// An answer that trickles can outlast any deadline, so it is not awaited for long once a quorum has failed.
	trickleDeadline := retryDeadline.Add(fetch.StallTimeout)
	hasHedgeSlot, minDelay := false, time.Duration(0)
	// An attempt at a silent operator is no load, so leaving it is failover and needs no slot.
	isInProgress := func(state attemptState) bool {
		return state.isRunning && !state.health.isSilent(plan.HedgeDelay)
	}
	// Retries go on beside such an attempt, or an operator that trickles would outlast them.
	isStartedBeforeDeadline := func(state attemptState) bool {
		return state.isRunning && state.startedAt.Before(retryDeadline)
	}
	// Thousands of overdue requests would otherwise saturate a client with their rechecks.
	var recheckInterval time.Duration
	if ctx.Err() == nil {
		g.startAttempt(&g.states[0])
	}
	for {
		if plan.LongPollUntil.IsZero() && !plan.isExhaustive && !time.Now().Before(trickleDeadline) &&
			g.countFailures() >= roster.Quorum {
			return value, g.newError(context.DeadlineExceeded)
		}
		// Each pass has a new timer, because resetting a pending one makes the runtime scan all timers of a processor.
		var isDue, hasTrickled <-chan time.Time
		if g.countFailures() >= roster.Quorum && time.Now().Before(trickleDeadline) {
			hasTrickled = time.After(time.Until(trickleDeadline))
		}
		next, startAt := g.scheduleAttempt(plan)
		if next != nil && (next.err == nil || next.retryAt.Before(retryDeadline) || !plan.LongPollUntil.IsZero() ||
			slices.ContainsFunc(g.states, isStartedBeforeDeadline)) {
			isDue = time.After(max(time.Until(startAt), minDelay))
		} else if !slices.ContainsFunc(g.states, func(state attemptState) bool { return state.isRunning }) {
			return value, g.newError(context.DeadlineExceeded)
		}
		minDelay = 0
		select {
		case <-ctx.Done():
			return value, g.newError(ctx.Err())
		case <-hasTrickled:
		case <-isDue:
			if plan.IsLinkSaturated != nil && plan.IsLinkSaturated() &&
				slices.ContainsFunc(g.states, func(state attemptState) bool {
					return state.isRunning
				}) {
				minDelay = hedgeRecheckInterval
				continue
			}
			if !hasHedgeSlot && plan.LongPollUntil.IsZero() && slices.ContainsFunc(g.states, isInProgress) {
				switch hasHedgeSlot = roster.hedgeSlots.TryAcquire(1); {
				case hasHedgeSlot:
					defer roster.hedgeSlots.Release(1)
				case plan.Credit.trySpend():
					// Many requests are overdue, so new ones avoid the operator until it answers.
					g.markSlowOperators(time.Now(), (*Health).recordFailure)
				default:
					// Few hedges test the operator now, so its late answers must not bring the load back.
					if plan.Credit != nil {
						g.markSlowOperators(time.Now(), func(h *Health) { h.suspendFor(plan.HedgeDelay) })
					}
					recheckInterval = retry.GetNextDelay(recheckInterval, hedgeRecheckInterval, max(plan.HedgeDelay, hedgeRecheckInterval))
					minDelay = recheckInterval
					continue
				}
			}
			g.startAttempt(next)
		case result := <-g.results:
			g.recordResult(result)
			if result.err == nil {
				if plan.LongPollUntil.IsZero() {
					g.markSlowOperators(result.state.startedAt, (*Health).recordOvertaken)
				}
				return result.value, nil
			}
			if g.isExhausted(plan, roster.Quorum) {
				return value, g.newError(nil)
			}
		}
	}
}

// Answer is a valid response and its source.
type Answer[T any] struct {
	Endpoint *apiclient.Endpoint
	Value    T
}

// AskAll asks every operator once and returns the valid answers in order of
// arrival. It waits a grace period for slow operators, and after a quorum of
// answers not at all for those that failed before. Without any valid answer it
// returns a *RequestError, but first asks again for up to restartTimeout while an operator is recovering.
func AskAll[T any](ctx context.Context, roster *Roster, attempt AttemptFunc[T]) ([]Answer[T], error) {
	isRecovering := func(failure Failure) bool { return fetch.GetProblemCode(failure.Err) == wire.CodeRecovering }
	for deadline := time.Now().Add(min(restartTimeout, roster.RetryTimeout)); ; {
		answers, err := AskSome(ctx, roster, len(roster.Endpoints), attempt)
		failed, hasFailed := errors.AsType[*RequestError](err)
		if !hasFailed || !slices.ContainsFunc(failed.Failures, isRecovering) || time.Until(deadline) < time.Second {
			return answers, err
		}
		if retry.Sleep(ctx, time.Second+rand.N(time.Second/4)) != nil {
			failed.Interruption = ctx.Err()
			return nil, failed
		}
	}
}

// AskSome is one pass of AskAll, but returns as soon as it has enoughCount valid answers.
func AskSome[T any](ctx context.Context, roster *Roster, enoughCount int, attempt AttemptFunc[T]) ([]Answer[T], error) {
	return CollectAnswers(ctx, roster, enoughCount, false, attempt)
}

// CollectAnswers is AskSome. With awaitsFailed, the grace period also applies to operators that failed before.
func CollectAnswers[T any](
	ctx context.Context, roster *Roster, enoughCount int, awaitsFailed bool, attempt AttemptFunc[T],
) ([]Answer[T], error) {
	g := startAllAttempts(ctx, roster, attempt)
	defer g.stopAttempts()
	var answers []Answer[T]
	gracePeriodEnd := time.After(firstAnswerTimeout)
	isAwaited := func(state attemptState) bool {
		return state.isRunning && (awaitsFailed || len(answers) < roster.Quorum || state.health.IsHealthy())
	}
	for len(answers) < enoughCount && slices.ContainsFunc(g.states, isAwaited) {
		select {
		case <-ctx.Done():
			return nil, g.newError(ctx.Err())
		case now := <-gracePeriodEnd:
			g.markSlowOperators(now, (*Health).recordFailure)
			if len(answers) == 0 {
				return nil, g.newError(fetch.NewUnreachableError(fetch.ErrStalled))
			}
			return answers, nil
		case result := <-g.results:
			g.recordResult(result)
			if result.err != nil {
				continue
			}
			switch answers = append(answers, Answer[T]{result.state.endpoint, result.value}); len(answers) {
			case roster.Quorum:
				gracePeriodEnd = time.After(QuorumGracePeriod)
			case 1:
				gracePeriodEnd = time.After(FirstAnswerGracePeriod)
			}
		}
	}
	if len(answers) == 0 {
		return nil, g.newError(nil)
	}
	return answers, nil
}

// AskUntil asks every operator once, and passes each valid answer to isEnough. It returns nil as soon as that
// is true. Otherwise it returns a *RequestError once all have answered or failed, or ctx is done.
func AskUntil[T any](ctx context.Context, roster *Roster, attempt AttemptFunc[T], isEnough func(T) bool) error {
	g := startAllAttempts(ctx, roster, attempt)
	defer g.stopAttempts()
	for range g.states {
		select {
		case <-ctx.Done():
			return g.newError(ctx.Err())
		case result := <-g.results:
			g.recordResult(result)
			if result.err == nil && isEnough(result.value) {
				return nil
			}
		}
	}
	return g.newError(nil)
}

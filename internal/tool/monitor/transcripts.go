package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/internal/tool/audit"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

const (
	// One step tries at most this many new or failed rounds of a network, and then saves the state.
	maxNewRoundCount, maxRetryCount = audit.MaxPendingJobCount, 8
	maxRetryDelay                   = 10 * time.Minute
	// The timeout of an attempt doubles with each that has timed out, for a monitor on a slow link.
	baseAttemptTimeout, attemptTimeoutPerInput = time.Minute, 3 * time.Millisecond
	maxTimeoutDoublingCount                    = 4
)

// roundQueue selects the rounds of one loop, so that slow rounds of one kind delay none of another.
type roundQueue int

const (
	// failedQueue has the unverified rounds whose first attempt is over.
	failedQueue roundQueue = iota
	// prunedQueue takes those of them that a quorum has pruned. One operator can prolong each of its attempts.
	prunedQueue
	// newQueue has the rounds from NextRound on. It uses neither the mirror nor a minority of the operators.
	newQueue
)

// errDeferred ends an attempt whose round belongs in the next queue.
var errDeferred = errors.New("the attempt is deferred")

// roundFailure describes the failed attempts of this process to verify one round.
type roundFailure struct {
	// IsVerified means that an earlier run has verified the round, and only its other transcripts are unchecked.
	IsVerified bool `json:"is_verified,omitempty"`

	queue        roundQueue
	err          error // Nil before the first attempt in queue.
	retryAt      time.Time
	retryDelay   time.Duration
	timeoutCount int
	// reportedEvents keeps a retry from reporting the same invalid transcript again.
	reportedEvents []Event
}

// attempt is one try to verify a round.
type attempt struct {
	round uint64
	queue roundQueue
	// isDeferred says that the operators of a network that has ended are gone.
	isDeferred bool
	failure    roundFailure // Of the earlier attempts.
	audit.Outcome
	// rejections are the verdicts against single transcripts. Another one can still be valid.
	rejections []error
}

// verifyNextRounds is one step of the loop of queue.
func (m *Monitor) verifyNextRounds(
	ctx context.Context, n *followedNetwork, queue roundQueue,
) (hasMore bool, err error) {
	attempts, hasMore, err := m.planAttempts(n, queue)
	// The pipeline fails only with the error of ctx, so that no round holds up a later one.
	audit.RunPipeline(ctx, func(_ context.Context, pipeline *audit.Pipeline) error {
		for _, a := range attempts {
			pipeline.AddJob(m.newJob(n, a, func() { err = cmp.Or(err, m.recordAttempt(n, a)) }))
		}
		return nil
	})
	if len(attempts) == 0 {
		return hasMore, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return hasMore, errors.Join(err, m.directory.writeState(m.state))
}

// planAttempts returns the rounds of queue that are due. Its error is
// protocol.ErrUnknownMarker if only a later release can verify the next round.
func (m *Monitor) planAttempts(n *followedNetwork, queue roundQueue) (attempts []*attempt, hasMore bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	addAttempt := func(round uint64) {
		attempts = append(attempts, &attempt{round: round, queue: queue, failure: n.FailedRounds[round],
			isDeferred: queue == newQueue && n.hasAllHeaders() && n.hasBeenPolled &&
				n.reachableCount < n.client.GetRoster().Quorum()})
	}
	if queue == newQueue && n.shouldPauseCatchUp(m.options) {
		return nil, false, nil
	} else if queue == newQueue {
		for round := n.NextRound; round < min(n.NextHeader, n.NextRound+maxNewRoundCount) && err == nil; round++ {
			if err = n.client.Configuration().CheckMarkers(round); err == nil {
				addAttempt(round)
			}
		}
		return attempts, len(attempts) > 0, err
	}
	dueRounds := slices.DeleteFunc(slices.Collect(maps.Keys(n.FailedRounds)), func(round uint64) bool {
		failure := n.FailedRounds[round]
		return failure.queue != queue || (failure.IsVerified && n.reachableCount == 0) ||
			(failure.err != nil && (m.options.StopAtLatest || time.Now().Before(failure.retryAt)))
	})
	slices.SortFunc(dueRounds, func(a, b uint64) int {
		return cmp.Or(n.FailedRounds[a].retryAt.Compare(n.FailedRounds[b].retryAt), cmp.Compare(a, b))
	})
	for i, round := range dueRounds[:min(len(dueRounds), maxNewRoundCount)] {
		// A standing monitor pauses between retries, so that many pruned rounds do not load the operators.
		if isFirstAttempt := n.FailedRounds[round].err == nil; isFirstAttempt || i < maxRetryCount {
			addAttempt(round)
			hasMore = hasMore || isFirstAttempt
		}
	}
	return attempts, hasMore, nil
}

// newJob returns the job that runs a, and then calls recordOutcome unless it has found a fork.
func (m *Monitor) newJob(n *followedNetwork, a *attempt, recordOutcome func()) audit.Job {
	var header protocol.SignedHeader
	return audit.Job{
		FetchInputCount: func(context.Context) (_ int, err error) {
			header, err = m.directory.readHeader(n.client.Network(), a.round)
			return header.InputCount, err
		},
		Verify: func(ctx context.Context) (*verify.Report, error) { return m.verifyRound(ctx, n.client, header, a) },
		HandleOutcome: func(outcome audit.Outcome) error {
			a.Outcome = outcome
			if isFork(a.Err) {
				m.stopAtFork(a.Err)
			} else {
				recordOutcome()
			}
			return nil
		},
	}
}

// verifyRound asks the mirror, unless a is in newQueue, and then the operators. It adds to a.rejections.
func (m *Monitor) verifyRound(
	ctx context.Context, source *client.Client, header protocol.SignedHeader, a *attempt,
) (*verify.Report, error) {
	if a.isDeferred {
		return nil, errDeferred
	}
	timeout := getAttemptTimeout(header) << min(a.failure.timeoutCount, maxTimeoutDoublingCount)
	var mirrorErr error
	if m.options.Client.Mirror != "" && a.queue != newQueue {
		report, err := m.verifyAtMirror(ctx, source, header, timeout)
		if mirrorErr = err; err == nil || isFork(err) {
			return report, err
		}
	}
	report, err := verifyAtOperators(ctx, source, header, timeout, a)
	switch {
	case err == nil || isFork(err):
		return report, err
	case m.options.Client.Mirror != "" && a.queue == newQueue:
		return nil, errDeferred
	case client.IsLocalFailure(mirrorErr):
		return nil, classifyError(mirrorErr)
	case mirrorErr != nil:
		return nil, fmt.Errorf("%w; the mirror: %v", err, mirrorErr)
	}
	return nil, err
}

func getAttemptTimeout(header protocol.SignedHeader) time.Duration {
	return baseAttemptTimeout + time.Duration(header.InputCount)*attemptTimeoutPerInput
}

func verifyAtOperators(
	ctx context.Context, source *client.Client, header protocol.SignedHeader, timeout time.Duration, a *attempt,
) (*verify.Report, error) {
	ctx, deferAttempt := context.WithCancelCause(ctx)
	defer deferAttempt(nil)
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	options := client.ExportOptions{OnRejection: func(err error) { a.rejections = append(a.rejections, err) }}
	if a.queue != prunedQueue {
		options.OnPruned = func() { deferAttempt(errDeferred) }
	}
	transcript, err := source.Transcripts().VerifyRound(ctx, header.Header, options)
	if err == nil {
		transcript.Close()
		return transcript.Report, nil
	} else if context.Cause(ctx) == errDeferred && !isFork(err) {
		return nil, errDeferred
	} else if errors.Is(err, client.ErrDamagedFile) {
		a.rejections = append(a.rejections, &verify.Failure{Class: verify.ClassFileContent,
			Location: verify.Location{Round: header.Round}, Err: err})
	}
	return nil, classifyError(err)
}

func (m *Monitor) verifyAtMirror(
	ctx context.Context, source *client.Client, header protocol.SignedHeader, timeout time.Duration,
) (*verify.Report, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	mirror, err := source.ResolveMirror(ctx, m.options.Client.Mirror)
	if errors.Is(err, client.ErrUnreachable) {
		return nil, err
	}
	location := wire.FormatRoundLocation(mirror, header.Round)
	transcript, err := audit.VerifyLocation(ctx, source, location, header.Round, client.ExportOptions{})
	if err != nil {
		return nil, err
	}
	transcript.Close()
	return transcript.Report, client.CheckHeadersEqual(header, transcript.Header)
}

// classifyError marks err, the result of a request to the operators, if this machine caused it.
func classifyError(err error) error {
	if _, isFileError := errors.AsType[*fs.PathError](err); isFileError || client.IsLocalFailure(err) {
		return markLocalFailure(err)
	}
	return err
}

// recordAttempt reports the outcome of a. A round that fails is kept for a retry
// whatever the cause, because one operator can claim that it is pruned.
func (m *Monitor) recordAttempt(n *followedNetwork, a *attempt) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if err := m.reportRejections(n, a); err != nil {
		return err
	}
	if len(a.failure.reportedEvents) > 0 {
		a.failure.IsVerified = false // Only a later EventVerified says that the round is correct.
	}
	if failure := a.failure; failure.IsVerified && a.Err != nil && !errors.Is(a.Err, ErrLocalFailure) {
		delete(n.FailedRounds, a.round) // Other transcripts get one try, and may be pruned by now.
		return nil
	} else if errors.Is(a.Err, errDeferred) {
		if failure.err, failure.retryAt = nil, (time.Time{}); a.queue == failedQueue {
			failure.queue = prunedQueue
		}
		n.FailedRounds[a.round], n.NextRound = failure, max(n.NextRound, a.round+1)
		return nil
	} else if a.Err != nil {
		failure.err = fmt.Errorf("round %d is not verified: %w", a.round, a.Err)
		failure.retryDelay = retry.GetNextDelay(failure.retryDelay, m.options.PollInterval, maxRetryDelay)
		if failure.retryAt = time.Now().Add(failure.retryDelay); errors.Is(a.Err, context.DeadlineExceeded) {
			failure.timeoutCount++
		}
		n.FailedRounds[a.round], n.NextRound = failure, max(n.NextRound, a.round+1)
		return failure.err
	}
	header := a.Report.Header
	if err := m.recordAmendments(n, a.Report.Configuration, header); err != nil {
		return err
	}
	if index := slices.Index(n.reportedRounds, a.round); index >= 0 && len(a.failure.reportedEvents) == 0 {
		n.reportedRounds = slices.Delete(n.reportedRounds, index, index+1)
	} else if err := m.reportVerified(n, a); err != nil {
		return err
	}
	n.queueOtherTranscripts(a)
	delete(n.FailedRounds, a.round)
	if n.NextRound = max(n.NextRound, a.round+1); header.InputCount < audit.InputsPerSlot {
		return nil // Verifying it again after a crash costs little more than a sync.
	}
	return m.directory.writeState(m.state)
}

func (m *Monitor) reportVerified(n *followedNetwork, a *attempt) error {
	return m.reportEvent(Event{Kind: EventVerified, NetworkID: n.ID, Round: a.round, Report: a.Report,
		HeaderHash: a.Report.Header.HeaderHash, InputCount: &a.Report.Header.InputCount, VerifySeconds: a.Duration.Seconds()})
}

func (m *Monitor) reportRejections(n *followedNetwork, a *attempt) error {
	for _, rejection := range a.rejections {
		failure, isFailure := errors.AsType[*verify.Failure](rejection)
		if !isFailure || slices.ContainsFunc(a.failure.reportedEvents,
			func(event Event) bool { return event.Class == failure.Class && event.Operator == failure.Operator }) {
			continue
		}
		event := Event{Kind: EventInvalid, NetworkID: n.ID, Round: a.round, Class: failure.Class, Stage: failure.Stage,
			Operator: failure.Operator, Message: failure.Error()}
		if err := m.reportEvent(event); err != nil {
			return err
		}
		a.failure.reportedEvents = append(a.failure.reportedEvents, event)
	}
	return nil
}

package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

const (
	// One step tries at most this many new and failed rounds of a network, and then saves the state.
	maxNewRoundCount, maxRetryCount = 64, 8
	// Small rounds are limited by round trips, so several are verified at once. A round takes
	// one more slot for each inputsPerSlot, which keeps a single large transcript in TMPDIR.
	slotCount, inputsPerSlot = 8, 1000
	maxRetryDelay            = 10 * time.Minute
	// The timeout of an attempt doubles with each that has timed out, for a monitor on a slow link.
	baseAttemptTimeout, attemptTimeoutPerInput = time.Minute, 3 * time.Millisecond
	maxTimeoutDoublingCount                    = 4
)

// roundFailure describes the failed attempts of this process to verify one round.
type roundFailure struct {
	err          error
	retryAt      time.Time
	retryDelay   time.Duration
	timeoutCount int
	// reportedEvents keeps a retry from reporting the same invalid transcript again.
	reportedEvents []Event
}

// attempt is one try to verify a round. Its other fields are final once done is closed.
type attempt struct {
	round    uint64
	failure  roundFailure // Of the earlier attempts.
	done     chan struct{}
	report   *verify.Report
	err      error
	duration time.Duration
	// rejections are the verdicts against single transcripts. Another one can still be valid.
	rejections []error
}

// verifyNextRounds is the step of the second loop.
func (m *Monitor) verifyNextRounds(ctx context.Context) (hasMore bool, err error) {
	for _, n := range m.listNetworks() {
		attempts, hasMoreRounds, markerErr := m.planAttempts(n)
		var workers sync.WaitGroup
		workers.Go(func() { m.startAttempts(ctx, n, attempts, &workers) })
		for _, a := range attempts {
			<-a.done
			if m.stopAtFork(a.err); ctx.Err() == nil {
				err = cmp.Or(err, m.recordAttempt(n, a))
			}
		}
		workers.Wait()
		hasMore, err = hasMore || hasMoreRounds, cmp.Or(markerErr, err)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return hasMore, errors.Join(err, m.directory.writeState(m.state))
}

// planAttempts returns the new rounds, and then the failed rounds that are due. Its error
// is protocol.ErrUnknownMarker if only a later release can verify the next round.
func (m *Monitor) planAttempts(n *followedNetwork) (attempts []*attempt, hasMore bool, err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var newRounds []uint64
	for round := n.NextRound; round < min(n.NextHeader, n.NextRound+maxNewRoundCount) && err == nil; round++ {
		if err = n.client.Configuration().CheckMarkers(round); err == nil {
			newRounds = append(newRounds, round)
		}
	}
	dueRounds := slices.DeleteFunc(slices.Collect(maps.Keys(n.FailedRounds)), func(round uint64) bool {
		failure := n.FailedRounds[round]
		return failure.err != nil && (m.options.StopAtLatest || time.Now().Before(failure.retryAt))
	})
	slices.SortFunc(dueRounds, func(a, b uint64) int {
		return cmp.Or(n.FailedRounds[a].retryAt.Compare(n.FailedRounds[b].retryAt), cmp.Compare(a, b))
	})
	for _, round := range slices.Concat(newRounds, dueRounds[:min(len(dueRounds), maxRetryCount)]) {
		attempts = append(attempts, &attempt{round: round, failure: n.FailedRounds[round], done: make(chan struct{})})
	}
	// A standing monitor pauses between retries, so that many pruned rounds do not load the operators.
	return attempts, len(newRounds) > 0 || (m.options.StopAtLatest && len(dueRounds) > 0), err
}

// startAttempts starts each of attempts, in order, as slots become free.
func (m *Monitor) startAttempts(ctx context.Context, n *followedNetwork, attempts []*attempt, workers *sync.WaitGroup) {
	slots := semaphore.NewWeighted(slotCount)
	for _, a := range attempts {
		header, err := m.directory.readHeader(n.client.Network(), a.round)
		weight := int64(min(1+header.InputCount/inputsPerSlot, slotCount))
		if err == nil {
			err = slots.Acquire(ctx, weight)
		}
		if a.err = err; err != nil {
			close(a.done)
			continue
		}
		workers.Go(func() {
			defer close(a.done)
			defer slots.Release(weight)
			start := time.Now()
			a.report, a.err = m.verifyRound(ctx, n.client, header, a)
			a.duration = time.Since(start)
		})
	}
}

// verifyRound asks the operators, and then the mirror. It adds to a.rejections.
func (m *Monitor) verifyRound(ctx context.Context, source *client.Client, header protocol.SignedHeader, a *attempt) (*verify.Report, error) {
	timeout := (baseAttemptTimeout + time.Duration(header.InputCount)*attemptTimeoutPerInput) << min(a.failure.timeoutCount, maxTimeoutDoublingCount)
	operatorContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	transcript, err := source.VerifyRound(operatorContext, header.Header, client.ExportOptions{OnRejection: func(err error) { a.rejections = append(a.rejections, err) }})
	if err == nil {
		transcript.Close()
		return transcript.Report, nil
	} else if errors.Is(err, client.ErrDamagedFile) {
		a.rejections = append(a.rejections, &verify.Failure{Class: verify.ClassFileContent, Location: verify.Location{Round: header.Round}, Err: err})
	}
	if m.options.Client.Mirror == "" || isFork(err) {
		return nil, classifyError(err)
	}
	mirrorContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	mirror, _ := source.FindMirror(mirrorContext, m.options.Client.Mirror)
	transcript, mirrorErr := source.VerifyLocation(mirrorContext, wire.FormatRoundLocation(mirror, header.Round), client.ExportOptions{})
	if isFork(mirrorErr) || client.IsLocalFailure(mirrorErr) {
		return nil, classifyError(mirrorErr)
	} else if mirrorErr != nil {
		return nil, fmt.Errorf("%w; the mirror: %v", classifyError(err), mirrorErr)
	}
	if transcript.Close(); transcript.Header.Round != header.Round {
		return nil, fmt.Errorf("%w; the mirror serves round %d in its place", classifyError(err), transcript.Header.Round)
	}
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
	if failure := a.failure; a.err != nil {
		failure.err = fmt.Errorf("round %d is not verified: %w", a.round, a.err)
		failure.retryDelay = min(max(2*failure.retryDelay, m.options.PollInterval), maxRetryDelay)
		if failure.retryAt = time.Now().Add(failure.retryDelay); errors.Is(a.err, context.DeadlineExceeded) {
			failure.timeoutCount++
		}
		n.FailedRounds[a.round], n.NextRound = failure, max(n.NextRound, a.round+1)
		return failure.err
	}
	header := a.report.Header
	if err := m.recordAmendments(n, a.report.Configuration, header); err != nil {
		return err
	}
	err := m.reportEvent(Event{Kind: EventVerified, NetworkID: n.ID, Round: a.round, Report: a.report,
		HeaderHash: header.HeaderHash, InputCount: &header.InputCount, VerifySeconds: a.duration.Seconds()})
	if err != nil {
		return err
	}
	delete(n.FailedRounds, a.round)
	if n.NextRound = max(n.NextRound, a.round+1); header.InputCount < inputsPerSlot {
		return nil // Verifying it again after a crash costs little more than a sync.
	}
	return m.directory.writeState(m.state)
}

func (m *Monitor) reportRejections(n *followedNetwork, a *attempt) error {
	for _, rejection := range a.rejections {
		failure, isFailure := errors.AsType[*verify.Failure](rejection)
		if !isFailure || slices.ContainsFunc(a.failure.reportedEvents, func(event Event) bool { return event.Class == failure.Class && event.Operator == failure.Operator }) {
			continue
		}
		event := Event{Kind: EventInvalid, NetworkID: n.ID, Round: a.round, Class: failure.Class, Stage: failure.Stage, Operator: failure.Operator, Message: failure.Error()}
		if err := m.reportEvent(event); err != nil {
			return err
		}
		a.failure.reportedEvents = append(a.failure.reportedEvents, event)
	}
	return nil
}

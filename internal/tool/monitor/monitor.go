// Package monitor is the standing auditor behind "petrel monitor".
//
// Several loops share one state. The first polls every operator for signed headers and saves
// them, which reveals overdue rounds, amendments and forks. The others verify a transcript
// for each saved header. So a transcript that is slow, invalid or unreadable delays no other finding.
//
// A header is saved before any verdict on its round, and an event is reported before the state
// records it. A crash can therefore repeat an event, but cannot lose one or hide a fork.
package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/protocol"
)

var (
	// ErrInvalidTranscript is the result of a run with Options.StopAtLatest that reported EventInvalid.
	ErrInvalidTranscript = errors.New("an operator served an invalid transcript")
	// ErrOverdue is the result of a run with Options.StopAtLatest whose only finding is an overdue round.
	ErrOverdue = errors.New("a round is overdue")
	// ErrLocalFailure marks a failure of this machine, such as a full disk.
	ErrLocalFailure = errors.New("local failure, which is no fault of the operators")
)

// Options configures a Monitor. Only FirstRound, StopAtLatest and Client can be zero.
type Options struct {
	StateDirectory string
	// FirstRound gives up verifying the earlier rounds and the earlier networks.
	FirstRound uint64
	// OverdueAfter is the time from a round's cutoff until it is overdue.
	OverdueAfter time.Duration
	PollInterval time.Duration
	// StopAtLatest ends Run once it has tried to verify every published round.
	StopAtLatest bool
	Client       client.Options
	// HandleEvent receives each event. Its error ends Run.
	HandleEvent func(Event) error
	// HandleRetry receives each error after which Run tries again. No two calls of
	// HandleEvent and HandleRetry are concurrent.
	HandleRetry func(error)
}

// Monitor audits a network and its successors.
type Monitor struct {
	options   Options
	stopLoops context.CancelCauseFunc
	// awaitedNetwork is the network of Open until the state has reached it. Only the first loop uses it.
	awaitedNetwork *protocol.Network

	// mutex guards the fields below and the mutable fields of each followedNetwork.
	mutex     sync.Mutex
	directory *stateDirectory
	state     savedState
	fork      *client.ForkError
	// pollErr is the result of the last poll, or of saving the fork.
	pollErr              error
	hasInvalidTranscript bool
}

// followedNetwork is one network in the chain of successors. Its exported fields are saved.
type followedNetwork struct {
	ID protocol.Hash `json:"network_id"`
	// The headers of the rounds FirstHeader to NextHeader-1 are saved, and form a chain.
	FirstHeader uint64 `json:"first_header"`
	NextHeader  uint64 `json:"next_header"`
	// FirstRound is the last Options.FirstRound that was applied to a saved state.
	FirstRound uint64 `json:"first_round,omitempty"`
	// Each round before NextRound is verified, skipped by Options.FirstRound, or in FailedRounds.
	NextRound    uint64                  `json:"next_round"`
	FailedRounds map[uint64]roundFailure `json:"failed_rounds"`
	// Amendments lets the client find operators that have moved, and verify the saved headers of later rosters.
	Amendments             wire.Amendments `json:"configuration"`
	ReportedAmendmentCount int             `json:"reported_amendment_count"`

	client *client.Client
	// latestRound is the highest round of any valid header, saved or not.
	latestRound        uint64
	overdueRound       uint64 // The last round that was reported as overdue.
	isOverdue          bool
	reachableCount     int
	hasBeenPolled      bool
	isSuccessorMissing bool
	// unsavedHeaders are the highest served headers that no file holds, as on a full disk. Only the first loop
	// uses them.
	unsavedHeaders []protocol.SignedHeader
	// recentAttempts have verified their rounds, whose other transcripts are still unchecked.
	recentAttempts []*attempt
	// latestAttempt, unless it is nil, waits to verify lastQueuedRound ahead of a catch-up.
	latestAttempt   *attempt
	lastQueuedRound uint64
	// reportedRounds have had their EventVerified ahead of the catch-up.
	reportedRounds []uint64
}

// Open locks and loads options.StateDirectory, or creates it. network is the network of the
// first run, a successor that the state has reached, or the next one. The caller calls Close.
func Open(network *protocol.Network, options Options) (*Monitor, error) {
	directory, err := lockStateDirectory(options.StateDirectory)
	if err != nil {
		return nil, err
	}
	m := &Monitor{options: options, directory: directory}
	if err := m.loadState(network); err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

// Close releases the state directory.
func (m *Monitor) Close() { m.directory.lock.Close() }

// Run audits until ctx is done or Options.HandleEvent fails. After a fork it checks nothing
// more, but does not return, so that the metrics stay available.
//
// With Options.StopAtLatest it returns the first that applies of a *client.ForkError,
// ErrInvalidTranscript, the reason why a round is unchecked, ErrOverdue, and nil.
func (m *Monitor) Run(ctx context.Context) error {
	loopContext, stopLoops := context.WithCancelCause(ctx)
	defer stopLoops(nil)
	m.stopLoops = stopLoops
	if m.fork != nil {
		stopLoops(m.fork)
	} else if !m.options.StopAtLatest {
		var loops sync.WaitGroup
		loops.Go(func() { m.repeatStep(loopContext, m.pollNetworks) })
		for _, verifyNetwork := range m.listVerificationSteps() {
			loops.Go(func() {
				m.repeatStep(loopContext, func(ctx context.Context) (hasMore bool, err error) {
					for _, n := range m.listNetworks() {
						hasMoreRounds, networkErr := verifyNetwork(ctx, n)
						hasMore, err = hasMore || hasMoreRounds, errors.Join(err, networkErr)
					}
					return hasMore, err
				})
			})
		}
		loops.Wait()
	} else if err := m.catchUp(loopContext); loopContext.Err() == nil {
		return err
	}
	if fork, isFork := errors.AsType[*client.ForkError](context.Cause(loopContext)); isFork {
		return m.handleFork(ctx, fork)
	}
	return cmp.Or(ctx.Err(), context.Cause(loopContext))
}

// stepFunc does a bounded amount of work, and reports whether more is ready.
type stepFunc func(context.Context) (hasMore bool, err error)

// networkStepFunc is a stepFunc for one network.
type networkStepFunc func(context.Context, *followedNetwork) (hasMore bool, err error)

// listVerificationSteps returns the step of each loop that verifies transcripts, in the order in which a round
// can reach them.
func (m *Monitor) listVerificationSteps() []networkStepFunc {
	steps := []networkStepFunc{m.verifyLatestRound}
	for _, queue := range []roundQueue{newQueue, failedQueue, prunedQueue} {
		steps = append(steps, func(ctx context.Context, n *followedNetwork) (bool,
			error) {
			return m.verifyNextRounds(ctx, n, queue)
		})
	}
	return append(steps, m.verifyOtherTranscripts)
}

func (m *Monitor) repeatStep(ctx context.Context, runStep stepFunc) {
	for ctx.Err() == nil {
		hasMore, err := runStep(ctx)
		if err != nil && ctx.Err() == nil {
			m.runLocked(func() { m.options.HandleRetry(err) })
		}
		if !hasMore {
			retry.Sleep(ctx, m.options.PollInterval)
		}
	}
}

func (m *Monitor) catchUp(ctx context.Context) error {
	var firstErr error
	finishSteps := func(runStep stepFunc) {
		for hasMore := true; hasMore && ctx.Err() == nil; {
			var err error
			hasMore, err = runStep(ctx)
			firstErr = cmp.Or(firstErr, err)
		}
	}
	finishSteps(func(ctx context.Context) (bool, error) {
		hasMore, err := m.pollNetworks(ctx)
		for _, n := range m.listNetworks() {
			m.verifyLatestRound(ctx, n) // The catch-up reaches that round, and gives the result.
		}
		return hasMore, err
	})
	for _, n := range m.listNetworks() {
		for _, verifyNetwork := range m.listVerificationSteps() {
			finishSteps(func(ctx context.Context) (bool, error) { return verifyNetwork(ctx, n) })
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.hasInvalidTranscript {
		return ErrInvalidTranscript
	} else if firstErr == nil && m.getStatus(time.Now()).isOverdue {
		return ErrOverdue
	}
	return firstErr
}

// stopAtFork ends all loops if err is a fork.
func (m *Monitor) stopAtFork(err error) {
	if fork, isFork := errors.AsType[*client.ForkError](err); isFork {
		m.stopLoops(fork)
	}
}

// handleFork saves and reports fork. A full disk does not delay the report.
func (m *Monitor) handleFork(ctx context.Context, fork *client.ForkError) error {
	event := Event{Kind: EventFork, NetworkID: fork.Second.NetworkID, Round: fork.Second.Round,
		Message: fork.Error(), Headers: []protocol.SignedHeader{fork.First, fork.Second}}
	isSaved := m.fork != nil
	saveFork := func(context.Context) (bool, error) {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		if !isSaved {
			m.fork, m.pollErr = fork, m.directory.writeFork(event)
			isSaved = m.pollErr == nil
		}
		return false, m.pollErr
	}
	_, saveErr := saveFork(ctx)
	var reportErr error
	if m.runLocked(func() { reportErr = m.reportEvent(event) }); reportErr != nil || m.options.StopAtLatest {
		return errors.Join(fork, saveErr, reportErr)
	}
	m.repeatStep(ctx, saveFork)
	return ctx.Err()
}

func (m *Monitor) runLocked(action func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	action()
}

func (m *Monitor) listNetworks() []*followedNetwork {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.Clone(m.state.Networks)
}

// markLocalFailure wraps err in ErrLocalFailure, unless it is nil.
func markLocalFailure(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", ErrLocalFailure, err)
}

// Package eventloop drives an operator's replica. Its rule is sync before send: no message or
// job of a step is released until the writes of that step, and of all earlier ones, are on disk.
package eventloop

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/platform/bootclock"
	"petrel.example/petrel/internal/platform/runclock"
	"petrel.example/petrel/internal/store"
)

const (
	tickInterval    = 10 * time.Millisecond
	maxQueuedInputs = 256
	// maxStatusAge is the time in which the failure detector notices a failed peer.
	maxStatusAge = 1500 * time.Millisecond
)

// ErrStopped means that the loop takes no more inputs.
var ErrStopped = errors.New("the operator has stopped signing")

// Store holds the replica's records. *store.Store implements it.
type Store interface {
	Apply(writes []machine.Write) error
	GetLoss() store.Loss
	MarkRecovered() error
}

// Config configures a Loop. All fields are required.
type Config struct {
	// Replica is restored from Store. After New, only the loop may call it.
	Replica       *replica.Replica
	Store         Store
	OperatorCount int
	GetTime       func() time.Time
	Clock         *runclock.Clock
}

// Handlers connect a running Loop to the rest of the operator. All are required, and none may block.
type Handlers struct {
	// The goroutine that owns the replica calls these.
	BeforeTick   func(*replica.Replica)
	AfterTick    func(*replica.Replica)
	StatusTaken  func(previous, current *replica.Status)
	RecordEvents func([]machine.Event)

	// SendMessage gets heartbeats at once, and all other messages after their sync.
	SendMessage func(machine.Envelope)

	// The goroutine that syncs calls these, after the sync.
	StartJob       func(machine.Job)
	RoundPublished func(round uint64)
	ObserveSync    func(time.Duration)
}

// Loop owns a replica. Its methods are safe for concurrent use.
type Loop struct {
	replica   *replica.Replica // Used only by runSteps.
	getTime   func() time.Time
	startTime time.Time // By bootclock.
	committer *committer

	inputs     chan func()
	results    *resultQueue
	peerLimits peerLimits
	ctx        context.Context // Done once the loop takes no more inputs.
	cancel     context.CancelFunc
	// syncWaiters belongs to runSteps, which moves it into the current step.
	syncWaiters []chan struct{}
	status      atomic.Pointer[replica.Status]
}

// New returns a loop that queues its inputs until Run.
func New(config Config) *Loop {
	l := &Loop{
		replica:    config.Replica,
		getTime:    config.GetTime,
		startTime:  bootclock.Now(),
		inputs:     make(chan func(), maxQueuedInputs),
		results:    newResultQueue(),
		peerLimits: newPeerLimits(config.OperatorCount),
	}
	l.committer = newCommitter(config.Store, config.Clock, l.peerLimits)
	l.ctx, l.cancel = context.WithCancel(context.Background())
	l.setReplicaTime()
	l.status.Store(new(l.replica.GetStatus()))
	return l
}

// Run drives the replica until ctx is done, the store fails, or the network adopts an unknown marker.
func (l *Loop) Run(ctx context.Context, handlers Handlers) error {
	defer l.Stop()
	loops, ctx := errgroup.WithContext(ctx)
	loops.Go(func() error { return l.runSteps(ctx, handlers) })
	loops.Go(func() error { return l.committer.run(ctx, handlers) })
	return loops.Wait()
}

// Stop releases all callers that wait for a loop that is not running.
func (l *Loop) Stop() { l.cancel() }

// IsStopped reports whether Run has returned or Stop was called.
func (l *Loop) IsStopped() bool { return l.ctx.Err() != nil }

// GetStatus returns the replica's status at the last tick, which can be ahead of the disk. It must not be modified.
func (l *Loop) GetStatus() *replica.Status { return l.status.Load() }

// IsStale reports whether status no longer tells which peers are up: the loop has
// stopped, or has not run yet after a pause.
func (l *Loop) IsStale(status *replica.Status) bool {
	return l.IsStopped() || bootclock.Since(l.startTime)-status.Monotonic > maxStatusAge
}

// IsCatchUpSynced reports whether the replica was caught up at the last tick whose jobs have started.
func (l *Loop) IsCatchUpSynced() bool { return l.committer.isCatchUpSynced.Load() }

// GetSyncTime returns how long the current sync has taken, or 0 if none is running.
func (l *Loop) GetSyncTime() time.Duration { return l.committer.syncTime.GetElapsed() }

// IsSyncHung reports whether the current sync has taken longer than a working disk needs.
func (l *Loop) IsSyncHung() bool { return l.GetSyncTime() > maxSyncTime }

// runSteps is the only goroutine that calls the replica. It waits for no
// I/O, so it computes the next steps while earlier ones are being synced.
func (l *Loop) runSteps(ctx context.Context, handlers Handlers) error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		var next step
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case handleInput := <-l.inputs:
			l.setReplicaTime()
			handleInput()
		case <-l.results.added:
			l.setReplicaTime()
			l.handleResults()
		case <-ticker.C:
			l.setReplicaTime()
			next.status = l.runTick(handlers)
		}
		if err := l.replica.CheckMarkers(); err != nil {
			return err
		}
		next.Effects, next.waiters, l.syncWaiters = l.replica.TakeEffects(), l.syncWaiters, nil
		next.isRunning = l.replica.IsRunning()
		next.Messages = l.peerLimits.admitMessages(next.Messages)
		handlers.RecordEvents(next.Events)
		if !l.IsSyncHung() {
			for _, heartbeat := range next.Heartbeats {
				handlers.SendMessage(heartbeat)
			}
		}
		if err := l.committer.queueStep(ctx, next); err != nil {
			return err
		}
	}
}

func (l *Loop) runTick(handlers Handlers) *replica.Status {
	// A timer must not fire ahead of a message that has already arrived.
	for range len(l.inputs) {
		(<-l.inputs)()
	}
	handlers.BeforeTick(l.replica)
	l.replica.Tick()
	handlers.AfterTick(l.replica)
	status := new(l.replica.GetStatus())
	handlers.StatusTaken(l.status.Swap(status), status)
	return status
}

func (l *Loop) handleResults() {
	for _, result := range l.results.takeResults() {
		l.replica.HandleResult(result)
	}
}

func (l *Loop) setReplicaTime() { l.replica.SetTime(l.getTime(), bootclock.Since(l.startTime)) }

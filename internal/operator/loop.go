package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/machine/release"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/peer/transport"
	"petrel.example/petrel/internal/platform/bootclock"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/store"
)

const (
	tickInterval         = 10 * time.Millisecond
	housekeepingInterval = time.Second
	maxQueuedInputs      = 256
	// maxQueuedSteps bounds the steps that wait for the disk. At the bound the
	// event loop stops, which to the replica is a pause.
	maxQueuedSteps = 4096
	// An operator whose disk has hung for maxSyncTime stops its heartbeats, so
	// that peers no longer wait for it.
	maxSyncTime = 5 * time.Second
)

// step is the output of one pass through the event loop.
type step struct {
	machine.Effects
	status    *replica.Status // Set after a tick.
	waiters   []chan struct{} // Closed once the step is synced.
	isRunning bool            // The result of Replica.IsRunning after the step.
}

// run drives the replica until ctx is done or the node fails. It then closes the node.
func (n *node) run(ctx context.Context) error {
	n.transport.Start()
	loops, ctx := errgroup.WithContext(ctx)
	loops.Go(func() error { return n.runEventLoop(ctx) })
	loops.Go(func() error { return n.runCommitLoop(ctx) })
	loops.Go(func() error { return n.runHousekeeping(ctx) })
	loops.Go(func() error { return n.runPauseChecks(ctx) })
	err := loops.Wait()
	if closeErr := n.close(); closeErr != nil && !errors.Is(err, store.ErrFailed) {
		n.logger.Warn("cannot close the store", "error", closeErr)
	}
	return err
}

// runEventLoop is the only goroutine that calls the replica. It waits for no
// I/O, so it computes the next steps while earlier ones are being synced.
func (n *node) runEventLoop(ctx context.Context) error {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		var next step
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case handleInput := <-n.inputs:
			n.setReplicaTime()
			handleInput()
		case <-n.results.added:
			n.setReplicaTime()
			n.handleResults()
		case <-ticker.C:
			// A timer must not fire ahead of a message that has already arrived.
			n.setReplicaTime()
			for range len(n.inputs) {
				(<-n.inputs)()
			}
			n.reportUsage()
			n.replica.Tick()
			next.status = n.updateStatus()
		}
		if err := n.replica.CheckMarkers(); err != nil {
			return err
		}
		next.Effects, next.waiters, n.syncWaiters = n.replica.TakeEffects(), n.syncWaiters, nil
		next.isRunning = n.replica.IsRunning()
		next.Messages = n.peerLimits.admitMessages(next.Messages)
		n.recordEvents(next.Events)
		if !n.hasExceeded(&n.syncStart, maxSyncTime) {
			for _, heartbeat := range next.Heartbeats {
				n.sender.SendMessage(heartbeat)
			}
		}
		if next.status != nil || len(next.Writes)+len(next.Messages)+len(next.Jobs)+len(next.waiters) > 0 {
			select {
			case n.steps <- next:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
}

func (n *node) handleResults() {
	for _, result := range n.results.takeResults() {
		n.replica.HandleResult(result)
	}
}

// waitForSync returns once the writes of all queued results are synced, or the node stops.
func (n *node) waitForSync() {
	synced := make(chan struct{})
	n.queueInput(func() {
		n.handleResults()
		n.syncWaiters = append(n.syncWaiters, synced)
	})
	select {
	case <-synced:
	case <-n.ctx.Done():
	}
}

func (n *node) setReplicaTime() { n.replica.SetTime(n.options.GetTime(), bootclock.Since(n.startTime)) }

// runCommitLoop syncs the writes of all waiting steps at once, and only then
// releases their messages and jobs. After a write error nothing is released.
func (n *node) runCommitLoop(ctx context.Context) error {
	isLossRecorded := n.store.GetLoss() != store.LossNone
	var publishedRound uint64
	for {
		var steps []step
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case first := <-n.steps:
			steps = append(steps, first)
		}
		for range len(n.steps) {
			steps = append(steps, <-n.steps)
		}
		if err := n.syncWrites(steps); err != nil {
			return err
		}
		for _, synced := range steps {
			if isLossRecorded && synced.isRunning {
				isLossRecorded = false
				if err := n.store.MarkRecovered(); err != nil {
					return fmt.Errorf("%w: %w", store.ErrFailed, err)
				}
			}
			n.releaseStep(synced)
			if synced.status != nil && publishedRound != synced.status.PublishedRound {
				publishedRound = synced.status.PublishedRound
				n.inputSets.Forget(publishedRound)
			}
		}
	}
}

func (n *node) syncWrites(steps []step) error {
	var writes []machine.Write
	for _, waiting := range steps {
		writes = append(writes, waiting.Writes...)
	}
	if len(writes) == 0 {
		return nil
	}
	start := time.Now()
	n.syncStart.Store(&start)
	defer n.syncStart.Store(nil)
	err := n.store.Apply(writes)
	n.metrics.syncSeconds.Observe(time.Since(start).Seconds())
	return err
}

func (n *node) releaseStep(synced step) {
	for _, envelope := range synced.Messages {
		n.sender.SendMessage(envelope)
		n.peerLimits.markSent(envelope.Recipient)
	}
	for _, spec := range synced.Jobs {
		n.startJob(spec)
	}
	if status := synced.status; status != nil {
		n.isCatchUpSynced.Store(!status.IsRecovering && status.Cause != liveness.CauseCatchingUp)
	}
	for _, waiter := range synced.waiters {
		close(waiter)
	}
}

// startJob routes each job to the service that runs it.
func (n *node) startJob(spec machine.Job) {
	n.traceJob(spec)
	switch spec := spec.(type) {
	case release.Barrier:
		n.results.addResult(spec)
	case intake.IndexBatch:
		n.admission.Start(spec)
		n.inputSets.Start(spec)
	case intake.SetWindow, intake.IndexExcessBatch, intake.MarkDelivered, intake.AuditLabel, intake.IssueReceipts, intake.SendBatches:
		n.admission.Start(spec)
	case intake.BuildInputSet, intake.SubtractInputSet:
		n.inputSets.Start(spec)
	case job.PrepareShare, job.EncryptShare, job.CreateShare, job.CreateCheckShare:
		if !n.shareKey.isDestroyed.Load() {
			n.mixer.Start(spec.(job.Job))
		}
	case job.Job:
		n.mixer.Start(spec)
	case publish.PrepareTranscript, publish.WriteTranscript, publish.PublishRounds, publish.ReadHeaders, roundrecord.Evidence:
		n.archive.Start(spec)
	default:
		panic(fmt.Sprintf("operator: no service runs jobs of type %T", spec))
	}
}

// runHousekeeping watches the disk, applies adopted amendments to the process,
// and returns transport.ErrDuplicateInstance if peers refuse it.
func (n *node) runHousekeeping(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case err := <-n.transport.GetFailure():
			return err
		case <-time.After(housekeepingInterval):
		}
		n.measureDisk()
		n.store.UpdateLastUsed()
		if n.store.IsReadableAgain() {
			n.logger.Info("the data directory is readable again")
			return ErrNeedsRestart
		} else if n.store.IsReplaced() {
			n.logger.Warn("another data directory has taken the place of the open one")
			return ErrNeedsRestart
		}
		status := n.status.Load()
		n.updatePeerAddresses(status)
		if hasNetworkEnded(status) {
			n.shareKey.destroyFile(n.logger)
		}
	}
}

// updatePeerAddresses sets the addresses of the open round. Those of the first unpublished round
// are the fallback: an administrator cannot see that an overdue round has adopted a move.
func (n *node) updatePeerAddresses(status *replica.Status) {
	configuration, openRound := cmp.Or(status.HighestConfiguration, status.Configuration), n.network.OpenRound(n.options.GetTime())
	fallbacks := configuration.Settings(min(status.PublishedRound+1, openRound)).Operators
	for offset, peer := range configuration.Settings(openRound).Operators {
		n.transport.SetAddresses(peer.Index, peer.PeerAddress, fallbacks[offset].PeerAddress)
	}
}

func (n *node) receiveFrame(sender int, stream transport.Stream, frame []byte) {
	if stream == transport.Data {
		n.admission.ReceiveFrame(sender, frame)
		return
	}
	release, err := n.peerLimits.reserveInput(n.ctx, sender, len(frame))
	if err != nil {
		return
	}
	message, err := replica.DecodeMessage(frame)
	if err != nil {
		release()
		if !errors.Is(err, replica.ErrUnknownMessage) { // A later release may send other kinds.
			n.metrics.malformedMessages.WithLabelValues(n.getOperatorName(sender)).Inc()
		}
		return
	}
	n.queueInput(func() {
		n.replica.HandleMessage(sender, message)
		release()
	})
}

// queueInput has the event loop call handleInput, unless the node stops first.
// It blocks while the queue is full, and blocked callers proceed in turn.
func (n *node) queueInput(handleInput func()) {
	select {
	case n.inputs <- handleInput:
	case <-n.ctx.Done():
	}
}

// resultQueue passes job results to the event loop in order. It never blocks,
// because the commit loop itself delivers some. The jobs bound its length.
type resultQueue struct {
	added   chan struct{}
	mutex   sync.Mutex
	results []machine.Result
}

func newResultQueue() *resultQueue { return &resultQueue{added: make(chan struct{}, 1)} }

func (q *resultQueue) addResult(result machine.Result) {
	q.mutex.Lock()
	q.results = append(q.results, result)
	q.mutex.Unlock()
	select {
	case q.added <- struct{}{}:
	default:
	}
}

func (q *resultQueue) takeResults() []machine.Result {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	results := q.results
	q.results = nil
	return results
}

package eventloop

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/liveness"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/platform/runclock"
	"petrel.example/petrel/internal/store"
)

const (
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

// committer syncs the writes of all waiting steps at once, and only then releases
// their messages and jobs. After a write error nothing is released.
type committer struct {
	store           Store
	peerLimits      peerLimits
	steps           chan step
	syncTime        *runclock.Stopwatch // It runs while a write is being synced.
	isCatchUpSynced atomic.Bool
	publishedRound  uint64
}

func newCommitter(records Store, clock *runclock.Clock, limits peerLimits) *committer {
	return &committer{
		store: records, peerLimits: limits, steps: make(chan step, maxQueuedSteps), syncTime: clock.NewStopwatch(),
	}
}

// queueStep blocks while maxQueuedSteps are waiting.
func (c *committer) queueStep(ctx context.Context, next step) error {
	if next.status == nil && len(next.Writes)+len(next.Messages)+len(next.Jobs)+len(next.waiters) == 0 {
		return nil
	}
	select {
	case c.steps <- next:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (c *committer) run(ctx context.Context, handlers Handlers) error {
	isLossRecorded := c.store.GetLoss() != store.LossNone
	for {
		var steps []step
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case first := <-c.steps:
			steps = append(steps, first)
		}
		for range len(c.steps) {
			steps = append(steps, <-c.steps)
		}
		if err := c.syncWrites(steps, handlers); err != nil {
			return err
		}
		for _, synced := range steps {
			if isLossRecorded && synced.isRunning {
				isLossRecorded = false
				if err := c.store.MarkRecovered(); err != nil {
					return fmt.Errorf("%w: %w", store.ErrFailed, err)
				}
			}
			c.releaseStep(synced, handlers)
		}
	}
}

func (c *committer) syncWrites(steps []step, handlers Handlers) error {
	var writes []machine.Write
	for _, waiting := range steps {
		writes = append(writes, waiting.Writes...)
	}
	if len(writes) == 0 {
		return nil
	}
	start := time.Now()
	c.syncTime.Restart()
	defer c.syncTime.Stop()
	err := c.store.Apply(writes)
	handlers.ObserveSync(time.Since(start))
	return err
}

func (c *committer) releaseStep(synced step, handlers Handlers) {
	for _, envelope := range synced.Messages {
		handlers.SendMessage(envelope)
		c.peerLimits.markSent(envelope.Recipient)
	}
	for _, job := range synced.Jobs {
		handlers.StartJob(job)
	}
	if status := synced.status; status != nil {
		c.isCatchUpSynced.Store(!status.IsRecovering && status.Cause != liveness.CauseCatchingUp)
	}
	for _, waiter := range synced.waiters {
		close(waiter)
	}
	if synced.status != nil && synced.status.PublishedRound != c.publishedRound {
		c.publishedRound = synced.status.PublishedRound
		handlers.RoundPublished(c.publishedRound)
	}
}

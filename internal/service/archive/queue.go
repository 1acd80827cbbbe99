package archive

import (
	"slices"
	"sync"
	"time"
)

const (
	minRetryDelay = time.Second
	maxRetryDelay = 30 * time.Minute
)

// repairQueue is a set of rounds that need background work, with a retry time for each.
type repairQueue struct {
	added chan struct{}
	mutex sync.Mutex
	// rounds also holds the round that is being repaired, until the repair succeeds.
	rounds map[uint64]repairState
}

type repairState struct {
	retryAt    time.Time
	retryDelay time.Duration
	// isRequested is cleared when a repair starts, so that a request during it is not lost.
	isRequested bool
}

func newRepairQueue() *repairQueue {
	return &repairQueue{added: make(chan struct{}, 1), rounds: make(map[uint64]repairState)}
}

// addRound requests a repair of round. After a failed repair it shortens the
// backoff to minRetryDelay, because a reader is waiting.
func (q *repairQueue) addRound(round uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	state, isQueued := q.rounds[round]
	if state.retryDelay > minRetryDelay {
		state.retryAt, state.retryDelay = state.retryAt.Add(minRetryDelay-state.retryDelay), minRetryDelay
	}
	state.isRequested = true
	q.rounds[round] = state
	if !isQueued {
		select {
		case q.added <- struct{}{}:
		default:
		}
	}
}

func (q *repairQueue) countRounds() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.rounds)
}

// listDueRounds returns the rounds whose retry time has passed, newest first.
func (q *repairQueue) listDueRounds() (rounds []uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	for round, state := range q.rounds {
		if !state.retryAt.After(now) {
			rounds = append(rounds, round)
		}
	}
	slices.Sort(rounds)
	slices.Reverse(rounds)
	return rounds
}

// runRepair calls repair for round, and removes the round or schedules its retry.
func (q *repairQueue) runRepair(round uint64, repair func(round uint64) error) error {
	q.mutex.Lock()
	retryDelay := q.rounds[round].retryDelay
	q.rounds[round] = repairState{}
	q.mutex.Unlock()

	err := repair(round)

	q.mutex.Lock()
	defer q.mutex.Unlock()
	if err == nil && !q.rounds[round].isRequested {
		delete(q.rounds, round)
		return nil
	}
	if q.rounds[round].isRequested {
		retryDelay = 0
	}
	retryDelay = min(max(2*retryDelay, minRetryDelay), maxRetryDelay)
	q.rounds[round] = repairState{retryAt: time.Now().Add(retryDelay), retryDelay: retryDelay}
	return err
}

// runRepairs works through queue until the archive is closed.
func (a *Archive) runRepairs(queue *repairQueue, repair func(round uint64) error) {
	for {
		select {
		case <-a.ctx.Done():
			return
		case <-queue.added:
		case <-time.After(minRetryDelay / 2):
		}
		for _, round := range queue.listDueRounds() {
			a.logFailure("cannot complete the archived round yet", round, queue.runRepair(round, repair))
			if a.ctx.Err() != nil || len(queue.added) > 0 {
				break // A newer round may be waiting.
			}
		}
	}
}

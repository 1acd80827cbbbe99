package replication

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/platform/retry"
)

const (
	minRetryDelay = time.Second
	maxRetryDelay = 30 * time.Minute
	// maxConcurrentRepairs overlaps the round trips, transfers, syncs and
	// verification of different rounds.
	maxConcurrentRepairs = 8
	// sortInterval is how long a queue follows one order before it sorts its rounds again.
	sortInterval = time.Second / 2
	// sortIntervalPerRound keeps the sorting of years of rounds at a few percent of a core.
	sortIntervalPerRound = 10 * time.Microsecond
)

// repairQueue is a set of rounds that need background work, with a retry time for each.
type repairQueue struct {
	// changed signals that a round was added, or that a repair has ended.
	changed chan struct{}
	mutex   sync.Mutex
	// rounds also holds the rounds that are being repaired, until their repair succeeds.
	rounds map[uint64]*repairState
}

type repairState struct {
	isRunning bool
	// isRequested is cleared when a repair starts, so that a request during it is not lost.
	isRequested bool
	// The other fields describe the last attempt.
	err        error
	endedAt    time.Time
	retryDelay time.Duration
	holders    machine.OperatorSet
}

func newRepairQueue() *repairQueue {
	return &repairQueue{changed: make(chan struct{}, 1), rounds: make(map[uint64]*repairState)}
}

// addRound requests a repair of round. After a failed repair it shortens the
// backoff to minRetryDelay, because a reader is waiting.
func (q *repairQueue) addRound(round uint64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.rounds[round] == nil {
		q.rounds[round] = &repairState{}
		q.signalChange()
	}
	q.rounds[round].isRequested, q.rounds[round].retryDelay = true, 0
}

func (q *repairQueue) signalChange() {
	select {
	case q.changed <- struct{}{}:
	default:
	}
}

func (q *repairQueue) countRounds() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.rounds)
}

func (q *repairQueue) hasRound(round uint64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.rounds[round] != nil
}

// hasFailed reports whether the last attempt to repair round has failed.
func (q *repairQueue) hasFailed(round uint64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.rounds[round] != nil && q.rounds[round].err != nil
}

// countRepairable counts the queued rounds that isMatch accepts, unless their last attempt shows that the peers
// lack their data. A queue of more than maxCountedRounds, as after the replacement of a disk, counts in full.
func (q *repairQueue) countRepairable(isMatch func(round uint64) bool) (count uint64) {
	const maxCountedRounds = 4096
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.rounds) > maxCountedRounds {
		return uint64(len(q.rounds))
	}
	for round, state := range q.rounds {
		if isMatch(round) && !errors.Is(state.err, errNoHolder) {
			count++
		}
	}
	return count
}

// listDueRounds returns the rounds whose backoff has ended or that another peer has
// begun to offer. latestRound comes first, because the next round needs its input
// IDs. The others follow with the fewest holders first, and among equals the newest.
func (q *repairQueue) listDueRounds(copies *replicaCounts, latestRound uint64) (rounds []uint64) {
	type rankedRound struct {
		round uint64
		rank  int
	}
	var due []rankedRound
	now := time.Now()
	q.mutex.Lock()
	for round, state := range q.rounds {
		holders := copies.findSegment(round).holders
		isDue := now.Sub(state.endedAt) >= max(state.retryDelay, minRetryDelay) || holders&^state.holders != 0
		if !state.isRunning && isDue && round == latestRound {
			rounds = append(rounds, round)
		} else if !state.isRunning && isDue {
			due = append(due, rankedRound{round, holders.Len()})
		}
	}
	q.mutex.Unlock()
	slices.SortFunc(due, func(a, b rankedRound) int { return cmp.Or(a.rank-b.rank, cmp.Compare(b.round, a.round)) })
	for _, next := range due {
		rounds = append(rounds, next.round)
	}
	return rounds
}

func (q *repairQueue) startRepair(round uint64, holders machine.OperatorSet) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	state := q.rounds[round]
	state.isRunning, state.isRequested, state.holders = true, false, holders
}

// finishRepair removes round or schedules its next attempt.
func (q *repairQueue) finishRepair(round uint64, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	state := q.rounds[round]
	if err == nil && !state.isRequested {
		delete(q.rounds, round)
		return
	}
	state.isRunning, state.err, state.endedAt = false, err, time.Now()
	state.retryDelay = retry.GetNextDelay(state.retryDelay, minRetryDelay, maxRetryDelay)
}

// runRepairs works through queue until Close, with at most getLimit() repairs at once.
func (s *Service) runRepairs(queue *repairQueue, getLimit func() int, repair func(round uint64) error) {
	var repairs sync.WaitGroup
	defer repairs.Wait()
	var runningCount atomic.Int64
	var rounds []uint64 // Due, and not started.
	var copies *replicaCounts
	for sortAt := time.Now(); s.ctx.Err() == nil; {
		if len(rounds) == 0 || !time.Now().Before(sortAt) {
			copies = s.getReplicaCounts()
			rounds = queue.listDueRounds(copies, s.config.Archive.GetLatestRound())
			sortAt = time.Now().Add(sortInterval + time.Duration(queue.countRounds())*sortIntervalPerRound)
		}
		for ; len(rounds) > 0 && int(runningCount.Load()) < getLimit(); rounds = rounds[1:] {
			round := rounds[0]
			queue.startRepair(round, copies.findSegment(round).holders)
			runningCount.Add(1)
			repairs.Go(func() {
				err := repair(round)
				if err != nil && s.ctx.Err() == nil {
					s.config.Logger.Warn("cannot complete the archived round yet", "round", round, "error", err)
				}
				if queue.finishRepair(round, err); s.CountPendingRepairs() == 0 {
					s.meter.logTotals(s.config.Logger)
				}
				runningCount.Add(-1)
				queue.signalChange()
			})
		}
		select {
		case <-s.ctx.Done():
		case <-queue.changed:
		case <-time.After(time.Until(sortAt)):
		}
	}
}

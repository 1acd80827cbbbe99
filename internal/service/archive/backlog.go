package archive

import (
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/platform/retry"
)

const (
	minBacklogRetryDelay = time.Second
	maxBacklogRetryDelay = 15 * time.Second
)

// BacklogStatus describes one kind of background work on published rounds.
type BacklogStatus struct {
	RoundCount uint64
	Err        error // Of the last attempt.
}

// backlog is the rounds that wait for one kind of background work. It is safe for concurrent use.
type backlog struct {
	added   chan struct{}
	mutex   sync.Mutex
	waiting RoundSet
	running uint64 // The round that is being worked on, or 0.
	err     error
	// failureTime is when the first attempt since the last success has failed, or zero.
	failureTime time.Time
}

func newBacklog() *backlog { return &backlog{added: make(chan struct{}, 1)} }

func (b *backlog) addRound(round uint64) { b.addRounds(NewRoundSet(round)) }

func (b *backlog) addRounds(rounds RoundSet) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.waiting = addRounds(b.waiting, rounds)
	select {
	case b.added <- struct{}{}:
	default:
	}
}

func (b *backlog) hasRound(round uint64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.running == round || HasRound(b.waiting, round)
}

// listRounds includes the running round.
func (b *backlog) listRounds() RoundSet {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	rounds := slices.Clone(b.waiting)
	setMembership(&rounds, b.running, b.running != 0)
	return rounds
}

func (b *backlog) getStatus() BacklogStatus {
	roundCount := uint64(b.listRounds().GetSize())
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return BacklogStatus{roundCount, b.err}
}

// takeRound returns the newest waiting round above newestTaken or else below lastTaken, so that neither the
// history nor a round that always fails holds up the others. It returns 0 if none is waiting.
func (b *backlog) takeRound(newestTaken, lastTaken uint64) uint64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if len(b.waiting) == 0 {
		b.err, b.failureTime = nil, time.Time{}
		return 0
	}
	candidates := b.waiting.Intersect(extent.NewSet(0, int64(lastTaken)))
	if len(candidates) == 0 || getLastRound(b.waiting) > newestTaken {
		candidates = b.waiting
	}
	b.running = getLastRound(candidates)
	setMembership(&b.waiting, b.running, false)
	return b.running
}

func (b *backlog) finishRound(err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if err != nil {
		setMembership(&b.waiting, b.running, true)
	}
	if err == nil {
		b.failureTime = time.Time{}
	} else if b.failureTime.IsZero() {
		b.failureTime = time.Now()
	}
	b.running, b.err = 0, err
}

// hasFailedFor reports whether every attempt has failed for duration.
func (b *backlog) hasFailedFor(duration time.Duration) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return !b.failureTime.IsZero() && time.Since(b.failureTime) >= duration
}

// runBacklog calls work for each round of rounds, again after a failure, until the archive is closed.
func (a *Archive) runBacklog(rounds *backlog, failureMessage string, work func(round uint64) error) {
	warnings, retryDelay := rate.Sometimes{Interval: time.Minute}, time.Duration(0)
	for newestRound, round := uint64(0), uint64(math.MaxInt64); retry.Sleep(a.ctx, retryDelay) == nil; {
		if round = rounds.takeRound(newestRound, round); round == 0 {
			select {
			case <-a.ctx.Done():
			case <-rounds.added:
			}
			continue
		}
		newestRound = max(newestRound, round)
		err := work(round)
		rounds.finishRound(err)
		if retryDelay = retry.GetNextDelay(retryDelay, minBacklogRetryDelay, maxBacklogRetryDelay); err == nil {
			retryDelay = 0
		} else {
			warnings.Do(func() { a.logFailure(failureMessage, round, err) })
		}
	}
}

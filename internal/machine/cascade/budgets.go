package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/protocol"
)

// progressTime is a reading of the clock that runs only while peers can be expected to make progress.
type progressTime time.Duration

func (t progressTime) since(start progressTime) time.Duration { return time.Duration(t - start) }

// budgets holds one wait budget for each peer of a round. It is the only cause of an
// accusation for lateness. A peer is charged while the round waits for it beyond the
// allowance for that work. Nothing lowers a charge, except a new epoch.
type budgets struct {
	now     progressTime
	epoch   uint64
	charges []time.Duration // By roster index.

	waits []wait // Of the latest pass.
	// waitedTimes adds up over passes, so a wait that ends and begins again gets no new allowance.
	waitedTimes map[waitKey]time.Duration
}

// waitKey names a piece of a peer's work.
type waitKey struct {
	peer  int
	scope protocol.Hash
}

type wait struct {
	waitKey
	allowance time.Duration
}

func newBudgets(operatorCount int) *budgets {
	return &budgets{charges: make([]time.Duration, operatorCount+1), waitedTimes: map[waitKey]time.Duration{}}
}

func (b *budgets) setEpoch(epoch uint64) {
	if epoch > b.epoch {
		b.epoch = epoch
		clear(b.charges)
	}
}

func (b *budgets) endWaits() { b.waits = b.waits[:0] }

// awaitWork says that the round cannot advance without the work of peer that scope names.
func (b *budgets) awaitWork(peer int, scope protocol.Hash, allowance time.Duration) {
	b.waits = append(b.waits, wait{waitKey{peer, scope}, allowance})
}

// awaitOverdueWork is awaitWork with no allowance left.
func (b *budgets) awaitOverdueWork(peer int) { b.awaitWork(peer, protocol.Hash{}, 0) }

// advance charges a peer once for elapsed, however many of its waits run at the same time.
func (b *budgets) advance(elapsed time.Duration) {
	b.now += progressTime(elapsed)
	previous := slices.Clone(b.charges)
	for _, w := range b.waits {
		b.waitedTimes[w.waitKey] += elapsed
		b.charges[w.peer] = max(b.charges[w.peer], previous[w.peer]+min(elapsed, b.waitedTimes[w.waitKey]-w.allowance))
	}
}

func (b *budgets) hasSpent(peer int, amount time.Duration) bool { return b.charges[peer] > amount }

func (b *budgets) getLargestCharge() time.Duration { return slices.Max(b.charges) }

// stopwatch measures a wait that leads to no accusation.
type stopwatch struct {
	isStarted bool
	startedAt progressTime
}

// getElapsed returns the time since its first call.
func (s *stopwatch) getElapsed(now progressTime) time.Duration {
	if !s.isStarted {
		s.isStarted, s.startedAt = true, now
	}
	return now.since(s.startedAt)
}

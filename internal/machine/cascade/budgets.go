package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

// progressTime is a reading of the clock that runs only while peers can be expected to make progress.
type progressTime time.Duration

func (t progressTime) since(start progressTime) time.Duration { return time.Duration(t - start) }

// budgets holds one wait budget for each peer of a round. It is the only cause of an
// accusation for lateness. A peer is charged while the round waits for it beyond the
// allowance for that work. Nothing lowers a charge, except a new epoch and scaleCharges.
type budgets struct {
	now     progressTime
	epoch   uint64
	charges []time.Duration // By roster index.

	waits []wait // Of the latest pass.
	// totals add up over passes, so a wait that ends and begins again gets no new allowance.
	totals map[waitKey]waitTotal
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

type waitTotal struct {
	waited time.Duration
	excess time.Duration // The most by which waited has exceeded the allowance, which can grow.
}

func newBudgets(operatorCount int) *budgets {
	return &budgets{charges: make([]time.Duration, operatorCount+1), totals: map[waitKey]waitTotal{}}
}

func (b *budgets) setEpoch(epoch uint64) {
	if epoch > b.epoch {
		b.epoch = epoch
		clear(b.charges)
	}
}

// scaleCharges keeps the spent fraction of each budget when a late round multiplies the budgets by factor.
func (b *budgets) scaleCharges(factor float64) {
	for peer, charge := range b.charges {
		b.charges[peer] = time.Duration(factor * float64(charge))
	}
}

func (b *budgets) endWaits() { b.waits = b.waits[:0] }

func (b *budgets) endWaitsFor(peers machine.OperatorSet) {
	b.waits = slices.DeleteFunc(b.waits, func(w wait) bool { return peers.Contains(w.peer) })
}

// awaitWork says that the round cannot advance without the work of peer that scope names.
func (b *budgets) awaitWork(peer int, scope protocol.Hash, allowance time.Duration) {
	b.waits = append(b.waits, wait{waitKey{peer, scope}, allowance})
}

// awaitOverdueWork is awaitWork with no allowance left.
func (b *budgets) awaitOverdueWork(peer int) { b.awaitWork(peer, protocol.Hash{}, 0) }

// advance charges a peer once for elapsed, however many of its waits run at the same time.
// It charges nobody while more than maxFaultCount operators are late, since a quorum needs that time.
func (b *budgets) advance(elapsed time.Duration, maxFaultCount int) {
	b.now += progressTime(elapsed)
	increases := map[int]time.Duration{}
	for _, w := range b.waits {
		total := b.totals[w.waitKey]
		if total.waited += elapsed; total.waited-w.allowance > total.excess {
			increases[w.peer] = max(increases[w.peer], min(elapsed, total.waited-w.allowance-total.excess))
			total.excess = total.waited - w.allowance
		}
		b.totals[w.waitKey] = total
	}
	for peer, increase := range increases {
		if len(increases) <= maxFaultCount {
			b.charges[peer] += increase
		}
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

package exclusion

import "math/bits"

// maxBackoffRounds bounds the rounds for which a repeatedly late peer is left out.
const maxBackoffRounds = 15

// Backoff carries a peer's delay into later rounds. It covers what measurements miss, such as a peer
// that is fast only while it is probed. The zero value is that of a punctual peer.
type Backoff struct {
	// spentBudgetCount falls by one with each round that the peer has shuffled.
	spentBudgetCount int
	lastRound        uint64
}

// Increase records that the peer has spent its budget in round, and was excluded.
func (b *Backoff) Increase(round uint64) {
	b.lastRound = round + 1<<b.spentBudgetCount - 1
	b.spentBudgetCount = min(b.spentBudgetCount+1, bits.Len(maxBackoffRounds))
}

// Decrease records that the peer was not excluded from a round.
func (b *Backoff) Decrease() { *b = Backoff{spentBudgetCount: max(b.spentBudgetCount-1, 0)} }

// Covers reports whether the peer stays out of round.
func (b *Backoff) Covers(round uint64) bool { return round <= b.lastRound }

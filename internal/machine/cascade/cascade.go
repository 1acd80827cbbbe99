// Package cascade is the state machine that takes a round from its input set to
// its output: who shuffles next, who is skipped, which files to fetch from whom,
// and when a decryption share may be released. It handles only hashes and signed
// records. Package mixer runs its jobs.
//
// Operators need not agree on a chain, because every valid chain decrypts to the
// same sorted output. Each follows the highest-ranked chain that it can obtain.
package cascade

import (
	"cmp"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

const (
	// planInterval is how often timers and suspicions are checked. Messages and
	// results take effect at once.
	planInterval = 100 * time.Millisecond
	// statusInterval is how often an unpublished round's Status is sent.
	statusInterval = 500 * time.Millisecond
	// warmUpLead is how long before cutoff the bulk connections are warmed up.
	warmUpLead = 3 * time.Second
	// Above maxWarmedRowCount, slow start is negligible, and padding would delay receipts.
	maxWarmedRowCount = 200_000
	// futureRoundCount is how far past the newest local round a peer's records are kept.
	futureRoundCount = 2
)

// Peers is the failure detector.
type Peers interface {
	IsSuspected(operator int) bool
}

// Cascade schedules the shuffles and the decryption of every unpublished round.
// It stores nothing: after a restart it learns the round from its peers.
type Cascade struct {
	env   *machine.Env
	peers Peers

	rounds         []*round // In ascending order.
	forgottenRound uint64
	newestRound    uint64
	isHalted       bool
	lastTaskID     uint64
	nextPlanAt     time.Duration

	preparedRowCount int
	warmedRound      uint64
}

// New returns a cascade with no rounds.
func New(env *machine.Env, peers Peers) *Cascade {
	return &Cascade{env: env, peers: peers}
}

// Propose starts shuffling an input set that is not decided yet.
func (c *Cascade) Propose(number uint64, root protocol.Hash, rowCount int) {
	c.newestRound = max(c.newestRound, number)
	if r := c.openRound(number); r != nil && !r.isDecided {
		r.setInput(root, rowCount)
		c.plan()
	}
}

// Decide fixes a round's input set. The gate stays closed if rowCount is below minRowCount.
func (c *Cascade) Decide(number uint64, root protocol.Hash, rowCount, minRowCount int) {
	c.Propose(number, root, rowCount)
	if r := c.findRound(number); r != nil && !r.isDecided {
		r.isDecided, r.minRowCount = true, minRowCount
		if rowCount == 0 {
			// Nothing is decrypted, and both trees are empty.
			r.hasOutput, r.outputRoot = true, root
		}
		c.plan()
	}
}

// Release reports that the release rule holds for a round that was passed to Decide.
// Repeated calls have no effect.
func (c *Cascade) Release(number uint64) {
	if r := c.findRound(number); r != nil && !r.isReleased {
		r.isReleased = true
		c.plan()
	}
}

// GetOutput returns the output root of a round that has been decrypted.
func (c *Cascade) GetOutput(number uint64) (protocol.Hash, bool) {
	if r := c.findRound(number); r != nil && r.hasOutput {
		return r.outputRoot, true
	}
	return protocol.Hash{}, false
}

// Forget drops all rounds up to lastRound, which have been published.
func (c *Cascade) Forget(lastRound uint64) {
	if lastRound <= c.forgottenRound {
		return
	}
	c.forgottenRound, c.newestRound = lastRound, max(c.newestRound, lastRound)
	for len(c.rounds) > 0 && c.rounds[0].number <= lastRound {
		c.rounds[0].cancelAllTasks()
		c.rounds = slices.Delete(c.rounds, 0, 1)
	}
	c.env.Start(Discard{lastRound})
	c.plan()
}

// Halt closes the decryption gate permanently. The caller has seen two decisions for one round.
func (c *Cascade) Halt() {
	c.isHalted = true
	c.plan()
}

// IsHalted reports whether the decryption gate is closed permanently.
func (c *Cascade) IsHalted() bool { return c.isHalted }

// Prepare uses idle time before cutoff. rowCount is the open round's size so far.
func (c *Cascade) Prepare(rowCount int) {
	if rowCount == 0 || c.findActiveRound() != nil {
		c.preparedRowCount = 0
		return
	}
	if growth := rowCount - c.preparedRowCount; growth != 0 {
		// The margin covers the submissions that arrive before the next call.
		c.env.Start(Precompute{rowCount + min(2*max(growth, 0), rowCount/8)})
		c.preparedRowCount = rowCount
	}
	open := c.env.Network.OpenRound(c.env.Wall)
	needsWarmUp := rowCount >= minRelayedRowCount && rowCount <= maxWarmedRowCount
	if needsWarmUp && open != c.warmedRound && c.env.Network.Cutoff(open).Sub(c.env.Wall) < warmUpLead {
		c.warmedRound = open
		peers := slices.DeleteFunc(c.listPredecessors(), c.peers.IsSuspected)
		c.env.Start(WarmUp{peers[:min(len(peers), c.env.Quorum()-1)]})
	}
}

// Restore implements machine.Machine. The cascade has no records.
func (c *Cascade) Restore(string, []byte) error { return nil }

// HandleMessage implements machine.Machine.
func (c *Cascade) HandleMessage(sender int, message machine.Message) {
	switch message := message.(type) {
	case Records:
		if r := c.openRound(message.Round); r != nil {
			r.addRecords(message)
			c.plan()
		}
	case Status:
		if r := c.findRound(message.Round); r != nil {
			r.answerStatus(sender, message)
		}
	}
}

// HandleResult implements machine.Machine.
func (c *Cascade) HandleResult(result machine.Result) {
	if result, ok := result.(taskResult); ok {
		if r := c.findRound(result.getTask().Round); r != nil {
			r.handleResult(result)
			c.plan()
		}
	}
}

// Tick implements machine.Machine.
func (c *Cascade) Tick() {
	if c.env.Uptime < c.nextPlanAt {
		return
	}
	c.nextPlanAt = c.env.Uptime + planInterval
	for _, r := range c.rounds {
		if r.input.RowCount > 0 && c.env.Uptime >= r.nextStatusAt {
			r.nextStatusAt = c.env.Uptime + statusInterval
			c.env.Broadcast(r.newStatus())
		}
	}
	c.plan()
}

// plan works on the oldest round without an output, and on no other, which
// bounds memory however many rounds are overdue.
func (c *Cascade) plan() {
	active := c.findActiveRound()
	for _, r := range c.rounds {
		if r == active && !c.isHalted {
			r.planTasks()
		}
		r.cancelUnplannedTasks()
	}
}

func (c *Cascade) findActiveRound() *round {
	for _, r := range c.rounds {
		if r.input.RowCount > 0 && !r.hasOutput {
			return r
		}
	}
	return nil
}

func (c *Cascade) searchRounds(number uint64) (int, bool) {
	return slices.BinarySearchFunc(c.rounds, number, func(r *round, number uint64) int { return cmp.Compare(r.number, number) })
}

func (c *Cascade) findRound(number uint64) *round {
	if index, ok := c.searchRounds(number); ok {
		return c.rounds[index]
	}
	return nil
}

// openRound returns the state of a round, or nil if it is published or too far ahead.
func (c *Cascade) openRound(number uint64) *round {
	if number <= c.forgottenRound || number > c.newestRound+futureRoundCount {
		return nil
	}
	index, ok := c.searchRounds(number)
	if !ok {
		c.rounds = slices.Insert(c.rounds, index, newRound(c, number))
	}
	return c.rounds[index]
}

// getNeighbor returns the operator that is offset steps after operator on the ring.
func (c *Cascade) getNeighbor(operator, offset int) int {
	count := c.env.OperatorCount()
	return (operator-1+offset+count)%count + 1
}

// listPredecessors returns all peers, nearest first, going backward on the ring.
func (c *Cascade) listPredecessors() []int {
	peers := make([]int, c.env.OperatorCount()-1)
	for i := range peers {
		peers[i] = c.getNeighbor(c.env.Self, -1-i)
	}
	return peers
}

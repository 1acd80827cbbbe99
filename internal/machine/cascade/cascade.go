// Package cascade is the state machine that takes a round from its input set to
// its output: who shuffles, which files to fetch from whom, and when a decryption
// share may be released. It handles only hashes and signed records. Package mixer
// runs its jobs.
//
// An attempt is the ring of operators without the excluded ones. Exclusion follows
// from signed records that every operator relays, so operators converge on one
// attempt without running an agreement. Each planning pass lists the jobs that
// should be running, and cancels the rest.
package cascade

import (
	"cmp"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

const (
	// planInterval is how often the timeout and suspicions are checked. Messages and
	// results take effect at once.
	planInterval = 50 * time.Millisecond
	// futureRoundCount is how far past the newest local round a peer's records are kept.
	futureRoundCount = 2
)

// Peers is the failure detector.
type Peers interface {
	IsSuspected(operator int) bool
	// GetClockOffset returns the operator's clock minus the local one, less the message delay.
	GetClockOffset(operator int) time.Duration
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
	lastTickAt     time.Duration
	// Until graceEndsAt, slower peers may still be finishing the previous round.
	graceEndsAt time.Duration

	stragglers []straggler // By roster index.
	// failedSources are the peers whose latest download of a signed file failed.
	failedSources machine.OperatorSet
	topology
	preparation
}

// New returns a cascade with no rounds.
func New(env *machine.Env, peers Peers) *Cascade {
	return &Cascade{
		env:        env,
		peers:      peers,
		stragglers: make([]straggler, env.OperatorCount()+1),
		topology:   topology{offsets: map[int][]time.Duration{}, nextOffsetsAt: clockOffsetsInterval},
	}
}

// Propose starts shuffling an input set that is not decided yet. Only a round's
// first proposal counts, so that leaders cannot use up the shuffle secrets.
func (c *Cascade) Propose(number uint64, root protocol.Hash, rowCount int) {
	c.newestRound = max(c.newestRound, number)
	if r := c.openRound(number); r != nil && r.input.InputRoot.IsZero() {
		r.setInput(root, rowCount)
		c.plan()
	}
}

// Decide fixes a round's input set. Its gate stays closed below minRowCount rows.
func (c *Cascade) Decide(number uint64, root protocol.Hash, rowCount, minRowCount int) {
	c.newestRound = max(c.newestRound, number)
	if r := c.openRound(number); r != nil && !r.isDecided {
		r.setInput(root, rowCount)
		r.isDecided, r.minRowCount = true, minRowCount
		c.plan()
	}
}

// Release reports that the release rule permits decrypting a decided round.
func (c *Cascade) Release(number uint64) {
	if r := c.findRound(number); r != nil && r.isDecided && !r.isReleased {
		r.isReleased = true
		c.plan()
	}
}

// GetOutput returns the output root of a round that has been decrypted.
func (c *Cascade) GetOutput(number uint64) (protocol.Hash, bool) {
	r := c.findRound(number)
	switch {
	case r == nil || c.isHalted:
		return protocol.Hash{}, false
	case r.input.RowCount == 0:
		return r.input.InputRoot, r.isReleased // Both trees are empty.
	}
	return r.outputRoot, r.hasOutput
}

// Forget drops all rounds up to lastRound, which have been published.
func (c *Cascade) Forget(lastRound uint64) {
	if lastRound <= c.forgottenRound {
		return
	}
	if r := c.findActiveRound(); r != nil && r.number <= lastRound {
		c.graceEndsAt = c.env.Uptime + r.getTimeout()
		r.reviewStragglers()
	}
	c.forgottenRound, c.newestRound = lastRound, max(c.newestRound, lastRound)
	c.rounds = slices.DeleteFunc(c.rounds, func(r *round) bool { return r.number <= lastRound })
	c.env.Start(Discard{lastRound})
	c.plan()
}

// Halt closes the decryption gate permanently. The caller has seen a fork.
func (c *Cascade) Halt() {
	c.isHalted = true
	for _, r := range c.rounds {
		r.cancelUnplannedTasks()
	}
}

// IsHalted reports whether the decryption gate is closed permanently.
func (c *Cascade) IsHalted() bool { return c.isHalted }

// Restore implements machine.Machine. The cascade has no records.
func (c *Cascade) Restore(string, []byte) error { return nil }

// HandleMessage implements machine.Machine.
func (c *Cascade) HandleMessage(sender int, message machine.Message) {
	switch message := message.(type) {
	case Records:
		if r := c.openRound(message.Round); r != nil && r.addRecords(message.Records) {
			c.plan()
		}
	case ClockOffsets:
		if len(message.Offsets) == c.env.OperatorCount() {
			c.offsets[sender] = message.Offsets
		}
	case Status:
		if r := c.findRound(message.Round); r != nil && r.handleStatus(sender, message) {
			c.plan()
		}
	}
}

// HandleResult implements machine.Machine.
func (c *Cascade) HandleResult(result machine.Result) {
	switch result := result.(type) {
	case ProbeEnded:
		c.stragglers[result.Peer].hasFailedProbe = !result.IsComplete
	case taskResult:
		if r := c.findRound(result.GetTask().Round); r != nil {
			r.handleResult(result)
			c.plan()
		}
	}
}

// Tick implements machine.Machine.
func (c *Cascade) Tick() {
	elapsed := c.env.Uptime - c.lastTickAt
	if elapsed < planInterval {
		return
	}
	c.lastTickAt = c.env.Uptime
	if r := c.findActiveRound(); r != nil {
		r.advanceClock(elapsed)
	}
	c.plan()
}

func (c *Cascade) plan() {
	if r := c.findActiveRound(); r != nil && !c.isHalted {
		r.planRound()
	}
}

// findActiveRound returns the oldest unpublished round with rows. No other is
// worked on, which bounds memory however many rounds are overdue. It stays active
// after its output is known, because peers may still need this operator.
func (c *Cascade) findActiveRound() *round {
	for _, r := range c.rounds {
		if r.input.RowCount > 0 {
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

func (c *Cascade) getMaxFaultCount() int { return c.env.OperatorCount() - c.env.Quorum() }

// Package cascade is the state machine that takes a round from its input set to
// its output: who shuffles, which files to fetch, and whom to stop waiting for. It
// handles only hashes and signed records. Package mixer runs its jobs, package gate
// says when a share may be released, and package sources chooses whom to download from.
//
// An attempt is the ring of operators without the excluded ones. Exclusion follows
// from signed records that every operator relays, so operators converge on one
// attempt without running an agreement. Each planning pass lists the jobs, downloads
// and waits that should be running, and ends the rest.
package cascade

import (
	"cmp"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/gate"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/protocol"
)

const (
	// planInterval is how often waits and suspicions are checked. Messages and
	// results take effect at once.
	planInterval = 50 * time.Millisecond
	// futureRoundCount is how far past the newest local round a peer's records are kept.
	futureRoundCount = 2

	defaultMinRelayedRowCount = 4096
)

// Peers is the failure detector.
type Peers interface {
	IsSuspected(operator int) bool
	// GetIdleTime returns how long ago anything arrived from operator.
	GetIdleTime(operator int) time.Duration
	// HasStopped reports whether operator was sending frequent heartbeats, and no operator receives them any more.
	HasStopped(operator int) bool
	// GetTimeout returns the idle time after which a peer is suspected. It grows with the load.
	GetTimeout() time.Duration
	// GetClockOffset returns the operator's clock minus the local one, less the message delay.
	GetClockOffset(operator int) time.Duration
}

// Options configures a Cascade. The zero value has the defaults.
type Options struct {
	// MinRelayedRowCount is the size from which lists travel around the ring. Below it,
	// direct copies arrive sooner.
	MinRelayedRowCount int
}

// host is the state that outlives a round.
type host struct {
	env        *machine.Env
	peers      Peers
	options    Options
	decisions  gate.Decisions
	topology   topology
	stragglers *stragglers
	diagnoser  diagnoser
	// invalidSharers have sent an invalid share in any round. Their shares are verified before use.
	invalidSharers machine.OperatorSet
	storedHistory  historyRecord
	undialable     machine.OperatorSet // See SetUndialablePeers.
}

// Cascade schedules the shuffles and the decryption of every unpublished round.
// It stores only its historyRecord: after a restart it learns the round from its peers.
type Cascade struct {
	host
	rounds         []*round        // In ascending order.
	published      *publishedRound // Nil unless peers may still need it.
	forgottenRound uint64
	newestRound    uint64
	lastTickAt     time.Duration
	// Until graceEndsAt, slower peers may still be finishing the previous round.
	graceEndsAt time.Duration
	preparation preparation
}

// New returns a cascade with no rounds.
func New(env *machine.Env, peers Peers, options Options) *Cascade {
	options.MinRelayedRowCount = cmp.Or(options.MinRelayedRowCount, defaultMinRelayedRowCount)
	stragglers := new(newStragglers(env))
	return &Cascade{host: host{env: env, peers: peers, options: options, topology: newTopology(env, peers), stragglers: stragglers, diagnoser: newDiagnoser(env, stragglers)}}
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
	if r := c.openRound(number); r != nil && c.decisions.Decide(number, root, rowCount, minRowCount) {
		r.setInput(root, rowCount)
		c.plan()
	}
}

// Release reports that the release rule permits decrypting a decided round.
func (c *Cascade) Release(number uint64) {
	c.decisions.Release(number)
	c.plan()
}

// GetOutput returns the output root of a round that has been decrypted.
func (c *Cascade) GetOutput(number uint64) (protocol.Hash, bool) {
	r := c.findRound(number)
	switch {
	case r == nil || c.IsHalted():
		return protocol.Hash{}, false
	case r.input.RowCount == 0:
		return r.input.InputRoot, c.decisions.IsReleased(number) // Both trees are empty.
	}
	return r.outputRoot, r.hasOutput
}

// Forget drops all rounds up to lastRound, which have been published.
func (c *Cascade) Forget(lastRound uint64) {
	if lastRound <= c.forgottenRound {
		return
	}
	if r := c.findActiveRound(); r != nil && r.number <= lastRound {
		c.graceEndsAt, c.preparation.previousRowCount = c.env.Uptime+r.timing.getBudget()/r.history.growth, r.input.RowCount
		r.settleDebts()
		c.keepPublishedRound(r)
	}
	c.forgottenRound, c.newestRound = lastRound, max(c.newestRound, lastRound)
	c.rounds = slices.DeleteFunc(c.rounds, func(r *round) bool { return r.number <= lastRound })
	if c.published == nil {
		c.discardPublishedRounds()
	}
	c.plan()
}

// Halt closes the decryption gate permanently. The caller has seen a fork.
func (c *Cascade) Halt() {
	c.decisions.Halt()
	for _, r := range c.rounds {
		r.work.cancelUnplannedTasks()
	}
}

// IsHalted reports whether the decryption gate is closed permanently.
func (c *Cascade) IsHalted() bool { return c.decisions.IsHalted() }

// IsStraggler reports whether this operator will accuse operator at the start of the next round.
// It is false once that round is late, so that a minority's opinion cannot replace leaders for ever.
func (c *Cascade) IsStraggler(operator int) bool {
	next, rowCount := c.forgottenRound+1, c.getExpectedRowCount()
	return c.env.Wall.Sub(c.env.Network.Cutoff(next)) < c.peers.GetTimeout() && c.stragglers.contains(operator, next, rowCount) ||
		c.diagnoser.getElapsed() < c.peers.GetTimeout() && operator != c.env.Self && c.diagnoser.findBottlenecks(next, rowCount).Contains(operator)
}

// HandleMessage implements machine.Machine.
func (c *Cascade) HandleMessage(sender int, message machine.Message) {
	switch message := message.(type) {
	case Records:
		if r := c.openRound(message.Round); r != nil && r.log.addRecords(message.Records) {
			c.plan()
		}
	case ClockOffsets:
		c.topology.setOffsets(sender, message.Offsets)
	case Diagnosis:
		c.handleDiagnosis(sender, message)
	case Status:
		c.stragglers.setSpeed(sender, message.Speed)
		if c.published != nil && c.published.number == message.Round {
			c.published.lastStatusAt = c.env.Uptime
		}
		if r := c.findRound(message.Round); r != nil && r.statuses.handleStatus(sender, message, r.log, r.timing.getStatusInterval()) {
			c.plan()
		}
	}
}

// HandleResult implements machine.Machine.
func (c *Cascade) HandleResult(result machine.Result) {
	switch result := result.(type) {
	case job.ProbeEnded:
		if result.DiagnosedRound != 0 {
			c.diagnoser.handleProbe(result)
		} else if receiveTime := c.stragglers.probes.handleResult(result); receiveTime > 0 {
			c.stragglers.reportSpeed(Speed{ReceiveTime: receiveTime})
		}
	case job.SpeedMeasured:
		if result.DiagnosedRound != 0 {
			c.diagnoser.handleSpeed(result)
		} else {
			c.stragglers.endMeasurement(result)
		}
	case job.Progress:
		if r := c.findRound(result.Task.Round); r != nil {
			r.downloads.observeProgress(result)
		}
	case taskResult:
		if r := c.findRound(result.GetTask().Round); r != nil {
			// The transcript may have a damaged file, so SetMix is repeated.
			r.hasOutput = !r.work.handleResult(result) && r.hasOutput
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
		r.advanceTime(elapsed, c.env.Uptime >= c.graceEndsAt)
	}
	c.diagnoseLateRound()
	c.plan()
	c.prepareCutoff()
}

func (c *Cascade) plan() {
	if c.published != nil {
		c.planPublishedRound()
	}
	if r := c.findActiveRound(); r != nil && !c.IsHalted() {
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
	} else if c.published != nil && c.published.number == number {
		return c.published.round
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
		c.rounds = slices.Insert(c.rounds, index, newRound(&c.host, number))
	}
	return c.rounds[index]
}

func getMaxFaultCount(env *machine.Env) int { return env.OperatorCount() - env.Quorum() }

func selectPeers(env *machine.Env) machine.OperatorSet {
	return selectOperators(env, func(operator int) bool { return operator != env.Self })
}

// selectOperators returns the operators of the roster for which matches is true.
func selectOperators(env *machine.Env, matches func(operator int) bool) (operators machine.OperatorSet) {
	for operator := 1; operator <= env.OperatorCount(); operator++ {
		if matches(operator) {
			operators.Add(operator)
		}
	}
	return operators
}

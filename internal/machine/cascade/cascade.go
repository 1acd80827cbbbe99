// Package cascade is the state machine that takes a round from its input set to its output: who
// shuffles, which files to fetch, and whom to stop waiting for. It handles only hashes and signed
// records, and package mixer runs its jobs. docs/design/schedule.md explains the schedule.
//
// Each planning pass lists the jobs, downloads and waits that should be running, and ends the rest.
// The planners here cover attempts, stages and proofs. The subpackages own the state that they use.
package cascade

import (
	"cmp"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/exclusion"
	"petrel.example/petrel/internal/machine/cascade/gate"
	"petrel.example/petrel/internal/machine/cascade/gossip"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/measurement"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
	"petrel.example/petrel/internal/machine/cascade/timing"
	"petrel.example/petrel/internal/machine/cascade/workspace"
	"petrel.example/petrel/protocol"
)

const (
	// futureRoundCount is how far past the newest local round a peer's records are kept.
	futureRoundCount = 2

	defaultMinRelayedRowCount = 4096
)

// Peers is the failure detector.
type Peers interface {
	exclusion.FailureDetector
	// GetWorkerCount returns the number of workers that this operator has, and that a quorum has too.
	GetWorkerCount() int
	// GetRowTime returns the time that a quorum needs for each row of a round.
	GetRowTime() time.Duration
	// GetConclusiveRowTime returns the time that operator reports of itself, or 0 before it has enough self-tests.
	GetConclusiveRowTime(operator int) time.Duration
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
	env       *machine.Env
	peers     Peers
	options   Options
	decisions gate.Decisions
	topology  topology
	meter     *measurement.Meter
	backoffs  []exclusion.Backoff // By roster index.
	// invalidSharers have sent an invalid share in any round. Their shares are verified before use.
	invalidSharers machine.OperatorSet
	storedDelays   exclusion.DelayRecord // As of the start of the process.
}

// Cascade schedules the shuffles and the decryption of every unpublished round.
// It stores only the delays of its peers and its link rate: after a restart it learns the round from its peers.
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
	return &Cascade{host: host{env: env, peers: peers, options: options, topology: newTopology(env, peers),
		meter: measurement.New(env), backoffs: make([]exclusion.Backoff, env.OperatorCount()+1)}}
}

// Restore implements machine.Machine.
func (c *Cascade) Restore(key string, value []byte) (err error) {
	switch key {
	case exclusion.RecordKey:
		c.storedDelays, err = exclusion.DecodeRecord(value, c.env.OperatorCount())
	case measurement.LinkRateKey:
		err = c.meter.RestoreLinkRate(value)
	}
	return err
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
	return r.verifier.outputRoot, r.verifier.hasOutput
}

// Forget drops all rounds up to lastRound, which have been published.
func (c *Cascade) Forget(lastRound uint64) {
	if lastRound <= c.forgottenRound {
		return
	}
	if r := c.findActiveRound(); r != nil && r.number <= lastRound {
		c.graceEndsAt = c.env.Uptime + r.timing.GetBudget()/r.delays.GetGrowth()
		c.meter.SetPreviousRowCount(r.input.RowCount)
		r.accuser.updateBackoffs()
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
		r.work.CancelUnplannedTasks()
	}
}

// IsHalted reports whether the decryption gate is closed permanently.
func (c *Cascade) IsHalted() bool { return c.decisions.IsHalted() }

// ReportDelayers names the operators that have delayed the agreement on a round. If that round
// is late, they are accused, so that no operator can delay both its decision and its mix.
func (c *Cascade) ReportDelayers(number uint64, delayers machine.OperatorSet) {
	if r := c.findRound(number); r != nil {
		r.accuser.delayers = delayers
	}
}

// NeedsFrequentHeartbeats reports whether peers can use them to detect a crash of this operator earlier.
func (c *Cascade) NeedsFrequentHeartbeats() bool {
	r := c.findActiveRound()
	if r == nil {
		return false
	}
	timeout := r.pacer.getStopTimeout()
	return timeout > 0 && timeout < c.peers.GetTimeout()
}

// GetPace returns the measured link rate in bytes a second, and the step of the active round, or 0 without one.
func (c *Cascade) GetPace() (linkRate float64, step time.Duration) {
	if r := c.findActiveRound(); r != nil {
		step = r.timing.Step
	}
	return c.meter.GetLinkRate(), step
}

// HandleMessage implements machine.Machine.
func (c *Cascade) HandleMessage(sender int, message machine.Message) {
	switch message := message.(type) {
	case recordlog.Records:
		if r := c.openRound(message.Round); r != nil && r.log.AddRecords(message.Records) {
			c.plan()
		}
	case ClockOffsets:
		c.topology.setOffsets(sender, message.Offsets)
	case measurement.Report:
		c.handleReport(sender, message)
	case gossip.Status:
		c.meter.SetBaseline(sender, message.Baseline)
		if c.published != nil && c.published.number == message.Round {
			c.published.lastStatusAt = c.env.Uptime
		}
		if r := c.findRound(message.Round); r != nil && r.statuses.HandleStatus(sender, message) {
			c.plan()
		}
	}
}

// HandleResult implements machine.Machine.
func (c *Cascade) HandleResult(result machine.Result) {
	switch result := result.(type) {
	case job.ProbeEnded:
		c.meter.HandleProbe(result)
	case job.SpeedMeasured:
		c.meter.HandleSpeed(result)
	case job.Progress:
		if r := c.findRound(result.Task.Round); r != nil {
			r.downloads.ObserveProgress(result)
		}
	case workspace.Result:
		if r := c.findRound(result.GetTask().Round); r != nil {
			// The transcript may have a damaged file, so SetMix is repeated.
			hasDamagedFiles := r.work.HandleResult(result)
			r.verifier.hasOutput = r.verifier.hasOutput && !hasDamagedFiles
			c.plan()
		}
	}
}

// Tick implements machine.Machine.
func (c *Cascade) Tick() {
	elapsed := c.env.Uptime - c.lastTickAt
	if elapsed < timing.PlanInterval {
		return
	}
	c.lastTickAt = c.env.Uptime
	if r := c.findActiveRound(); r != nil {
		r.pacer.advanceTime(elapsed, c.env.Uptime >= c.graceEndsAt)
	}
	c.diagnoseLateRound()
	c.plan()
	if isWarmUpDue := c.meter.PlanBaseline(c.findActiveRound() != nil); isWarmUpDue {
		c.warmUpPredecessors(c.env.Network.OpenRound(c.env.Wall))
	}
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
	return slices.BinarySearchFunc(c.rounds, number, func(r *round, number uint64) int {
		return cmp.Compare(r.number, number)
	})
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

// Messages returns one value of each message type.
func Messages() []machine.Message {
	return []machine.Message{recordlog.Records{}, gossip.Status{}, ClockOffsets{}, measurement.Report{}}
}

package exclusion

import (
	"cmp"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/timing"
)

const (
	// The outage allowance is minOutageAllowance times the epoch, up to maxOutageAllowance.
	minOutageAllowance, maxOutageAllowance = 5 * time.Second, 30 * time.Second
	// MaxPauseAllowance limits SilenceLimits.PauseAllowance, and so the time that a crash wastes.
	MaxPauseAllowance = 6 * time.Second
)

// FailureDetector says which peers are heard.
type FailureDetector interface {
	IsSuspected(operator int) bool
	// GetIdleTime returns how long ago anything arrived from operator.
	GetIdleTime(operator int) time.Duration
	// HasStopped reports whether operator was sending frequent heartbeats, and no operator receives them any more.
	HasStopped(operator int) bool
	// ReportsFault reports whether operator is heard, and says that it cannot finish a round.
	ReportsFault(operator int) bool
	// GetTimeout returns the idle time after which a peer is suspected. It grows with the load.
	GetTimeout() time.Duration
}

// SilenceLimits are the silences that a round's size and hardware explain.
type SilenceLimits struct {
	// StopTimeout, unless it is 0, is the idle time after which a peer that has stopped is unreachable.
	// Any other peer is then only avoided as a source.
	StopTimeout time.Duration
	// PauseAllowance is the silence for which an unreachable peer is not yet accused.
	PauseAllowance time.Duration
}

// Silences decides which silent peers count as crashed.
type Silences struct {
	env        *machine.Env
	detector   FailureDetector
	exclusions *Set
	timing     *timing.Timing

	limits      SilenceLimits
	unreachable machine.OperatorSet
	diagnosed   machine.OperatorSet // They count as unreachable, but have not paused.
	outageTimes []time.Duration     // By roster index: how long the peer has been unreachable in this epoch.
	// falselyAccused have stayed reachable although they lacked only one accuser. A delay
	// of their heartbeats at one honest operator must not exclude them, so only their budgets count.
	falselyAccused machine.OperatorSet
	accusedAt      map[exclusionKey]time.Duration // The Env.Uptime from which the peer has lacked only one accuser.
}

// NewSilences returns the state of a round in which every peer is reachable.
func NewSilences(exclusions *Set, roundTiming *timing.Timing, detector FailureDetector) *Silences {
	return &Silences{env: exclusions.env, detector: detector, exclusions: exclusions, timing: roundTiming,
		outageTimes: make([]time.Duration, exclusions.env.OperatorCount()+1), accusedAt: map[exclusionKey]time.Duration{}}
}

// Update chooses the unreachable operators.
func (s *Silences) Update(limits SilenceLimits) {
	s.limits, s.unreachable, s.diagnosed = limits, s.env.SelectOperators(s.detector.IsSuspected), 0
	if limits.StopTimeout == 0 {
		return
	}
	idleTimeout := max(2*limits.StopTimeout, s.timing.Step)
	idle := s.env.GetPeers() & s.env.SelectOperators(func(peer int) bool {
		idleTime := s.detector.GetIdleTime(peer)
		return idleTime > idleTimeout || idleTime > limits.StopTimeout && s.detector.HasStopped(peer)
	})
	if (s.unreachable | idle).Len() <= s.timing.MaxFaultCount {
		s.unreachable |= idle
	}
}

// GetUnusableSources returns the operators from which the round downloads nothing: the unreachable ones, and those
// that are idle here although others hear them. Changing a source excludes nobody, so it needs no confirmation.
func (s *Silences) GetUnusableSources() machine.OperatorSet {
	unusable := s.unreachable | s.env.GetPeers()&s.env.SelectOperators(func(peer int) bool {
		return s.limits.StopTimeout > 0 && s.detector.GetIdleTime(peer) > s.limits.StopTimeout
	})
	if unusable.Len() > s.timing.MaxFaultCount {
		return s.unreachable
	}
	return unusable
}

// AddDiagnosedPeers treats peers as silent until the next Update.
func (s *Silences) AddDiagnosedPeers(peers machine.OperatorSet) {
	s.diagnosed |= peers &^ s.unreachable
	s.unreachable |= peers
}

// GetUnreachable includes this operator while it cannot finish a round.
func (s *Silences) GetUnreachable() machine.OperatorSet { return s.unreachable }

// AddTime extends the outages of the unreachable peers.
func (s *Silences) AddTime(elapsed time.Duration) {
	for peer := range s.unreachable.All() {
		s.outageTimes[peer] += elapsed
	}
}

// StartEpoch forgets the false accusations, and the outages that have ended.
func (s *Silences) StartEpoch() {
	s.falselyAccused = 0
	for peer := range (s.env.GetPeers() &^ s.unreachable).All() {
		s.outageTimes[peer] = 0
	}
}

// DetectFalseAccusations examines the peers that have not been interrupted in this epoch.
func (s *Silences) DetectFalseAccusations(delays *Delays) {
	for peer := range (s.env.GetPeers() &^ s.unreachable &^ s.exclusions.excluded).All() {
		if !s.exclusions.LacksOneAccuser(peer) || delays.IsInterrupted(peer) {
			continue
		}
		key := exclusionKey{s.exclusions.epoch, peer}
		s.accusedAt[key] = cmp.Or(s.accusedAt[key], s.env.Uptime)
		// The accusers of a real failure can be ahead of this operator, but not by half the timeout.
		if s.env.Uptime-s.accusedAt[key] > s.detector.GetTimeout()/2 {
			s.falselyAccused.Add(peer)
		}
	}
}

// GetAwaited returns the unreachable peers that are neither accused nor charged yet. Excluding at once is
// best against crashes, and waiting is best against pauses that follow each other closely. So the epochs alternate.
func (s *Silences) GetAwaited() (awaited machine.OperatorSet) {
	epoch := time.Duration(s.exclusions.epoch)
	allowance := min(epoch%2*epoch*minOutageAllowance, maxOutageAllowance)
	for peer := range (s.unreachable & s.env.GetPeers()).All() {
		silence := max(s.detector.GetIdleTime(peer), s.detector.GetTimeout()+s.outageTimes[peer])
		mayBePaused := silence < min(s.limits.PauseAllowance, MaxPauseAllowance) && !s.detector.ReportsFault(peer) &&
			!s.diagnosed.Contains(peer)
		if s.outageTimes[peer] < allowance || mayBePaused {
			awaited.Add(peer)
		}
	}
	return awaited
}

// GetCrashed returns the operators whose silence is cause for an accusation. If a quorum
// is unreachable, the fault is this operator's. It withdraws only from the first epoch.
func (s *Silences) GetCrashed() machine.OperatorSet {
	if s.unreachable.Len() > s.timing.MaxFaultCount {
		return 0
	}
	crashed := s.unreachable &^ s.GetAwaited() &^ s.falselyAccused
	if s.exclusions.epoch > 0 {
		crashed.Remove(s.env.Self)
	}
	return crashed
}

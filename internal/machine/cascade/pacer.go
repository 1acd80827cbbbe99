package cascade

import (
	"time"

	"petrel.example/petrel/internal/machine/cascade/exclusion"
	"petrel.example/petrel/internal/machine/cascade/measurement"
	"petrel.example/petrel/internal/machine/cascade/timing"
)

const (
	// The stall timeout and the shortest step are these fractions of the failure detector's timeout.
	stallDivisor   = 4
	minStepDivisor = 6
	// From minCostlyRestartRowCount rows on, an idle peer counts as unreachable before it is suspected.
	minCostlyRestartRowCount = 30_000

	// maxRowsPerWorker is what one machine of the reference cluster mixes in time.
	maxRowsPerWorker = 2_000_000
	// A healthy round takes as long as eight shuffles. The margin is for operators that share their cores.
	minShufflesPerRound = 2
	// A silent peer is awaited for this fraction of the work that its exclusion would discard, up to
	// maxRestartAllowance. Longer pauses are rare, and each real crash costs that time.
	restartCostDivisor  = 2
	maxRestartAllowance = 4 * time.Second

	// LateRoundAge is the time from the cutoff after which a round is late. Relays make the usual round fast, but
	// a delay that they cause is attributed to nobody. A late round disables them, so that GetMixBound holds.
	LateRoundAge = 20 * time.Second
	// MaxLateStep limits the step of a late round, which peers could lengthen by slowing probes and causing work.
	MaxLateStep = 470 * time.Millisecond
)

// pacer keeps the clock and the timeouts of a round.
type pacer struct {
	*components
	roundTrip time.Duration // To a quorum, as measured before the round.
	// hasStalled is set once this operator has seen the round stall. A large round ignores a diagnosis until then.
	hasStalled bool
}

// advanceTime charges the waits of the last pass. Peers are charged only while they can be
// expected to make progress: before the decision, a peer may not have seen this input set.
func (p *pacer) advanceTime(elapsed time.Duration, hasGraceEnded bool) {
	hasQuorum := p.env.SelectOperators(p.peers.IsSuspected).Len() <= p.env.GetMaxFaultCount()
	if hasGraceEnded && hasQuorum && p.decisions.IsDecided(p.number) && !p.input.List.IsZero() {
		p.timing.Now += timing.ProgressTime(elapsed)
		p.delays.ChargeWaits(elapsed, p.silences.GetAwaited())
	}
	p.silences.AddTime(elapsed)
	if p.exclusions.GetEpoch() > 0 || p.getAge() >= LateRoundAge { // A write would slow down the usual round.
		p.delays.Store()
	}
	p.work.ObserveJobDurations()
	if hasQuorum {
		p.meter.RepeatProbes(p.input.RowCount, p.delays.GetLargestCharge() > p.timing.Stall)
	}
}

func (p *pacer) getAge() time.Duration { return p.env.Wall.Sub(p.env.Network.Cutoff(p.number)) }

// followEpoch applies the waits of a new epoch.
func (p *pacer) followEpoch() {
	if hasEnded := p.delays.FollowEpoch(); hasEnded {
		p.updateTiming()
		p.silences.StartEpoch()
	}
}

// updateTiming uses only what a quorum has achieved, or this operator itself. So an evenly slow
// network gets long waits, and no minority can extend them.
func (p *pacer) updateTiming() {
	timeout, growth := max(p.peers.GetTimeout(), p.env.Network.MaxMessageDelay, stallDivisor*p.roundTrip),
		p.delays.GetGrowth()
	minStep := max(timeout/minStepDivisor, p.getExpectedShuffleTime(), p.work.GetInitialStep())
	step, isLate := max(minStep, p.meter.GetListTime(p.getRowsPerLink()), p.work.GetStep()), p.isLate(minStep)
	if isLate {
		step = min(step, MaxLateStep)
	}
	// The margin covers the peers whose clocks make the round late a little later.
	if p.timing.Now > 0 && p.getAge() < LateRoundAge+2*p.env.Network.MaxMessageDelay {
		p.firstLateEpoch = p.exclusions.GetEpoch() + 1
	}
	previous := p.timing
	p.timing = timing.Timing{Now: previous.Now, Step: growth * step, Stall: growth * timeout / stallDivisor,
		MaxFaultCount: p.env.GetMaxFaultCount(), IsLate: isLate}
	if isLate && !previous.IsLate && previous.GetTurn() > p.timing.GetTurn() {
		p.delays.ScaleCharges(float64(p.timing.GetTurn()) / float64(previous.GetTurn()))
	}
	p.silences.Update(exclusion.SilenceLimits{StopTimeout: p.getStopTimeout(),
		PauseAllowance: p.getPauseAllowance()})
	p.applyDiagnosis()
	p.downloads.AdvanceTime(p.silences.GetUnusableSources(), p.exclusions.GetExcluded())
}

// getExpectedShuffleTime returns the quorum's time for a shuffle, by the baseline. Intake can saturate small
// machines during that test, so a large round limits it by the self-tests, on which its admission rests.
func (p *pacer) getExpectedShuffleTime() time.Duration {
	shuffleTime, rowTime := p.meter.GetQuorumShuffleTime(p.input.RowCount), p.peers.GetRowTime()
	if p.input.RowCount <= measurement.MaxProbedRowCount || rowTime == 0 {
		return shuffleTime
	}
	return min(shuffleTime, rowTime*time.Duration(p.input.RowCount)/minShufflesPerRound)
}

// getRowsPerLink returns the rows of a list that cross one worker's link. A pool counts with no more
// workers than the round needs, so its further ones are slack.
func (p *pacer) getRowsPerLink() int {
	neededCount := (p.input.RowCount + maxRowsPerWorker - 1) / maxRowsPerWorker
	return p.input.RowCount / max(min(neededCount, p.peers.GetWorkerCount()), 1)
}

// isLate exempts a round for which MaxLateStep is too short even at the full measured speed. Large rounds
// and slow networks reach LateRoundAge without a fault, and need relays. Peers cannot lengthen minStep.
func (p *pacer) isLate(minStep time.Duration) bool {
	step := max(minStep, p.meter.GetShortestListTime(p.getRowsPerLink()))
	return p.delays.GetGrowth() == 1 && timing.MinRateFraction*float64(step) <= float64(MaxLateStep) &&
		p.getAge() >= LateRoundAge
}

// getStopTimeout returns exclusion.SilenceLimits.StopTimeout. A restart repeats the round's work, so a large round does
// not wait for the failure detector's whole timeout. Slow links and shared cores delay heartbeats for longer.
func (p *pacer) getStopTimeout() time.Duration {
	if p.input.RowCount < minCostlyRestartRowCount {
		return 0
	}
	return max(p.timing.Stall, p.meter.GetListTime(p.getRowsPerLink())/2, p.meter.GetQuorumShuffleTime(p.input.RowCount))
}

// getPauseAllowance returns exclusion.SilenceLimits.PauseAllowance. Slow or shared processors can keep a process from
// running. And an exclusion discards the attempt's work, so a large round waits in proportion to that work.
// The time of earlier attempts is deducted, so that crashes in turn do not each cost that wait.
func (p *pacer) getPauseAllowance() time.Duration {
	allowance := p.meter.GetQuorumShuffleTime(measurement.MeasuredRowCount)
	if p.attempt.Order == nil {
		return allowance
	}
	restartCost := p.timing.Now.Since(p.attempt.StartedAt) - p.attempt.StartedAt.Since(0)
	return max(allowance, min(restartCost/restartCostDivisor, p.timing.Step, maxRestartAllowance))
}

// applyDiagnosis treats the slow peers as unreachable in the first epoch. Their totals of delay cover the later ones.
// Excluding them is worth a new epoch, unless that would lack a quorum of fast operators too.
func (p *pacer) applyDiagnosis() {
	if p.exclusions.GetEpoch() > 0 || p.input.RowCount > measurement.MaxProbedRowCount && !p.hasStalled {
		return
	}
	slow := p.meter.FindDiagnosedPeers(p.number, p.input.RowCount, measurement.DiagnosisLifetime)
	late := p.exclusions.GetExcluded() &
		p.env.SelectOperators(func(peer int) bool { return p.delays.GetTotal(peer) > exclusion.PredictedDelay })
	if unreachable := p.silences.GetUnreachable(); (late | unreachable | slow).Len() <= p.timing.MaxFaultCount {
		for peer := range (slow &^ unreachable).All() {
			p.delays.AddDelay(peer, exclusion.ProvenDelay)
		}
		p.delays.MarkInterrupted(slow) // So that each is added once.
		p.silences.AddDiagnosedPeers(slow)
	}
}

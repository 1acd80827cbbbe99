package cascade

import (
	"cmp"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
)

// The probes before the cutoff miss an operator that slows down after them. So once a round
// is late, all operators measure their links, processors and disks at the same time.

const (
	// diagnosisTimeout ends the probes, which need diagnosisProbeTime together at the known link rate.
	diagnosisTimeout      = 500 * time.Millisecond
	diagnosisProbeTime    = diagnosisTimeout / 4
	maxDiagnosisProbeSize = 2 << 20
	// syncDelayPeriod is the time constant of the moving average Diagnosis.SyncDelay.
	syncDelayPeriod = 2 * time.Second
	// receiveRatePeriod is that of diagnoser.receiveRate.
	receiveRatePeriod = 250 * time.Millisecond
)

// Usage is a sample of the shell's counters.
type Usage struct {
	// SentSize and ReceivedSize are the bytes exchanged with all peers since the process started.
	SentSize, ReceivedSize uint64
	// BusyTime is the CPU time of the process, divided by the number of its cores.
	BusyTime time.Duration
	// SyncTime is the age of the running sync of the store, or 0.
	SyncTime time.Duration
}

// Diagnosis is what an operator has measured so far during a late round. A zero field is unknown.
// An operator that receives one starts its own, at most once in a round.
type Diagnosis struct {
	Round uint64
	// DecodeTime is Speed.DecodeTime, and BusyPercent the part of its cores that the process used meanwhile.
	DecodeTime  time.Duration
	BusyPercent int
	// SyncDelay is the mean time for which the disk has lately delayed messages and jobs.
	SyncDelay time.Duration
	// ProbeRate is the rate, in bytes a second, at which padding arrived from a quorum.
	ProbeRate uint64

	// The other fields are set once all probes have ended.
	IsComplete bool
	// Unanswered are the peers whose padding was late.
	Unanswered machine.OperatorSet
	// SendRate and ReceiveRate cover all traffic during diagnosisTimeout.
	SendRate, ReceiveRate uint64
}

// MessageKind implements machine.Message.
func (Diagnosis) MessageKind() string { return "cascade/diagnosis" }

// diagnoser runs this operator's part of the latest diagnosis, and collects the peers' reports.
type diagnoser struct {
	env        *machine.Env
	reports    []Diagnosis // By roster index.
	stragglers *stragglers

	usage       Usage
	sampledAt   time.Duration // Times are values of Env.Monotonic, because a pause is slowness too.
	syncDelay   time.Duration
	receiveRate float64 // A moving average, in bytes a second.

	startedAt   time.Duration
	startUsage  Usage
	probes      probeRun
	isMeasuring bool
}

func newDiagnoser(env *machine.Env, stragglers *stragglers) diagnoser {
	return diagnoser{env: env, reports: make([]Diagnosis, env.OperatorCount()+1), stragglers: stragglers}
}

func (d *diagnoser) getOwnReport() *Diagnosis { return &d.reports[d.env.Self] }

func (d *diagnoser) getElapsed() time.Duration {
	return max(d.env.Monotonic-d.startedAt, time.Millisecond)
}

// sendReport does not wait for the disk, which may be what is slow.
func (d *diagnoser) sendReport() { d.env.BroadcastHeartbeat(*d.getOwnReport()) }

// ObserveUsage must be called before each Tick.
func (c *Cascade) ObserveUsage(usage Usage) {
	d := &c.diagnoser
	elapsed := d.env.Monotonic - d.sampledAt
	d.receiveRate = (d.receiveRate*receiveRatePeriod.Seconds() + float64(usage.ReceivedSize-d.usage.ReceivedSize)) / (receiveRatePeriod + elapsed).Seconds()
	weight := min(float64(elapsed)/float64(syncDelayPeriod), 1)
	d.syncDelay += time.Duration(weight * float64(usage.SyncTime-d.syncDelay))
	d.usage, d.sampledAt = usage, d.env.Monotonic
}

// diagnoseLateRound starts a diagnosis if the round is stalled, or if its proposal is late.
func (c *Cascade) diagnoseLateRound() {
	c.diagnoser.completeReport()
	if r := c.findActiveRound(); r != nil {
		if r.isStalled() && c.canDiagnose(r.input.RowCount) {
			c.startDiagnosis(r.number)
		}
		return
	}
	next, rowCount := c.forgottenRound+1, c.preparation.rowCount
	allowance := c.peers.GetTimeout()/stallDivisor + c.stragglers.probes.getListTime(rowCount)
	if delay := c.env.Wall.Sub(c.env.Network.Cutoff(next)) - allowance; delay > 0 && delay < c.peers.GetTimeout() && c.canDiagnose(rowCount) {
		c.startDiagnosis(next)
	}
}

// canDiagnose is false if the quorum's processors are slow. Operators that share their cores and disk look idle and stalled in
// every round, and starve each other for longer than diagnosisTimeout. The wait budgets still exclude a bottleneck there.
func (c *Cascade) canDiagnose(rowCount int) bool {
	return isProbedSize(rowCount) && c.stragglers.getQuorumShuffleTime(rowCount) <= maxStepTime
}

// progressMark is the state of a round when it last advanced, or had a known reason not to.
type progressMark struct {
	eventCount int
	at         progressTime
	busyTime   time.Duration
}

// isStalled reports whether the round has had no event for too long, although this
// operator's cores were mostly free and no shuffler seems to have crashed.
func (r *round) isStalled() bool {
	now := progressMark{len(r.timeline.isRecorded) + r.exclusions.excluded.Len(), r.budgets.now, r.diagnoser.usage.BusyTime}
	if c := r.attempt.getChain(); c != nil { // The fastest verifier has no other events while it waits for a quorum.
		now.eventCount += r.openRun(c).decryption.gatedOperators.Len()
	}
	elapsed := now.at.since(r.lastProgress.at)
	isOverdue := elapsed > max(r.timing.stall, r.stragglers.probes.getListTime(r.input.RowCount), r.stragglers.getQuorumShuffleTime(r.input.RowCount)/2)
	if now.eventCount != r.lastProgress.eventCount || r.hasOutput || isOverdue && now.busyTime-r.lastProgress.busyTime > elapsed/2 {
		r.lastProgress = now
		return false
	}
	return isOverdue && !slices.ContainsFunc(r.attempt.order, r.peers.HasStopped)
}

// handleDiagnosis does not follow an operator that is known to be slow, to which every round seems late.
func (c *Cascade) handleDiagnosis(sender int, report Diagnosis) {
	c.diagnoser.reports[sender] = report
	if rowCount := c.getExpectedRowCount(); !c.stragglers.contains(sender, report.Round, rowCount) {
		c.startDiagnosis(report.Round)
	}
}

// startDiagnosis does nothing unless round is the latest closed one, is unpublished, and has had no diagnosis.
func (c *Cascade) startDiagnosis(round uint64) {
	d := &c.diagnoser
	if round <= max(c.forgottenRound, d.getOwnReport().Round) || round+1 != c.env.Network.OpenRound(c.env.Wall) {
		return
	}
	rate := cmp.Or(c.stragglers.probes.linkRate, maxLinkRate)
	d.probes = probeRun{size: min(int64(rate*diagnosisProbeTime.Seconds())/int64(c.env.OperatorCount()-1), maxDiagnosisProbeSize), pending: selectPeers(c.env)}
	// The padding would slow down the list that everybody awaits, and a downlink at this rate passes anyway.
	if r := c.findActiveRound(); r != nil && r.isOwnStageNext() && getTransferTime(r.input.RowCount, max(d.receiveRate, 1)) < maxStepTime {
		d.probes.pending = 0
	}
	d.startedAt, d.startUsage, d.isMeasuring = c.env.Monotonic, d.usage, true
	*d.getOwnReport() = Diagnosis{Round: round, SyncDelay: max(d.syncDelay, 1)}
	d.sendReport()
	c.env.RecordEvent(round, EventDiagnosisStarted, 0)
	c.env.Start(job.MeasureSpeed{RowCount: measuredRowCount, DiagnosedRound: round})
	for peer := range d.probes.pending.All() {
		c.env.Start(job.Probe{Peer: peer, Size: d.probes.size, Timeout: diagnosisTimeout, DiagnosedRound: round})
	}
}

func (r *round) isOwnStageNext() bool {
	return slices.Index(r.attempt.order, r.env.Self) == len(r.attempt.last.getLineage())
}

func (d *diagnoser) handleProbe(result job.ProbeEnded) {
	if own := d.getOwnReport(); result.DiagnosedRound == own.Round && !own.IsComplete && result.IsComplete {
		d.probes.addResult(result, d.getElapsed(), d.env.Quorum()-1)
	}
}

func (d *diagnoser) handleSpeed(result job.SpeedMeasured) {
	if result.DiagnosedRound == d.getOwnReport().Round {
		d.isMeasuring = false
		d.setDecodeTime(result.RowDecodeTime)
		d.sendReport()
	}
}

func (d *diagnoser) setDecodeTime(rowTime time.Duration) {
	own := d.getOwnReport()
	own.DecodeTime, own.BusyPercent = rowTime, int(100*(d.usage.BusyTime-d.startUsage.BusyTime)/d.getElapsed())
}

// completeReport waits for no job, since the jobs of a slow operator end late.
func (d *diagnoser) completeReport() {
	own, elapsed := d.getOwnReport(), d.getElapsed()
	if own.Round == 0 || own.IsComplete || elapsed < diagnosisTimeout {
		return
	}
	if d.isMeasuring {
		d.setDecodeTime(elapsed / measuredRowCount)
	}
	own.IsComplete, own.Unanswered, own.ProbeRate = true, d.probes.pending, uint64(d.probes.rate)
	own.SendRate = uint64(float64(d.usage.SentSize-d.startUsage.SentSize) / elapsed.Seconds())
	own.ReceiveRate = uint64(float64(d.usage.ReceivedSize-d.startUsage.ReceivedSize) / elapsed.Seconds())
	own.SyncDelay = max(own.SyncDelay, d.syncDelay)
	d.sendReport()
}

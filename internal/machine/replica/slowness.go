package replica

import (
	"math"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/protocol"
)

const (
	// selfTestRound is the DiagnosedRound of a self-test. No diagnosis has it.
	selfTestRound = math.MaxUint64
	// A round is in a backlog once the next one has been waiting for minBacklogTime.
	minBacklogTime = 10 * time.Second

	// Each maxLocalDelay of a self-test or of one sync counts as a delay of this operator.
	maxLocalDelay = time.Second
)

// slownessState finds the slow operators that heartbeats do not show. Durations are values of Env.Uptime.
type slownessState struct {
	isSelfTestRunning bool
	selfTestStartTime time.Duration
	nextDelayTime     time.Duration
	syncTime          time.Duration // How long the running sync has taken.
	speed             speedMeter
	undialable        machine.OperatorSet
	// reprobeTimes holds, for each peer that was down, the cutoff by which it has been probed again.
	reprobeTimes [protocol.MaxOperatorCount + 1]time.Time
}

// SetUndialablePeers reports the peers that send heartbeats, but accept no connection for batches or files.
func (r *Replica) SetUndialablePeers(peers machine.OperatorSet) {
	r.slowness.undialable = peers
	r.cascade.GetMeter().SetUndialablePeers(peers)
}

func (r *Replica) checkSlowness() {
	s, now := &r.slowness, r.env.Uptime
	// A round's own jobs would delay the self-test. In a backlog, some round is always being mixed.
	isMixing := r.inputSets[r.publishedRound+1].Count > 0
	hasBacklog := r.env.Wall.Sub(r.env.Network.Cutoff(r.publishedRound+2)) >= minBacklogTime
	if !s.isSelfTestRunning && (!isMixing || hasBacklog) && now >= s.selfTestStartTime+s.speed.getSelfTestInterval() {
		s.isSelfTestRunning, s.selfTestStartTime = true, now
		r.env.Start(job.MeasureSpeed{RowCount: s.speed.getSelfTestRowCount(), DiagnosedRound: selfTestRound, UsesAllWorkers: true})
	}
	if isLate := s.syncTime >= maxLocalDelay || s.isSelfTestRunning && now >= s.selfTestStartTime+maxLocalDelay; isLate && now >= s.nextDelayTime {
		s.nextDelayTime = now + maxLocalDelay
		r.detector.ObserveOwnDelay()
	}
	// A peer that was down has failed its probe too, which says nothing about its speed.
	slow, nextCutoff := r.cascade.GetMeter().GetSlowOperators(), r.cascade.GetNextProbedCutoff()
	for peer := 1; peer <= r.env.OperatorCount(); peer++ {
		// A time after nextCutoff is from a clock that was ahead.
		if r.detector.IsSuspected(peer) || s.reprobeTimes[peer].After(nextCutoff) {
			s.reprobeTimes[peer] = nextCutoff
		}
		if r.env.Wall.Before(s.reprobeTimes[peer]) {
			slow.Remove(peer)
		}
	}
	r.detector.SetMeasuredSlow(slow | s.undialable)
}

// endSelfTest reports whether result is that of a self-test.
func (r *Replica) endSelfTest(result machine.Result) bool {
	measured, isMeasurement := result.(job.SpeedMeasured)
	if !isMeasurement || measured.DiagnosedRound != selfTestRound {
		return false
	}
	if r.slowness.isSelfTestRunning = false; measured.HasFailed {
		return true
	}
	r.cascade.GetMeter().ObserveSelfTest()
	r.slowness.speed.addSample(measured.RowDecodeTime, r.env.Uptime)
	r.detector.SetRowTimeConclusive(r.cascade.GetMeter().IsSelfTestConclusive())
	r.detector.SetRowTime(r.slowness.speed.getRowTime(r.env.OperatorCount()))
	return true
}

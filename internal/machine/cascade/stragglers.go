package cascade

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/job"
)

const (
	// maxBackoffRounds bounds the rounds for which a repeatedly late operator is left out.
	maxBackoffRounds = 15
	// decodesPerShuffle is the cost of a shuffle with precomputed pads, in decodings of one list.
	decodesPerShuffle = 4
	// A processor or link is too slow if it needs more than maxStepTime for one list of the round, and
	// this many times as long as a quorum's. The portable kernel needs four times as long as the fastest.
	maxProcessorSlowdown = 5
	maxLinkSlowdown      = 4
	maxStepTime          = time.Second
)

// Speed is what an operator has last measured of itself, for one row of a list. A zero field is unknown.
type Speed struct {
	DecodeTime, ReceiveTime time.Duration
	// RowCount is the size that the operator expected of the round, without the reports of its peers.
	RowCount int
}

// stragglers is what this operator knows of its peers' speed before a round.
// It accuses a slow peer at the start of the round, which excludes that peer only if a
// quorum has observed the same.
type stragglers struct {
	env    *machine.Env
	probes linkProbes
	debts  []debt  // By roster index.
	speeds []Speed // By roster index. Each operator reports its own.
	// reportedRowCount is the highest Speed.RowCount that more operators have reported than can be malicious.
	reportedRowCount int

	isMeasuring                        bool
	measurementStartedAt, nextReportAt time.Duration
}

// debt covers what probes miss, such as a peer that is fast only while it is probed.
type debt struct {
	// lateCount rises with each round in which the peer spent its budget, and falls with each that it shuffled.
	lateCount       int
	backoffEndRound uint64
}

func newStragglers(env *machine.Env) stragglers {
	count := env.OperatorCount() + 1
	return stragglers{env: env, probes: linkProbes{env: env}, debts: make([]debt, count), speeds: make([]Speed, count)}
}

// contains reports whether peer is expected to delay round, which has rowCount rows.
func (s *stragglers) contains(peer int, round uint64, rowCount int) bool {
	return peer != s.env.Self && (s.probes.slowPeers.Contains(peer) || round <= s.debts[peer].backoffEndRound ||
		s.hasSlowProcessor(peer, rowCount) || s.hasSlowDownlink(peer, rowCount))
}

// addDebt records that peer spent its budget in round, and was left out. It must now pass a probe.
func (s *stragglers) addDebt(peer int, round uint64) {
	d := &s.debts[peer]
	d.backoffEndRound, d.lateCount = round+1<<d.lateCount-1, min(d.lateCount+1, bits.Len(maxBackoffRounds))
	s.probes.slowPeers.Add(peer)
}

// reduceDebt records that peer was not left out of a round.
func (s *stragglers) reduceDebt(peer int) {
	s.debts[peer] = debt{lateCount: max(s.debts[peer].lateCount-1, 0)}
}

func (s *stragglers) setSpeed(operator int, reported Speed) {
	clamp := func(rowTime time.Duration) time.Duration { return min(max(rowTime, 0), time.Second) }
	s.speeds[operator] = Speed{clamp(reported.DecodeTime), clamp(reported.ReceiveTime), reported.RowCount}
	speeds := slices.SortedFunc(slices.Values(s.speeds[1:]), func(a, b Speed) int { return cmp.Compare(b.RowCount, a.RowCount) })
	s.reportedRowCount = speeds[getMaxFaultCount(s.env)].RowCount
}

// reportSpeed tells the peers the non-zero fields of measured.
func (s *stragglers) reportSpeed(measured Speed) {
	own := &s.speeds[s.env.Self]
	own.DecodeTime, own.ReceiveTime = cmp.Or(measured.DecodeTime, own.DecodeTime), cmp.Or(measured.ReceiveTime, own.ReceiveTime)
	s.env.Broadcast(Status{Speed: *own})
}

func (s *stragglers) startMeasurement() {
	if !s.isMeasuring {
		s.isMeasuring, s.measurementStartedAt, s.nextReportAt = true, s.env.Uptime, s.env.Uptime+statusInterval
		s.env.Start(job.MeasureSpeed{RowCount: measuredRowCount})
	}
}

// reportRunningMeasurement reports the time so far, because an overloaded machine may not finish before the cutoff.
func (s *stragglers) reportRunningMeasurement() {
	if s.isMeasuring && s.env.Uptime >= s.nextReportAt {
		s.nextReportAt = s.env.Uptime + statusInterval
		s.reportSpeed(Speed{DecodeTime: (s.env.Uptime - s.measurementStartedAt) / measuredRowCount})
	}
}

func (s *stragglers) endMeasurement(result job.SpeedMeasured) {
	s.isMeasuring = false
	s.reportSpeed(Speed{DecodeTime: result.RowDecodeTime})
}

// getQuorumShuffleTime covers operators that share their cores, because all measure at the same time.
func (s *stragglers) getQuorumShuffleTime(rowCount int) time.Duration {
	speeds := slices.SortedFunc(slices.Values(s.speeds[1:]), func(a, b Speed) int { return cmp.Compare(a.DecodeTime, b.DecodeTime) })
	return decodesPerShuffle * time.Duration(rowCount) * speeds[getMaxFaultCount(s.env)].DecodeTime
}

// getMaxStepTime returns the time for one list above which an operator can be a bottleneck. Operators
// that share their cores starve each other for moments, which delays a slow round very little.
func (s *stragglers) getMaxStepTime(rowCount int) time.Duration {
	return max(maxStepTime, s.getQuorumShuffleTime(rowCount))
}

func (s *stragglers) hasSlowProcessor(operator, rowCount int) bool {
	return s.isOutlier(operator, rowCount, maxProcessorSlowdown, func(speed Speed) time.Duration { return decodesPerStep * speed.DecodeTime })
}

func (s *stragglers) hasSlowDownlink(operator, rowCount int) bool {
	return s.isOutlier(operator, rowCount, maxLinkSlowdown, func(speed Speed) time.Duration { return speed.ReceiveTime })
}

func (s *stragglers) isOutlier(operator, rowCount int, maxSlowdown time.Duration, getRowTime func(Speed) time.Duration) bool {
	rowTime := getRowTime(s.speeds[operator])
	return time.Duration(rowCount)*rowTime > s.getMaxStepTime(rowCount) && selectOperators(s.env, func(other int) bool {
		otherTime := getRowTime(s.speeds[other])
		return otherTime > 0 && maxSlowdown*otherTime < rowTime
	}).Len() >= s.env.Quorum()
}

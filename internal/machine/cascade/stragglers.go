package cascade

import (
	"math/bits"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
)

const (
	// maxBackoffRounds bounds the rounds for which a repeatedly late operator is left out.
	maxBackoffRounds = 15
	// A processor is too slow if it needs maxSlowdown times as long as a quorum's, and
	// more than maxStepTime for one shuffle or proof of the round.
	maxSlowdown = 5
	maxStepTime = time.Second
)

// stragglers is what this operator has itself observed of its peers' speed before a round.
// It accuses a slow peer at the start of the round, which excludes that peer only if a
// quorum has observed the same.
type stragglers struct {
	env            *machine.Env
	probes         linkProbes
	debts          []debt          // By roster index.
	rowDecodeTimes []time.Duration // By roster index. Each operator reports its own, or 0.
}

// debt covers what probes miss, such as a peer that is fast only while it is probed.
type debt struct {
	// lateCount rises with each round in which the peer spent its budget, and falls with each that it shuffled.
	lateCount       int
	backoffEndRound uint64
}

func newStragglers(env *machine.Env) stragglers {
	count := env.OperatorCount() + 1
	return stragglers{env: env, probes: linkProbes{env: env}, debts: make([]debt, count), rowDecodeTimes: make([]time.Duration, count)}
}

// contains reports whether peer is expected to delay round, which has rowCount rows.
func (s *stragglers) contains(peer int, round uint64, rowCount int) bool {
	return peer != s.env.Self && (s.probes.slowPeers.Contains(peer) || round <= s.debts[peer].backoffEndRound || s.hasSlowProcessor(peer, rowCount))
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

func (s *stragglers) setRowDecodeTime(operator int, reported time.Duration) {
	s.rowDecodeTimes[operator] = min(max(reported, 0), time.Second)
}

func (s *stragglers) hasSlowProcessor(operator, rowCount int) bool {
	own := s.rowDecodeTimes[operator]
	if decodesPerStep*time.Duration(rowCount)*own <= maxStepTime {
		return false
	}
	reported := slices.DeleteFunc(slices.Sorted(slices.Values(s.rowDecodeTimes)), func(reported time.Duration) bool { return reported == 0 })
	return len(reported) >= s.env.Quorum() && own > maxSlowdown*reported[s.env.Quorum()-1]
}

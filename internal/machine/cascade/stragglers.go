package cascade

import (
	"math/bits"
	"time"
)

const (
	// proofBytesPerRow is what a shuffler sends to each peer: two columns and a proof.
	proofBytesPerRow = 84
	// maxBackoffRounds bounds the rounds for which a repeatedly late operator is left out.
	maxBackoffRounds = 15
)

// straggler is what this operator has itself observed of a peer's speed in earlier
// rounds. It accuses a slow peer at the start of a round, which excludes that peer
// only if a quorum has observed the same.
type straggler struct {
	// lateCount rises with each round that waited for the peer in vain, and falls with each that it shuffled.
	lateCount int
	// A probe measures only the link. The backoff covers slow computation, and lies.
	backoffEndRound uint64
	hasFailedProbe  bool
}

func (r *round) isStraggler(operator int) bool {
	// A later epoch has run out of shufflers, and needs the slow ones too.
	s := r.stragglers[operator]
	return r.epoch == 0 && (s.hasFailedProbe || r.number <= s.backoffEndRound)
}

// reviewStragglers runs once r is published. It probes the peers that were left out,
// off the critical path. All operators do so at once, as they would fetch a proof.
func (r *round) reviewStragglers() {
	for _, peer := range r.listPredecessors(r.ring) {
		s := &r.stragglers[peer]
		if !r.excluded.Contains(peer) {
			*s = straggler{lateCount: max(s.lateCount-1, 0)}
			continue
		}
		if r.lateOperators.Contains(peer) {
			s.backoffEndRound, s.hasFailedProbe = r.number+1<<s.lateCount-1, true
			s.lateCount = min(s.lateCount+1, bits.Len(maxBackoffRounds))
		}
		if !r.peers.IsSuspected(peer) {
			r.env.Start(Probe{Peer: peer, Size: proofBytesPerRow * int64(r.input.RowCount), Timeout: r.getStragglerTimeout(r.quorumProofTime) * 2 / 3})
		} else {
			s.hasFailedProbe = false // It may come back on another machine.
		}
	}
}

// getStragglerTimeout returns how long to wait for the last operators, when a quorum took quorumTime.
func (r *round) getStragglerTimeout(quorumTime time.Duration) time.Duration {
	return (r.getMessageTimeout() + slowdownFactor*quorumTime) << min(r.epoch, maxDoublingCount)
}

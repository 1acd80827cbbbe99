package recovery

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine/intake"
	"petrel.example/petrel/internal/roundrecord"
)

const (
	// abstentionMargin covers clock offsets and the round after the open one, whose
	// seal must list the batches that were acked with the open label.
	abstentionMargin = 2
	// catchUpTimeout is how long one reply's tips are fetched before they are replaced
	// by those of a new reply.
	catchUpTimeout = 3 * time.Second
	// settleDelay is the time after a start from which no ack of the previous process can
	// complete a receipt, because entries discard their incomplete collections of acks.
	settleDelay = intake.AckTimeout + 5*time.Second
)

func (m *Machine) startAbstention() {
	touchedRound := max(m.state.TouchedRound, m.estimateOpenRound()+abstentionMargin)
	m.state, m.caughtUp, m.settled = state{TouchedRound: touchedRound, IsAbstaining: true}, 0, 0
}

// updateAbstention ends the abstention on any of three conditions. A timeout is not one
// of them: with a partition, one forgotten commit would then fork a round.
//
//  1. Every round that the lost disk can have touched is published.
//  2. This operator has the batches, locks and decisions of every peer.
//  3. A quorum of intact peers has settled. A receipt with a forgotten ack also has acks
//     by quorum-1 peers, and a value with a forgotten vote has seals by as many. One of
//     those is among the settled peers. So this operator holds the batch of each such
//     receipt, and knows the decision of each round in which it can have voted.
//
// An administrator who accepts the loss replaces every peer in 2 by those that have answered.
func (m *Machine) updateAbstention() {
	for operator, peer := range m.peers {
		if !peer.isReportComplete || !m.needsReply(operator) || slices.ContainsFunc(peer.tips, m.isTipMissing) {
			continue
		}
		m.caughtUp.Add(operator)
		if peer.isFinal && peer.sealedRound <= m.env.GetDecidedRound() {
			m.settled.Add(operator)
		}
	}
	m.state.IsAbstaining = m.witness.finishedRound < m.state.TouchedRound && !m.isEveryPeer(m.caughtUp) && m.settled.Len() < m.env.Quorum() &&
		!(m.canAcceptLoss() && m.caughtUp == m.answered)
}

// isTipMissing reports whether a seal signed now could omit a batch under tip that the lost disk had acked.
func (m *Machine) isTipMissing(tip roundrecord.Tip) bool {
	return tip.Label >= m.witness.finishedRound && !m.batches.AreHeld([]roundrecord.Tip{tip})
}

// estimateOpenRound returns the open round by the local clock, limited to the range
// of the peers' reports: at least what more peers report than can be faulty, and at most what any does.
func (m *Machine) estimateOpenRound() uint64 {
	var reports []uint64
	for operator, peer := range m.peers {
		if m.answered.Contains(operator) {
			reports = append(reports, peer.openRound)
		}
	}
	slices.Sort(reports)
	last := len(reports) - 1
	return min(max(m.env.Network.OpenRound(m.env.Wall), reports[last-m.env.GetMaxFaultCount()]), reports[last])
}

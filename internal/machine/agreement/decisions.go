package agreement

import (
	"cmp"
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// decided is a decision and the digest of its value.
type decided struct {
	*roundrecord.Decision
	digest   protocol.Hash
	delayers machine.OperatorSet // Not stored.
}

// maxReportTips limits the decisions in a Report to about 6 MB, so that it fits a
// frame however large malicious seals make them. The rest follow in answer to a Summary.
const maxReportTips = 1 << 17

// Report is what an operator knows of unfinished rounds, for a peer that has restarted.
type Report struct {
	FinishedRound uint64
	Decisions     []roundrecord.Decision
	Updates       []Update
	IsTruncated   bool // Decisions lacks those beyond maxReportTips or TrackedRoundCount.
}

// GetSealedRound returns the last round for which the report has a seal or a decision, or 0.
func (r Report) GetSealedRound() (round uint64) {
	for _, decision := range r.Decisions {
		round = max(round, decision.Round)
	}
	for _, update := range r.Updates {
		if len(update.Seals) > 0 {
			round = max(round, update.State.Round)
		}
	}
	return round
}

// GetDecision returns the decision of round and the digest of its value, or nil.
func (m *Machine) GetDecision(round uint64) (*roundrecord.Decision, protocol.Hash) {
	if index, ok := m.findDecision(round); ok {
		return m.decisions[index].Decision, m.decisions[index].digest
	}
	return nil, protocol.Hash{}
}

// GetFork returns the first fork seen, or nil. It survives restarts.
func (m *Machine) GetFork() *Fork { return m.fork }

// ForwardDecisions sends the decisions of all unfinished rounds to every peer.
func (m *Machine) ForwardDecisions() {
	for _, decision := range m.decisions {
		if decision.Round > m.finishedRound {
			m.env.Broadcast(Decided{*decision.Decision})
		}
	}
}

// GetReport returns this operator's views, locks and decisions, and the seals of peer.
func (m *Machine) GetReport(peer int) Report {
	report := Report{FinishedRound: m.finishedRound}
	tipCount := 0
	for _, decision := range m.decisions {
		if decision.Round <= m.finishedRound {
			continue
		}
		for _, seal := range decision.Value.Seals {
			tipCount += len(seal.Tips)
		}
		report.IsTruncated = tipCount > maxReportTips || len(report.Decisions)+len(m.instances) >= TrackedRoundCount
		if !report.IsTruncated {
			report.Decisions = append(report.Decisions, *decision.Decision)
		}
	}
	for _, instance := range m.instances {
		report.Updates = append(report.Updates, Update{
			State:        instance.State,
			Seals:        instance.getSeals(m.env.Self, peer),
			IsAbstaining: !m.host.MaySign(instance.Round),
		})
	}
	return report
}

// AdoptReport processes the report of the peer sender. It returns false if the
// report is truncated or sender has finished a round that this operator has not: the
// report then omits a lock or decision that this operator would need in order to vote.
func (m *Machine) AdoptReport(sender int, report Report) bool {
	if len(report.Decisions)+len(report.Updates) > TrackedRoundCount {
		return false
	}
	for index := range report.Decisions {
		m.receiveDecision(&report.Decisions[index])
	}
	for _, update := range report.Updates {
		m.HandleMessage(sender, update)
	}
	return !report.IsTruncated && report.FinishedRound <= m.finishedRound
}

func (m *Machine) findDecision(round uint64) (int, bool) {
	return slices.BinarySearchFunc(m.decisions, round, func(d decided, round uint64) int { return cmp.Compare(d.Round, round) })
}

func (m *Machine) receiveDecision(decision *roundrecord.Decision) {
	known, knownDigest := m.GetDecision(decision.Round)
	// The input set of the round after the finished one depends on the finished round's decision.
	if known == nil && !m.isTracked(decision.Round) && decision.Round != m.finishedRound || known != nil && m.fork != nil {
		return
	}
	if !m.areWithinLimits(decision.Value.Seals) {
		return
	}
	digest := decision.Value.Digest()
	if known != nil && digest == knownDigest || decision.Verify(m.env.Keys) != nil {
		return
	}
	if known == nil {
		m.decide(decision, digest)
		return
	}
	m.recordFork(Fork{*known, *decision})
}

func (m *Machine) receiveFork(fork Fork) {
	if m.fork == nil && fork.First.Round == fork.Second.Round &&
		m.areWithinLimits(fork.First.Value.Seals) && m.areWithinLimits(fork.Second.Value.Seals) &&
		fork.First.Verify(m.env.Keys) == nil && fork.Second.Verify(m.env.Keys) == nil &&
		fork.First.Value.Digest() != fork.Second.Value.Digest() {
		m.recordFork(fork)
	}
}

func (m *Machine) recordFork(fork Fork) {
	m.fork = &fork
	m.env.Put(forkKey, fork)
	m.env.Broadcast(fork)
}

// decide stores and forwards the first decision of its round.
func (m *Machine) decide(decision *roundrecord.Decision, digest protocol.Hash) {
	index, _ := m.findDecision(decision.Round)
	m.decisions = slices.Insert(m.decisions, index, decided{Decision: decision, digest: digest})
	if instanceIndex, ok := m.findInstance(decision.Round); ok {
		m.decisions[index].delayers = m.instances[instanceIndex].delayers
	}
	m.env.Put(machine.FormatRoundKey(decisionPrefix, decision.Round), decision)
	m.closeInstance(decision.Round)
	m.env.Broadcast(Decided{*decision})
	m.env.RecordEvent(decision.Round, EventDecided, 0)
}

func (m *Machine) broadcastSummary() {
	summary := Summary{FinishedRound: m.finishedRound, IsForked: m.fork != nil, Decisions: make([]DecidedDigest, len(m.decisions))}
	for index, decision := range m.decisions {
		summary.Decisions[index] = DecidedDigest{decision.Round, decision.digest}
	}
	m.env.Broadcast(summary)
}

func (m *Machine) answerSummary(sender int, summary Summary) {
	if summary.IsForked || !m.summaryReplies.AllowReply(sender, m.env.Uptime, summaryInterval) {
		return
	}
	if m.fork != nil {
		m.env.Send(sender, *m.fork)
		return
	}
	missingCount := 0
	for _, decision := range m.decisions {
		index, isListed := slices.BinarySearchFunc(summary.Decisions, decision.Round, func(d DecidedDigest, round uint64) int { return cmp.Compare(d.Round, round) })
		isMissing := !isListed && decision.Round >= max(summary.FinishedRound, m.finishedRound) && missingCount <= TrackedRoundCount
		isDifferent := isListed && summary.Decisions[index].Digest != decision.digest
		if isMissing {
			missingCount++
		}
		if isMissing || isDifferent {
			m.env.Send(sender, Decided{*decision.Decision})
		}
		if isDifferent {
			return // One fork halts the sender.
		}
	}
}

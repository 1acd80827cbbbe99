package intake

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

const (
	// AckTimeout is how long after its start, pauses included, an incomplete collection of
	// acks is discarded. An operator that lost its disk resumes sealing only after this
	// time, so an ack that it has forgotten cannot complete a receipt afterwards.
	AckTimeout = 10 * time.Second

	ackRequestInterval = 300 * time.Millisecond
	maxAckRequestSize  = 256

	// firstNonce identifies the collection that starts when this operator creates a
	// batch. No ack of that batch can be older, so the first acks need no request.
	firstNonce = 0
)

// ackCollection is the acks of one batch, until those with one target form a quorum.
type ackCollection struct {
	nonce uint64
	acks  []protocol.Signature
	// signers holds the signers for the label as the target, and those for the next round.
	signers   [2]machine.OperatorSet
	startTime time.Duration // A value of Env.Monotonic.
}

// findCollection returns the collection for tip, or nil if there is none or it has expired.
func (m *Machine) findCollection(tip roundrecord.Tip) *ackCollection {
	if collection := m.collections[tip]; collection != nil && m.env.Monotonic-collection.startTime >= AckTimeout {
		delete(m.collections, tip)
	}
	return m.collections[tip]
}

// openCollection returns the ID of the running collection for tip, or of a new one with nonce.
func (m *Machine) openCollection(tip roundrecord.Tip, nonce uint64) CollectionID {
	if m.findCollection(tip) == nil {
		m.collections[tip] = &ackCollection{nonce: nonce, startTime: m.env.Monotonic}
	}
	return CollectionID{tip, m.collections[tip].nonce}
}

func (m *Machine) broadcastAckRequest(collections ...CollectionID) {
	m.env.Broadcast(AckRequest{collections})
	m.handleAckRequest(m.env.Self, AckRequest{collections})
}

func (m *Machine) repeatAckRequests() {
	m.nextAckRequestTime = m.env.Uptime + ackRequestInterval
	var overdue []CollectionID
	for tip := range m.collections {
		if collection := m.findCollection(tip); collection != nil && m.env.Monotonic-collection.startTime >= ackRequestInterval {
			overdue = append(overdue, CollectionID{tip, collection.nonce})
		}
	}
	slices.SortFunc(overdue, func(a, b CollectionID) int { return a.Tip.Compare(b.Tip) })
	for collections := range slices.Chunk(overdue, maxAckRequestSize) {
		m.broadcastAckRequest(collections...)
	}
}

func (m *Machine) handleAckRequest(sender int, request AckRequest) {
	if len(request.Collections) > maxAckRequestSize {
		return
	}
	for _, id := range request.Collections {
		if held := m.findHeld(id.Tip); held != nil {
			m.sendAck(sender, held, id.Nonce)
		}
	}
}

// sendFirstAcks acks to their sources the batches that have waited for the cover of target.
func (m *Machine) sendFirstAcks(target uint64) {
	for _, number := range []uint64{target - 1, target} {
		label := m.labels[number]
		if label == nil || len(label.unacked) == 0 || number < m.progress.ClosedRound {
			continue
		}
		if !m.hasCover(number) {
			m.isAckWaiting = true
			continue
		}
		for _, held := range label.unacked {
			m.sendAck(held.Batch.Header.Source, held, firstNonce)
		}
		label.unacked = nil
	}
}

// chooseTarget returns the target with which held may be acked now, or false.
func (m *Machine) chooseTarget(held *batch) (target uint64, isAllowed bool) {
	window, label := m.getWindow(), held.tip.Label
	switch {
	case m.isAbstaining || held.Endorser != m.env.Self || !window.CanAck(label, m.env.Wall):
		return 0, false
	case held.isInInputSet:
		return AnyTarget, true
	case !m.hasCover(label):
		m.isAckWaiting = true
		return 0, false
	case !m.env.Configuration.Settings(label).IsOnTimeEnforced:
		return AnyTarget, true
	}
	return window.GetTarget(label), true
}

// sendAck acks held to recipient if the quota, the window, the cover and the holders allow it. This
// operator as recipient gets only the ack that completes a receipt. No other function signs an ack.
func (m *Machine) sendAck(recipient int, held *batch, nonce uint64) {
	target, isAllowed := m.chooseTarget(held)
	if isAllowed && !m.isReplicated(held) {
		m.deferAck(recipient, held, nonce)
		return
	}
	if !isAllowed || recipient == m.env.Self && !m.lacksOneAck(held.tip, target) {
		return
	}
	if held.ack == nil {
		held.ack = new(m.env.Keys.Sign(held.tip.AckStatement()))
		held.IsAcked, m.unstoredAudits = true, append(m.unstoredAudits, held)
		m.labels[held.tip.Label].addClosing(held)
	}
	if ack := (Ack{held.tip, *held.ack, nonce, target}); recipient == m.env.Self {
		m.handleAck(recipient, ack)
	} else {
		m.env.Send(recipient, ack)
	}
}

// selectSigners returns the part of c.signers for which an ack of label with target counts.
func (c *ackCollection) selectSigners(label, target uint64) []machine.OperatorSet {
	switch target {
	case AnyTarget:
		return c.signers[:]
	case label, label + 1:
		return c.signers[target-label:][:1]
	}
	return nil
}

func (m *Machine) lacksOneAck(tip roundrecord.Tip, target uint64) bool {
	collection := m.findCollection(tip)
	return collection != nil && slices.ContainsFunc(collection.selectSigners(tip.Label, target), func(signers machine.OperatorSet) bool {
		return signers.Len() == m.env.Quorum()-1
	})
}

// handleAck verifies an ack only while it is needed for a quorum.
func (m *Machine) handleAck(sender int, ack Ack) {
	collection := m.findCollection(ack.Tip)
	if collection == nil || ack.Nonce != collection.nonce || ack.Signature.Operator != sender {
		return
	}
	if !(collection.signers[0] | collection.signers[1]).Contains(sender) {
		if collection.selectSigners(ack.Tip.Label, ack.Target) == nil ||
			sender != m.env.Self && m.env.Keys.Verify(ack.Tip.AckStatement(), ack.Signature) != nil {
			return
		}
		collection.acks = append(collection.acks, ack.Signature)
	}
	signers := collection.selectSigners(ack.Tip.Label, ack.Target)
	for index := range signers {
		if signers[index].Add(sender); signers[index].Len() == m.env.Quorum() {
			m.issueReceipts(ack.Tip, slices.DeleteFunc(collection.acks, func(s protocol.Signature) bool { return !signers[index].Contains(s.Operator) }))
			return
		}
	}
	if held := m.findHeld(ack.Tip); held != nil && sender != m.env.Self && m.lacksOneAck(ack.Tip, ack.Target) {
		m.sendAck(m.env.Self, held, ack.Nonce)
	}
}

func (m *Machine) issueReceipts(tip roundrecord.Tip, acks []protocol.Signature) {
	delete(m.collections, tip)
	roundrecord.SortSignatures(acks)
	m.env.Start(IssueReceipts{tip, acks})
	if held := m.findHeld(tip); held != nil && held.Acks == nil {
		// The receipts wait for this write, because the acks are the evidence if they are lost.
		held.Acks = acks
		m.storeHeader(held)
	}
}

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

// ackCollection is the acks of one batch, until they form a quorum.
type ackCollection struct {
	nonce     uint64
	acks      []protocol.Signature
	signers   machine.OperatorSet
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

// sendAck acks held to recipient, which may be this operator, if the quota, the
// window and the minimum allow it. It is the only function that signs an ack.
func (m *Machine) sendAck(recipient int, held *batch, nonce uint64) {
	if held.Endorser != m.env.Self || !m.getWindow().CanAck(held.tip.Label, m.env.Wall) || !m.hasMinimum(held.tip.Label) {
		return
	}
	if held.ack == nil {
		held.ack = new(m.env.Keys.Sign(held.tip.AckStatement()))
		held.IsAcked, m.unstoredAudits = true, append(m.unstoredAudits, held)
	}
	if ack := (Ack{held.tip, *held.ack, nonce}); recipient == m.env.Self {
		m.handleAck(recipient, ack)
	} else {
		m.env.Send(recipient, ack)
	}
}

// handleAck verifies an ack only while it is needed for a quorum.
func (m *Machine) handleAck(sender int, ack Ack) {
	collection := m.findCollection(ack.Tip)
	if collection == nil || ack.Nonce != collection.nonce || ack.Signature.Operator != sender || collection.signers.Contains(sender) {
		return
	}
	if sender != m.env.Self && m.env.Keys.Verify(ack.Tip.AckStatement(), ack.Signature) != nil {
		return
	}
	collection.signers.Add(sender)
	collection.acks = append(collection.acks, ack.Signature)
	if len(collection.acks) == m.env.Quorum() {
		delete(m.collections, ack.Tip)
		roundrecord.SortSignatures(collection.acks)
		m.env.Start(IssueReceipts{ack.Tip, collection.acks})
		if held := m.findHeld(ack.Tip); held != nil && held.Acks == nil {
			held.Acks, m.unstoredAudits = collection.acks, append(m.unstoredAudits, held)
		}
	}
}

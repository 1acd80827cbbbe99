package intake

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/protocol"
)

const (
	// AckTimeout is how long acks are collected after a batch's creation or its
	// latest ReceiptRequested.
	AckTimeout = 10 * time.Second

	ackRequestInterval = 300 * time.Millisecond
	maxAckRequestTips  = 256
)

// ackCollection is the acks of one batch, until they form a quorum.
type ackCollection struct {
	acks      []protocol.Signature
	signers   machine.OperatorSet
	startTime time.Duration
}

func (m *Machine) startCollection(tip protocol.Tip) {
	if m.collections[tip] == nil {
		m.collections[tip] = &ackCollection{}
	}
	m.collections[tip].startTime = m.env.Uptime
}

func (m *Machine) requestAcks(tip protocol.Tip) {
	m.startCollection(tip)
	m.broadcastAckRequest(AckRequest{[]protocol.Tip{tip}})
}

func (m *Machine) broadcastAckRequest(request AckRequest) {
	m.env.Broadcast(request)
	m.handleAckRequest(m.env.Self, request)
}

func (m *Machine) repeatAckRequests() {
	m.nextAckRequestTime = m.env.Uptime + ackRequestInterval
	var overdue []protocol.Tip
	for tip, collection := range m.collections {
		if age := m.env.Uptime - collection.startTime; age >= AckTimeout {
			delete(m.collections, tip)
		} else if age >= ackRequestInterval {
			overdue = append(overdue, tip)
		}
	}
	slices.SortFunc(overdue, protocol.Tip.Compare)
	for tips := range slices.Chunk(overdue, maxAckRequestTips) {
		m.broadcastAckRequest(AckRequest{tips})
	}
}

func (m *Machine) handleAckRequest(sender int, request AckRequest) {
	if len(request.Tips) > maxAckRequestTips {
		return
	}
	for _, tip := range request.Tips {
		if held := m.findHeld(tip); held != nil {
			m.sendAck(sender, held)
		}
	}
}

// sendAck acks held to recipient, which may be this operator, if the quota, the
// window and the minimum allow it. It is the only function that signs an ack.
func (m *Machine) sendAck(recipient int, held *batch) {
	if held.Endorser != m.env.Self || !m.getWindow().CanAck(held.tip.Label, m.env.Wall) || !m.hasMinimum(held.tip.Label) {
		return
	}
	if held.ack == nil {
		held.ack = new(m.env.Keys.Sign(held.tip.AckStatement()))
	}
	if ack := (Ack{held.tip, *held.ack}); recipient == m.env.Self {
		m.handleAck(recipient, ack)
	} else {
		m.env.Send(recipient, ack)
	}
}

// handleAck verifies an ack only while it is needed for a quorum.
func (m *Machine) handleAck(sender int, ack Ack) {
	collection := m.collections[ack.Tip]
	if collection == nil || ack.Signature.Operator != sender || collection.signers.Contains(sender) {
		return
	}
	if sender != m.env.Self && m.env.Keys.Verify(ack.Tip.AckStatement(), ack.Signature) != nil {
		return
	}
	collection.signers.Add(sender)
	collection.acks = append(collection.acks, ack.Signature)
	if len(collection.acks) == m.env.Quorum() {
		delete(m.collections, ack.Tip)
		protocol.SortSignatures(collection.acks)
		m.env.Start(IssueReceipts{ack.Tip, collection.acks})
	}
}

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
	// tallies holds the acks for the label as the target, and those for the next round.
	tallies   [2]ackTally
	startTime time.Duration // A value of Env.Monotonic.
}

// ackTally is the acks of one batch that count for one target.
type ackTally struct {
	acks    []protocol.Signature
	signers machine.OperatorSet
}

// ackCollector gathers the acks for this operator's receipts.
type ackCollector struct {
	intake             *Machine
	env                *machine.Env
	collections        map[roundrecord.Tip]*ackCollection
	nextAckRequestTime time.Duration
}

// findCollection returns the collection for tip, or nil if there is none or it has expired.
func (c *ackCollector) findCollection(tip roundrecord.Tip) *ackCollection {
	if collection := c.collections[tip]; collection != nil && c.env.Monotonic-collection.startTime >= AckTimeout {
		delete(c.collections, tip)
	}
	return c.collections[tip]
}

// openCollection returns the ID of the running collection for tip, or of a new one with nonce.
func (c *ackCollector) openCollection(tip roundrecord.Tip, nonce uint64) CollectionID {
	if c.findCollection(tip) == nil {
		c.collections[tip] = &ackCollection{nonce: nonce, startTime: c.env.Monotonic}
	}
	return CollectionID{tip, c.collections[tip].nonce}
}

func (c *ackCollector) broadcastAckRequest(collections ...CollectionID) {
	c.env.Broadcast(AckRequest{collections})
	c.intake.handleAckRequest(c.env.Self, AckRequest{collections})
}

func (c *ackCollector) repeatAckRequests() {
	c.nextAckRequestTime = c.env.Uptime + ackRequestInterval
	var overdue []CollectionID
	for tip := range c.collections {
		if collection := c.findCollection(tip); collection != nil && c.env.Monotonic-collection.startTime >= ackRequestInterval {
			overdue = append(overdue, CollectionID{tip, collection.nonce})
		}
	}
	slices.SortFunc(overdue, func(a, b CollectionID) int { return a.Tip.Compare(b.Tip) })
	for collections := range slices.Chunk(overdue, maxAckRequestSize) {
		c.broadcastAckRequest(collections...)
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
		return m.getUnconditionalTarget(label), true
	case !m.hasCover(label):
		m.isAckWaiting = true
		return 0, false
	case !m.env.Configuration.Settings(label).IsOnTimeEnforced:
		return m.getUnconditionalTarget(label), true
	}
	return window.GetTarget(label), true
}

// getUnconditionalTarget returns the target of an ack that either round would honor. A signed target
// names one round, so it is the later one, which the acks of all other operators reach too.
func (m *Machine) getUnconditionalTarget(label uint64) uint64 {
	if protocol.IsSupermajority(m.env) {
		return label + 1
	}
	return AnyTarget
}

// sendAck acks held to recipient if the quota, the window, the cover and the holders allow it. This
// operator as recipient gets only the ack that completes a receipt. No other function signs an ack.
func (m *Machine) sendAck(recipient int, held *batch, nonce uint64) {
	target, isAllowed := m.chooseTarget(held)
	if isAllowed && !m.holders.isReplicated(held) {
		m.holders.deferAck(recipient, held, nonce)
		return
	}
	if !isAllowed || recipient == m.env.Self && !m.acks.lacksOneAck(held.tip, target) {
		return
	}
	ack := Ack{Tip: held.tip, Nonce: nonce, Target: target}
	if held.ack == nil {
		held.IsAcked, m.unstoredAudits = true, append(m.unstoredAudits, held)
		m.labels[held.tip.Label].addClosing(held)
	}
	if statement := ack.Statement(m.env); held.ack == nil || held.ackSlot != statement.Slot {
		held.ack, held.ackSlot = new(m.env.Keys.Sign(statement)), statement.Slot
	}
	ack.Signature = *held.ack
	if recipient == m.env.Self {
		m.acks.handleAck(recipient, ack)
	} else {
		m.env.Send(recipient, ack)
	}
}

// selectTallies returns the part of collection.tallies for which an ack of label with target counts.
func (c *ackCollector) selectTallies(collection *ackCollection, label, target uint64) []ackTally {
	switch {
	case target == label, target == label+1:
		return collection.tallies[target-label:][:1]
	case target == AnyTarget && !protocol.IsSupermajority(c.env):
		return collection.tallies[:]
	}
	return nil
}

func (c *ackCollector) lacksOneAck(tip roundrecord.Tip, target uint64) bool {
	collection := c.findCollection(tip)
	return collection != nil && slices.ContainsFunc(c.selectTallies(collection, tip.Label, target), func(t ackTally) bool {
		return t.signers.Len() == c.env.Quorum()-1
	})
}

// handleAck verifies an ack only while it is needed for a quorum.
func (c *ackCollector) handleAck(sender int, ack Ack) {
	collection := c.findCollection(ack.Tip)
	if collection == nil || ack.Nonce != collection.nonce || ack.Signature.Operator != sender {
		return
	}
	tallies := c.selectTallies(collection, ack.Tip.Label, ack.Target)
	isNew := slices.ContainsFunc(tallies, func(t ackTally) bool { return !t.signers.Contains(sender) })
	if isNew && sender != c.env.Self && c.env.Keys.Verify(ack.Statement(c.env), ack.Signature) != nil {
		return
	}
	for index := range tallies {
		tally := &tallies[index]
		if tally.signers.Contains(sender) {
			continue
		}
		tally.signers.Add(sender)
		tally.acks = append(tally.acks, ack.Signature)
		if len(tally.acks) == c.env.Quorum() {
			c.issueReceipts(ack.Tip, tally.acks)
			return
		}
	}
	if held := c.intake.findHeld(ack.Tip); held != nil && sender != c.env.Self && c.lacksOneAck(ack.Tip, ack.Target) {
		c.intake.sendAck(c.env.Self, held, ack.Nonce)
	}
}

func (c *ackCollector) issueReceipts(tip roundrecord.Tip, acks []protocol.Signature) {
	delete(c.collections, tip)
	roundrecord.SortSignatures(acks)
	c.env.Start(IssueReceipts{tip, acks})
	if held := c.intake.findHeld(tip); held != nil && held.Acks == nil {
		// The receipts wait for this write, because the acks are the evidence if they are lost.
		held.Acks = acks
		c.intake.storeHeader(held)
	}
}

package intake

import (
	"maps"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// This operator's ack and four malicious ones are a receipt, which a crash of this operator
// would lose if no other honest one held the batch. So an ack waits until the batch is replicated:
//
//   - more than a quorum of operators hold it, of which two are honest; or
//   - every peer that sends HeldTips holds it, except those that are catching up after an outage; or
//   - the replication timeout has passed, in which peers were asked to fetch it at once.
//
// The timeout is needed because the peers that do not answer may be the malicious ones.
//
// With a supermajority quorum no ack waits, because every receipt has an honest signer in any quorum.

const (
	// MaxReplicationTimeout is the longest time by which an ack follows the announcement of its batch.
	MaxReplicationTimeout = 750 * time.Millisecond
	// urgentGossipDivisor gives the part of the replication timeout after which gossip is urgent.
	urgentGossipDivisor = 5
	// minHeldTipsInterval combines the batches of a busy network into one message.
	minHeldTipsInterval = 10 * time.Millisecond
	// heldTipsTimeout is how long after its last HeldTips a peer is waited for.
	heldTipsTimeout = 3 * maxGossipInterval
	// maxCatchUpTime bounds HeldTips.IsCatchingUp, because peers can cause fetches at will.
	maxCatchUpTime = 30 * time.Second
	// maxEarlyTipCount bounds, for each peer and label, the remembered HeldTips that precede their batches.
	maxEarlyTipCount = 4096
)

func (m *Machine) getReplicationTimeout() time.Duration {
	return min(MaxReplicationTimeout, m.env.Network.RoundDuration/8)
}

// holderWait is the acks of one batch that wait for its replication.
type holderWait struct {
	held      *batch
	startTime time.Duration
	nonces    map[int]uint64 // By recipient.
}

// holderState is the part of a Machine that delays acks. Times are values of Env.Uptime.
type holderState struct {
	// recentWaits lists the waits, oldest first, that have caused no urgent gossip yet, and
	// overdueWaits the others. Both can include waits that have ended.
	recentWaits, overdueWaits []*holderWait
	// heldTipsTimes holds the time of each peer's last HeldTips, and absentPeers those for which it is too long ago.
	heldTipsTimes    [protocol.MaxOperatorCount + 1]time.Duration
	absentPeers      machine.OperatorSet
	nextHeldTipsTime time.Duration
	// outageEndTime is when this operator started, or last missed the HeldTips of a quorum.
	outageEndTime time.Duration
	// hasCaughtUp says that it has lacked no batch at some time since. wasCatchingUp is what it has last announced.
	hasCaughtUp, wasCatchingUp bool
}

// isCatchingUp reports whether this operator fetches the batches of its outage. It holds no new batch until it has their
// ancestors, so each ack of a bare quorum would wait for it until the replication timeout.
func (m *Machine) isCatchingUp() bool {
	if m.hasCaughtUp || m.env.Uptime >= m.outageEndTime+maxCatchUpTime {
		return false
	}
	for _, label := range m.labels {
		if len(label.fetches) > 0 {
			return true
		}
	}
	m.hasCaughtUp = m.env.Uptime >= m.outageEndTime+heldTipsTimeout // The peers' gossip has arrived by then.
	return false
}

// isReplicated reports whether the acks of held need wait for no more holders.
func (m *Machine) isReplicated(held *batch) bool {
	if held.IsAcked || held.isInInputSet || held.hasWaitEnded || protocol.IsSupermajority(m.env) {
		return true
	}
	holders, source := held.holders, held.Batch.Header.Source
	holders.Add(m.env.Self)
	exempt := m.absentPeers
	exempt.Add(source) // A source does not announce its batches before it acks them.
	if m.labels[held.tip.Label].coveredPeers.Contains(source) {
		holders.Add(source)
	}
	return holders.Len() > m.env.Quorum() || (holders|exempt).Len() == m.env.OperatorCount()
}

// deferAck repeats the call of sendAck once held is replicated.
func (m *Machine) deferAck(recipient int, held *batch, nonce uint64) {
	if held.wait == nil {
		held.wait = &holderWait{held, m.env.Uptime, map[int]uint64{}}
		m.recentWaits = append(m.recentWaits, held.wait)
	}
	held.wait.nonces[recipient] = nonce
}

// endWait sends the deferred acks of held, if it has some and is replicated or isTimedOut is set.
func (m *Machine) endWait(held *batch, isTimedOut bool) {
	wait, label := held.wait, m.labels[held.tip.Label]
	if wait == nil || label == nil || !isTimedOut && !m.isReplicated(held) {
		return
	}
	held.wait, held.hasWaitEnded = nil, true
	for _, recipient := range slices.Sorted(maps.Keys(wait.nonces)) {
		if nonce := wait.nonces[recipient]; recipient == held.Batch.Header.Source && nonce == firstNonce && !held.isInInputSet {
			// A close during the wait has changed the target, whose cover may be missing.
			label.unacked = append(label.unacked, held)
			m.sendFirstAcks(held.tip.Label)
		} else {
			m.sendAck(recipient, held, nonce)
		}
	}
}

// checkHolderWaits ends the waits that have timed out or depend only on absent peers.
func (m *Machine) checkHolderWaits() {
	previous := m.absentPeers
	for peer := 1; peer <= m.env.OperatorCount(); peer++ {
		if m.env.Uptime >= m.heldTipsTimes[peer]+heldTipsTimeout {
			m.absentPeers.Add(peer)
		}
	}
	if (m.env.GetPeers()&^m.absentPeers).Len()+1 < m.env.Quorum() {
		m.outageEndTime, m.hasCaughtUp = m.env.Uptime, false
	}
	if m.absentPeers != previous {
		for _, wait := range slices.Concat(m.overdueWaits, m.recentWaits) {
			m.endWait(wait.held, false)
		}
	}
	timeout, urgentTips := m.getReplicationTimeout(), tipSet{}
	for ; len(m.recentWaits) > 0 && m.env.Uptime >= m.recentWaits[0].startTime+timeout/urgentGossipDivisor; m.recentWaits = m.recentWaits[1:] {
		// This operator's own batches are queued for every peer already.
		wait := m.recentWaits[0]
		if m.overdueWaits = append(m.overdueWaits, wait); wait.held.wait != nil && wait.held.Batch.Header.Source != m.env.Self {
			urgentTips.extend(wait.held)
		}
	}
	if len(urgentTips) > 0 {
		m.env.Broadcast(TipGossip{Tips: urgentTips.listSorted(), IsUrgent: true})
	}
	for ; len(m.overdueWaits) > 0 && m.env.Uptime >= m.overdueWaits[0].startTime+timeout; m.overdueWaits = m.overdueWaits[1:] {
		m.endWait(m.overdueWaits[0].held, true)
	}
}

// sendHeldTips announces the closing tips of the labels that this operator would ack now.
// Unless isPeriodic is set, it sends only those that it has not announced before.
func (m *Machine) sendHeldTips(isPeriodic bool) {
	if m.isAbstaining || !isPeriodic && m.env.Uptime < m.nextHeldTipsTime {
		return
	}
	var tips []roundrecord.Tip
	for _, number := range m.listLabels() {
		label := m.labels[number]
		if !isPeriodic && !label.hasNewClosingTips || !m.getWindow().CanAck(number, m.env.Wall) || !m.hasCover(number) {
			continue
		}
		label.hasNewClosingTips = false
		for _, tip := range label.closingTips.listSorted() {
			if held := label.batches[tip.Hash]; isPeriodic || !held.isAnnounced {
				held.isAnnounced, tips = true, append(tips, tip)
			}
		}
	}
	isCatchingUp := m.isCatchingUp()
	if isPeriodic || len(tips) > 0 || isCatchingUp != m.wasCatchingUp {
		m.nextHeldTipsTime, m.wasCatchingUp = m.env.Uptime+minHeldTipsInterval, isCatchingUp
		m.env.Broadcast(HeldTips{tips, isCatchingUp})
	}
}

func (m *Machine) handleHeldTips(sender int, message HeldTips) {
	if len(message.Tips) > roundrecord.MaxSealTips {
		return
	}
	if message.IsCatchingUp {
		m.heldTipsTimes[sender] = m.env.Uptime - heldTipsTimeout // The next tick counts it as absent.
	} else {
		m.heldTipsTimes[sender] = m.env.Uptime
		m.absentPeers.Remove(sender)
	}
	for _, tip := range message.Tips {
		if !m.getWindow().CanStore(tip.Label) {
			continue
		}
		label := m.getOrCreateLabel(tip.Label)
		label.coveredPeers.Add(sender)
		if held := m.findHeld(tip); held != nil {
			m.addHolder(held, sender)
		} else if holders := label.earlyHolders[tip.Hash]; !holders.Contains(sender) && label.earlyTipCounts[sender] < maxEarlyTipCount {
			holders.Add(sender)
			label.earlyHolders[tip.Hash] = holders
			label.earlyTipCounts[sender]++
		}
	}
}

// applyEarlyHolders adds the peers that announced held before it arrived.
func (m *Machine) applyEarlyHolders(label *labelState, held *batch) {
	for peer := range label.earlyHolders[held.tip.Hash].All() {
		m.addHolder(held, peer)
		label.earlyTipCounts[peer]--
	}
	delete(label.earlyHolders, held.tip.Hash)
}

// addHolder records that peer holds held, and therefore its ancestors.
func (m *Machine) addHolder(held *batch, peer int) {
	for ; held != nil && !held.holders.Contains(peer); held = held.parent {
		held.holders.Add(peer)
		m.reportDelivery(held)
		m.endWait(held, false)
	}
}

// reportDelivery starts MarkDelivered once a quorum holds held.
func (m *Machine) reportDelivery(held *batch) {
	holders := held.holders
	holders.Add(m.env.Self)
	holders.Add(held.Batch.Header.Source)
	if !held.isDelivered && holders.Len() >= m.env.Quorum() {
		held.isDelivered = true
		m.env.Start(MarkDelivered{held.tip})
	}
}

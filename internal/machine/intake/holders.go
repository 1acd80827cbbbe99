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

func (h *holderTracker) getReplicationTimeout() time.Duration {
	return min(MaxReplicationTimeout, h.env.Network.RoundDuration/8)
}

// holderWait is the acks of one batch that wait for its replication.
type holderWait struct {
	held      *batch
	startTime time.Duration
	nonces    map[int]uint64 // By recipient.
}

// holderTracker exchanges HeldTips, and delays acks until their batches are replicated. Times are values of Env.Uptime.
type holderTracker struct {
	intake *Machine
	env    *machine.Env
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
func (h *holderTracker) isCatchingUp() bool {
	if h.hasCaughtUp || h.env.Uptime >= h.outageEndTime+maxCatchUpTime {
		return false
	}
	for _, label := range h.intake.labels {
		if len(label.fetches) > 0 {
			return true
		}
	}
	h.hasCaughtUp = h.env.Uptime >= h.outageEndTime+heldTipsTimeout // The peers' gossip has arrived by then.
	return false
}

// isReplicated reports whether the acks of held need wait for no more holders.
func (h *holderTracker) isReplicated(held *batch) bool {
	if held.IsAcked || held.isInInputSet || held.hasWaitEnded || protocol.IsSupermajority(h.env) {
		return true
	}
	holders, source := held.holders, held.Batch.Header.Source
	holders.Add(h.env.Self)
	exempt := h.absentPeers
	exempt.Add(source) // A source does not announce its batches before it acks them.
	if h.intake.labels[held.tip.Label].coveredPeers.Contains(source) {
		holders.Add(source)
	}
	return holders.Len() > h.env.Quorum() || (holders|exempt).Len() == h.env.OperatorCount()
}

// deferAck repeats the call of sendAck once held is replicated.
func (h *holderTracker) deferAck(recipient int, held *batch, nonce uint64) {
	if held.wait == nil {
		held.wait = &holderWait{held, h.env.Uptime, map[int]uint64{}}
		h.recentWaits = append(h.recentWaits, held.wait)
	}
	held.wait.nonces[recipient] = nonce
}

// endWait sends the deferred acks of held, if it has some and is replicated or isTimedOut is set.
func (h *holderTracker) endWait(held *batch, isTimedOut bool) {
	wait, label := held.wait, h.intake.labels[held.tip.Label]
	if wait == nil || label == nil || !isTimedOut && !h.isReplicated(held) {
		return
	}
	held.wait, held.hasWaitEnded = nil, true
	for _, recipient := range slices.Sorted(maps.Keys(wait.nonces)) {
		if nonce := wait.nonces[recipient]; recipient == held.Batch.Header.Source && nonce == firstNonce && !held.isInInputSet {
			// A close during the wait has changed the target, whose cover may be missing.
			label.unacked = append(label.unacked, held)
			h.intake.sendFirstAcks(held.tip.Label)
		} else {
			h.intake.sendAck(recipient, held, nonce)
		}
	}
}

// checkHolderWaits ends the waits that have timed out or depend only on absent peers.
func (h *holderTracker) checkHolderWaits() {
	previous := h.absentPeers
	for peer := 1; peer <= h.env.OperatorCount(); peer++ {
		if h.env.Uptime >= h.heldTipsTimes[peer]+heldTipsTimeout {
			h.absentPeers.Add(peer)
		}
	}
	if (h.env.GetPeers()&^h.absentPeers).Len()+1 < h.env.Quorum() {
		h.outageEndTime, h.hasCaughtUp = h.env.Uptime, false
	}
	if h.absentPeers != previous {
		for _, wait := range slices.Concat(h.overdueWaits, h.recentWaits) {
			h.endWait(wait.held, false)
		}
	}
	timeout, urgentTips := h.getReplicationTimeout(), tipSet{}
	for ; len(h.recentWaits) > 0 && h.env.Uptime >= h.recentWaits[0].startTime+timeout/urgentGossipDivisor; h.recentWaits = h.recentWaits[1:] {
		// This operator's own batches are queued for every peer already.
		wait := h.recentWaits[0]
		if h.overdueWaits = append(h.overdueWaits, wait); wait.held.wait != nil && wait.held.Batch.Header.Source != h.env.Self {
			urgentTips.extend(wait.held)
		}
	}
	if len(urgentTips) > 0 {
		h.env.Broadcast(TipGossip{Tips: urgentTips.listSorted(), IsUrgent: true})
	}
	for ; len(h.overdueWaits) > 0 && h.env.Uptime >= h.overdueWaits[0].startTime+timeout; h.overdueWaits = h.overdueWaits[1:] {
		h.endWait(h.overdueWaits[0].held, true)
	}
}

// sendHeldTips announces the closing tips of the labels that this operator would ack now.
// Unless isPeriodic is set, it sends only those that it has not announced before.
func (h *holderTracker) sendHeldTips(isPeriodic bool) {
	if h.intake.isAbstaining || !isPeriodic && h.env.Uptime < h.nextHeldTipsTime {
		return
	}
	var tips []roundrecord.Tip
	for _, number := range h.intake.listLabels() {
		label := h.intake.labels[number]
		if !isPeriodic && !label.hasNewClosingTips || !h.intake.getWindow().CanAck(number, h.env.Wall) || !h.intake.hasCover(number) {
			continue
		}
		label.hasNewClosingTips = false
		for _, tip := range label.closingTips.listSorted() {
			if held := label.batches[tip.Hash]; isPeriodic || !held.isAnnounced {
				held.isAnnounced, tips = true, append(tips, tip)
			}
		}
	}
	isCatchingUp := h.isCatchingUp()
	if isPeriodic || len(tips) > 0 || isCatchingUp != h.wasCatchingUp {
		h.nextHeldTipsTime, h.wasCatchingUp = h.env.Uptime+minHeldTipsInterval, isCatchingUp
		h.env.Broadcast(HeldTips{tips, isCatchingUp})
	}
}

func (h *holderTracker) handleHeldTips(sender int, message HeldTips) {
	if len(message.Tips) > roundrecord.MaxSealTips {
		return
	}
	if message.IsCatchingUp {
		h.heldTipsTimes[sender] = h.env.Uptime - heldTipsTimeout // The next tick counts it as absent.
	} else {
		h.heldTipsTimes[sender] = h.env.Uptime
		h.absentPeers.Remove(sender)
	}
	for _, tip := range message.Tips {
		if !h.intake.getWindow().CanStore(tip.Label) {
			continue
		}
		label := h.intake.getOrCreateLabel(tip.Label)
		label.coveredPeers.Add(sender)
		if held := h.intake.findHeld(tip); held != nil {
			h.addHolder(held, sender)
		} else if holders := label.earlyHolders[tip.Hash]; !holders.Contains(sender) && label.earlyTipCounts[sender] < maxEarlyTipCount {
			holders.Add(sender)
			label.earlyHolders[tip.Hash] = holders
			label.earlyTipCounts[sender]++
		}
	}
}

// applyEarlyHolders adds the peers that announced held before it arrived.
func (h *holderTracker) applyEarlyHolders(label *labelState, held *batch) {
	for peer := range label.earlyHolders[held.tip.Hash].All() {
		h.addHolder(held, peer)
		label.earlyTipCounts[peer]--
	}
	delete(label.earlyHolders, held.tip.Hash)
}

// addHolder records that peer holds held, and therefore its ancestors.
func (h *holderTracker) addHolder(held *batch, peer int) {
	for ; held != nil && !held.holders.Contains(peer); held = held.parent {
		held.holders.Add(peer)
		h.reportDelivery(held)
		h.endWait(held, false)
	}
}

// reportDelivery starts MarkDelivered once a quorum holds held.
func (h *holderTracker) reportDelivery(held *batch) {
	holders := held.holders
	holders.Add(h.env.Self)
	holders.Add(held.Batch.Header.Source)
	if !held.isDelivered && holders.Len() >= h.env.Quorum() {
		held.isDelivered = true
		h.env.Start(MarkDelivered{held.tip})
	}
}

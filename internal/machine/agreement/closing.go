package agreement

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// The acks of all malicious operators and of one honest one are a receipt, and a malicious
// leader can omit the seal of that one. So an operator first closes a round, and seals it only
// once it holds what its peers may have acked.
//
// A quorum of closes makes every operator close. Once this operator has forwarded them, a
// timely peer therefore stops acking within Δ, its closing tips arrive within 2Δ, and
// their batches within Δ plus the batch timeout.
//
// With a supermajority quorum, the decided seals always include that of an honest signer of
// each receipt. The wait then only keeps the seals equal, and ends after Δ.

// EventSealDelayed is the timeline event that names a peer whose closing tips have been
// missing for longer than a crash can explain, or until the seal's deadline.
const EventSealDelayed = "seal_delayed"

// sealDelayDeltas is the time from the silence timeout to EventSealDelayed, in units of Δ.
const sealDelayDeltas = 3

// closingState is the part of an instance that precedes its seal. None of it is stored:
// a restarted operator closes the round again. Times are values of Env.Uptime.
type closingState struct {
	closes  []protocol.Signature // At most a quorum. Only appended to, so messages can share it.
	closers machine.OperatorSet  // The operators in closes.

	// closingTips holds each operator's latest, and missingTips those of them that are not held.
	closingTips, missingTips [protocol.MaxOperatorCount + 1][]roundrecord.Tip
	tipSenders               machine.OperatorSet // The peers whose closing tips have arrived.
	reportedPeers            machine.OperatorSet // Those named in an EventSealDelayed.

	tipsSignature protocol.Signature // Of this operator's closing tips.

	isClosed    bool
	isForwarded bool // This operator has sent a quorum of closes.
	forwardedAt time.Duration
	nextCloseAt time.Duration
	// expectedTips is the tips of this operator's seal, if all honest seals are likely to equal it.
	expectedTips []roundrecord.Tip
}

func (i *instance) usesCloses() bool { return i.env.Configuration.Settings(i.Round).IsOnTimeEnforced }

// Statement returns what each of the signatures signs.
func (c Close) Statement() protocol.Statement {
	return protocol.Statement{Type: protocol.TypeClose, Round: c.Round}
}

func (i *instance) receiveClose(sender int, message Close) {
	if len(message.Signatures) > i.env.Quorum() {
		return
	}
	for _, signature := range message.Signatures {
		if i.needsCloseOf(signature.Operator) && i.env.Keys.Verify(message.Statement(), signature) == nil {
			i.addClose(signature)
		}
	}
	if !i.recordSignedTips(SignedTips{message.Tips, message.TipsSignature}) || message.TipsSignature.Operator != sender {
		return
	}
	for _, relayed := range message.RelayedTips[:min(len(message.RelayedTips), maxTipVersionCount*i.env.OperatorCount())] {
		if !i.recordSignedTips(relayed) {
			return
		}
	}
	// Later tips replace earlier ones, whose batches may have been lost with the sender's disk.
	if !i.isSealed && (i.tipSenders.Contains(sender) || !i.areClosesOverdue()) {
		i.tipSenders.Add(sender)
		i.closingTips[sender], i.missingTips[sender] = message.Tips, i.host.AdoptClosingTips(sender, message.Tips)
	}
}

func (i *instance) needsCloseOf(operator int) bool {
	return len(i.closes) < i.env.Quorum() && !i.closers.Contains(operator)
}

func (i *instance) addClose(signature protocol.Signature) {
	i.closes = append(i.closes, signature)
	i.closers.Add(signature.Operator)
}

func (i *instance) areClosesOverdue() bool {
	return i.isForwarded && i.env.Uptime > i.forwardedAt+2*i.delta
}

// closeRound signs this operator's close, forwards a quorum of closes, and resends both.
func (i *instance) closeRound() {
	if !i.isActive || !i.usesCloses() {
		return
	}
	self := i.env.Self
	if !i.isClosed {
		i.isClosed, i.nextCloseAt = true, 0
		i.closingTips[self] = i.host.Close(i.Round)
		i.tipsSignature = i.env.Keys.Sign(SignedTips{Tips: i.closingTips[self]}.Statement(i.Round))
		if i.needsCloseOf(self) {
			i.addClose(i.env.Keys.Sign(Close{Round: i.Round}.Statement()))
		}
		i.env.RecordEvent(i.Round, EventClosed, self)
	}
	if !i.isForwarded && len(i.closes) == i.env.Quorum() {
		i.isForwarded, i.forwardedAt, i.nextCloseAt = true, i.env.Uptime, 0
	}
	if relayed := i.takeRelayedTips(); i.env.Uptime >= i.nextCloseAt || len(relayed) > 0 {
		i.nextCloseAt = i.env.Uptime + resendInterval
		i.env.Broadcast(Close{i.Round, i.closingTips[self], slices.Clip(i.closes), i.tipsSignature, relayed})
	}
}

// awaitClosingTips adopts the closing tips of peers. It reports whether the wait for them has
// ended, and whether this operator then holds those of every peer that takes part in the round.
func (i *instance) awaitClosingTips() (hasEnded, isComplete bool) {
	var awaited machine.OperatorSet
	hasEnded, isComplete = i.isForwarded, true
	for peer := 1; peer <= i.env.OperatorCount(); peer++ {
		// This runs at every step, so it stops at the first tip that is still missing.
		for len(i.missingTips[peer]) > 0 && len(i.host.AdoptClosingTips(peer, i.missingTips[peer][:1])) == 0 {
			i.missingTips[peer] = i.missingTips[peer][1:]
		}
		// In each of these cases, this operator and peer are not both honest, intact and timely.
		isExempt := i.isAbstaining(peer) || i.host.IsSilent(peer) || i.host.IsSilentTo(peer)
		if len(i.missingTips[peer]) > 0 {
			isComplete = false
			if !isExempt {
				awaited.Add(peer)
			}
		} else if peer != i.env.Self && !i.tipSenders.Contains(peer) && !isExempt {
			hasEnded, isComplete = hasEnded && i.areClosesOverdue(), false
		}
	}
	if !hasEnded || awaited == 0 {
		return hasEnded, isComplete
	}
	elapsed := i.env.Uptime - i.forwardedAt
	hasEnded = elapsed >= i.env.Network.BatchTimeout()+i.delta
	if hasEnded || elapsed >= i.env.GetSilenceTimeout()+sealDelayDeltas*i.delta {
		i.reportDelay(awaited)
	}
	return hasEnded, false
}

func (i *instance) reportDelay(peers machine.OperatorSet) {
	for peer := 1; peer <= i.env.OperatorCount(); peer++ {
		if peers.Contains(peer) && !i.reportedPeers.Contains(peer) {
			i.reportedPeers.Add(peer)
			i.env.RecordEvent(i.Round, EventSealDelayed, peer)
		}
	}
}

// chooseSealTips returns the tips of this operator's seal, or false while it must wait.
func (i *instance) chooseSealTips() ([]roundrecord.Tip, bool) {
	if !i.usesCloses() {
		return i.host.SealWithoutClose(i.Round), true
	}
	hasEnded, isComplete := i.awaitClosingTips()
	isOverdue := protocol.IsSupermajority(i.env) && i.isForwarded && i.env.Uptime >= i.forwardedAt+i.delta
	// A seal from before a restart has had its wait.
	if !hasEnded && !isOverdue && !i.sealers.Contains(i.env.Self) {
		return nil, false
	}
	tips := i.host.SealClosingTips(i.Round, slices.Concat(i.closingTips[:]...), isComplete)
	if isComplete {
		i.expectedTips = tips
	}
	return tips, true
}

// maySealsBeDelayed reports whether a timely peer can still be waiting for closing tips. It
// forwards the closes at most Δ after this operator, and its seal takes another Δ to arrive.
func (i *instance) maySealsBeDelayed() bool {
	return i.usesCloses() && i.env.Uptime < i.forwardedAt+i.env.Network.BatchTimeout()+3*i.delta
}

// GetExpectedTips returns the sorted tips that the proposal of the undecided round will
// probably have, which are held, or nil. They are known two message delays before it arrives.
func (m *Machine) GetExpectedTips(round uint64) []roundrecord.Tip {
	if index, ok := m.findInstance(round); ok {
		return m.instances[index].expectedTips
	}
	return nil
}

package agreement

import (
	"cmp"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// A delayer is an operator that has delayed a decision, by naming a batch that it does not supply
// or by leading a view that fails. All honest operators name it, so the cascade can exclude it before it delays
// the mix too. No seal, vote or commit depends on this file, so a wrong name costs only a view and a shuffler.

// maxTipVersionCount different closing tips of one operator make it a delayer.
const maxTipVersionCount = 2

// SignedTips is an operator's closing tips, in a form that peers can relay.
type SignedTips struct {
	Tips      []roundrecord.Tip
	Signature protocol.Signature
}

// Statement returns what the operator signs.
func (s SignedTips) Statement(round uint64) protocol.Statement {
	return protocol.Statement{Type: protocol.TypeClosingTips, Round: round, Digest: roundrecord.Seal{Round: round, Tips: s.Tips}.Statement().Digest}
}

// delayerState is the part of an instance that names delayers. None of it is stored.
type delayerState struct {
	delayers machine.OperatorSet
	// distrustedLeaders were named for their closing tips. Each loses the first view that could name it again.
	distrustedLeaders machine.OperatorSet
	tipVersions       [protocol.MaxOperatorCount + 1][]SignedTips
	unrelayedTips     []SignedTips
	// timelySigners have tips that arrived before getTipsTimeout. No seal waits for the first tips of the others.
	timelySigners machine.OperatorSet
	// tipsHeldAt is the time since which this operator has held all tips for which a seal can wait, or 0.
	tipsHeldAt    time.Duration
	viewEnteredAt time.Duration // Unlike viewStartAt, a seal does not change it.
}

// getFetchTime returns the time within which, without a flood, a batch that one honest operator holds reaches the others.
func getFetchTime(delta time.Duration) time.Duration { return 2*delta + viewTimeoutMargin }

// getTipsTimeout returns the time from the forwarding of the closes until all honest closing tips are held.
func getTipsTimeout(delta time.Duration) time.Duration { return 2*delta + getFetchTime(delta) }

// recordSignedTips reports whether signed is valid, and keeps it for relaying if it is new.
func (i *instance) recordSignedTips(signed SignedTips) bool {
	signer := signed.Signature.Operator
	hasOtherLabel := func(tip roundrecord.Tip) bool { return tip.Label != i.Round && tip.Label != i.Round-1 }
	if signer < 1 || signer > i.env.OperatorCount() || len(signed.Tips) > roundrecord.MaxSealTips/i.env.OperatorCount() ||
		slices.ContainsFunc(signed.Tips, hasOtherLabel) {
		return false
	}
	if slices.ContainsFunc(i.tipVersions[signer], func(known SignedTips) bool { return slices.Equal(known.Tips, signed.Tips) }) {
		return true
	}
	if i.env.Keys.Verify(signed.Statement(i.Round), signed.Signature) != nil {
		return false
	}
	if len(i.tipVersions[signer]) < maxTipVersionCount && signer != i.env.Self {
		i.tipVersions[signer], i.unrelayedTips = append(i.tipVersions[signer], signed), append(i.unrelayedTips, signed)
		if !i.areTipsOverdue() {
			i.timelySigners.Add(signer)
		}
	}
	return true
}

// takeRelayedTips returns each SignedTips once. A round that is decided within 2Δ relays none.
func (i *instance) takeRelayedTips() (relayed []SignedTips) {
	if i.areClosesOverdue() {
		relayed, i.unrelayedTips = i.unrelayedTips, nil
	}
	return relayed
}

func (i *instance) areTipsOverdue() bool {
	return i.isForwarded && i.env.Uptime >= i.forwardedAt+getTipsTimeout(i.delta)
}

// checkSignedTips names each peer for whose closing tips an honest operator may still be waiting after getTipsTimeout.
// It runs until the decision, because a peer can replace its tips at any operator that has not sealed.
func (i *instance) checkSignedTips() {
	if !i.areTipsOverdue() {
		return
	}
	i.tipsHeldAt = cmp.Or(i.tipsHeldAt, i.env.Uptime)
	for peer, versions := range i.tipVersions {
		hasReplacedTips := len(versions) == maxTipVersionCount
		if len(versions) == 0 || !hasReplacedTips && i.host.AreHeld(versions[0].Tips) {
			continue
		}
		if !i.delayers.Contains(peer) {
			i.distrustedLeaders.Add(peer)
		}
		if i.delayers.Add(peer); hasReplacedTips || i.timelySigners.Contains(peer) {
			i.tipsHeldAt = 0
		}
	}
}

// isLeaderAccountable reports whether the current view decides if its leader is honest. That leader
// then holds the batches of a quorum of seals by the end of its 2Δ wait for locks.
func (i *instance) isLeaderAccountable() bool {
	lastSealAt := i.forwardedAt + i.env.Network.BatchTimeout() + i.delta
	if i.tipsHeldAt != 0 {
		lastSealAt = min(lastSealAt, i.tipsHeldAt+getFetchTime(i.delta))
	}
	return i.isForwarded && i.viewEnteredAt+2*i.delta >= lastSealAt+getFetchTime(i.delta)
}

// isLeaderDistrusted reports whether the leader loses its view at once. A flood delays the closing tips
// of honest operators too, so the flooding sources then lose their views instead. Every quorum
// must include another leader.
func (i *instance) isLeaderDistrusted() bool {
	leader := i.getLeader(i.View)
	if flooding := i.host.GetFloodingSources(i.Round); flooding != 0 && flooding.Len() < i.env.Quorum() {
		return flooding.Contains(leader)
	}
	return i.distrustedLeaders.Contains(leader) && i.isLeaderAccountable()
}

// checkLeaderOfFailedView runs before this operator leaves a view.
func (i *instance) checkLeaderOfFailedView() {
	if leader := i.getLeader(i.View); leader != i.env.Self && i.isLeaderAccountable() {
		i.delayers.Add(leader)
		i.distrustedLeaders.Remove(leader)
	}
}

// GetDelayers returns the delayers of a decided round, if this process took part in its agreement.
func (m *Machine) GetDelayers(round uint64) machine.OperatorSet {
	if index, ok := m.findDecision(round); ok {
		return m.decisions[index].delayers
	}
	return 0
}

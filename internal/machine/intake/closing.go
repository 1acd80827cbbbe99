package intake

import (
	"slices"

	"petrel.example/petrel/internal/roundrecord"
)

// An operator's closing tips cover every batch that it may have acked or counted as cover.
// Peers wait for those batches before they seal, so a receipt with one honest ack is in every
// honest seal. A batch that this process has created joins them only with its own ack, which
// comes last, or when it is counted: a slow entry's queue would otherwise delay every seal.

// addClosing puts held, which is ackable, and its ancestors under the closing tips.
func (l *labelState) addClosing(held *batch) {
	if held.isClosing {
		return
	}
	l.closingTips[held.tip], l.hasNewClosingTips = struct{}{}, true
	for ancestor := held; ancestor != nil; ancestor = ancestor.parent {
		if ancestor.isClosing {
			delete(l.closingTips, ancestor.tip)
			return
		}
		ancestor.isClosing = true
	}
}

// StopAcks closes round. From then on, also after a restart, the machine gives no ack with
// round as its target, for a label below round, or for round itself if it is the final round.
func (m *Machine) StopAcks(round uint64) {
	if round > m.progress.ClosedRound {
		m.progress.ClosedRound = round
		m.env.Put(progressKey, m.progress)
		if label := m.labels[round]; label != nil {
			label.coveredPeers = 0
		}
	}
}

// Close calls StopAcks, and returns this operator's closing tips for round.
func (m *Machine) Close(round uint64) []roundrecord.Tip {
	m.StopAcks(round)
	return m.listClosingTips(round)
}

func (m *Machine) listClosingTips(round uint64) (tips []roundrecord.Tip) {
	for _, number := range []uint64{round - 1, round} {
		if label := m.labels[number]; label != nil {
			tips = append(tips, label.closingTips.listSorted()...)
		}
	}
	return tips
}

// isAwaitingClosingTips reports whether the next round to be decided is closed and not sealed.
func (f *fetcher) isAwaitingClosingTips() bool {
	return f.intake.progress.ClosedRound == f.env.GetDecidedRound()+1 && f.intake.sealedRound < f.intake.progress.ClosedRound
}

// mayDisplaceClosingTips reports whether peer has named the batch of pending only in a seal or
// proposal, while its closing tips may be missing. Such a batch can be excess, which is not
// stored before this operator's seal, so the request would be repeated until the batch timeout.
func (f *fetcher) mayDisplaceClosingTips(pending *fetch, peer int) bool {
	account, round := getGossipAccount(peer), f.intake.progress.ClosedRound
	hasFetches := func(label uint64) bool {
		return f.intake.labels[label] != nil && f.intake.labels[label].fetchCounts[account] > 0
	}
	return f.isAwaitingClosingTips() && !f.intake.isAbstaining && !pending.isCertified && !slices.Contains(pending.accounts, account) &&
		(hasFetches(round-1) || hasFetches(round))
}

// AdoptClosingTips endorses or fetches the closing tips of peer, within the quotas of its
// gossip. It returns those that are not held yet.
func (m *Machine) AdoptClosingTips(peer int, tips []roundrecord.Tip) (missing []roundrecord.Tip) {
	for _, tip := range tips {
		if held := m.findHeld(tip); held != nil {
			m.endorseChain(m.labels[tip.Label], held, peer)
			continue
		}
		missing = append(missing, tip)
		if pending := m.fetcher.fetchTip(getGossipAccount(peer), tip, fetchDelay); pending != nil {
			pending.raisePriority(closingPriority)
			pending.deferralDeadline = min(pending.deferralDeadline, m.env.Uptime+maxClosingDeferral)
		}
	}
	return missing
}

// SealClosingTips returns the tips for the seal of round, given the closing tips of this
// operator and its peers. Batches that arrived later are omitted, so that all honest seals are
// usually equal. If some peer's closing tips are unknown or not held, isComplete is false,
// and the seal includes those batches too.
func (m *Machine) SealClosingTips(round uint64, closingTips []roundrecord.Tip, isComplete bool) (tips []roundrecord.Tip) {
	m.sealedRound = max(m.sealedRound, round)
	if !isComplete {
		closingTips = slices.Concat(closingTips, m.listClosingTips(round))
	}
	for _, tip := range closingTips {
		if held := m.findHeld(tip); held != nil && held.Endorser != 0 {
			tips = append(tips, tip)
		}
	}
	for _, tip := range slices.Concat(m.GetTips(round-1), m.GetTips(round)) {
		if m.findHeld(tip).Endorser != m.env.Self {
			tips = append(tips, tip)
		}
	}
	// Without ancestors of other tips, the quotas keep the seal within roundrecord.MaxSealTips.
	childless := tipSet{}
	for _, tip := range tips {
		childless[tip] = struct{}{}
	}
	for _, held := range m.listBatches(tips) {
		if held.parent != nil {
			delete(childless, held.parent.tip)
		}
	}
	return childless.listSorted()
}

// SealWithoutClose calls StopAcks, and returns the tips for the seal of a round without
// IsOnTimeEnforced. In such a round, gossip carries a label's batches into its second seals.
func (m *Machine) SealWithoutClose(round uint64) []roundrecord.Tip {
	m.StopAcks(round)
	m.sealedRound = max(m.sealedRound, round)
	tips := m.GetTips(round - 1)
	if label := m.labels[round]; label != nil && round != m.env.Configuration.Settings(round).FinalRound {
		// What only peers have acked is due in the next seal, so it need not delay this round.
		return append(tips, label.ackableTips.listSorted()...)
	}
	return append(tips, m.GetTips(round)...)
}

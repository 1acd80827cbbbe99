package intake

import (
	"slices"

	"petrel.example/petrel/protocol"
)

// Quotas bound what a flooding source costs, and each applies to one source and
// label, so that no other source is refused. With C = max_round_size and n operators:
//
//   - An operator acks at most C submissions and getMaxTipCount tips of a source.
//     It endorses these batches itself, and gossips their tips.
//   - P1 requires that a batch which one honest operator acks enters every honest
//     seal, even where the source has filled the quota with other batches. So each
//     peer's gossip stores and endorses up to the same amount again, and nothing
//     else counts against that. A seal lists the endorsed batches: at most n×C
//     submissions of a source.
//   - A leader or voter must be able to hold any honest seal. So each peer may have
//     n×C submissions of a source fetched, beyond the C that are stored unasked.
//   - The batches of a certified or decided value are always stored.

// sourceAccount is the storage account of the batches that are stored unasked.
const sourceAccount = 0

// getGossipAccount returns the storage account of the batches that peer gossips.
// The account of its seals and proposals is its roster index.
func getGossipAccount(peer int) int { return -peer }

// maxTipsPerSource allows for that many restarts of an entry during one label.
const maxTipsPerSource = 32

type quotaKey struct {
	account int
	source  int
}

type endorsedCount struct {
	submissionCount int
	tipCount        int
}

// getMaxTipCount returns the tip quota of one endorser, source and label. All
// quotas of a round's two labels together fit into one seal.
func (m *Machine) getMaxTipCount() int {
	operatorCount := m.env.OperatorCount()
	return min(maxTipsPerSource, protocol.MaxSealTips/(2*operatorCount*operatorCount))
}

// chooseStorageAccount returns an account with room for header. pending is the
// fetch that asks for the batch, or nil.
func (m *Machine) chooseStorageAccount(label *labelState, header protocol.BatchHeader, pending *fetch) (account int, isFound bool) {
	maxRoundSize := m.env.Configuration.Settings(header.Label).MaxRoundSize
	hasRoom := func(account, limit int) bool {
		return label.storedCounts[quotaKey{account, header.Source}]+header.Count <= limit
	}
	switch {
	case hasRoom(sourceAccount, maxRoundSize):
		return sourceAccount, true
	case pending == nil:
		return 0, false
	case pending.isCertified:
		return m.env.Self, true
	}
	for _, account := range pending.accounts {
		if hasRoom(account, maxRoundSize) || account > 0 && hasRoom(account, m.env.OperatorCount()*maxRoundSize) {
			return account, true
		}
	}
	return 0, false
}

// endorseBatch puts held into this operator's seals if the quota of endorser has
// room. The parent of held must be endorsed, and the caller stores the record.
func (m *Machine) endorseBatch(label *labelState, held *batch, endorser int) bool {
	count := label.countWithBatch(held, endorser)
	if count.tipCount > m.getMaxTipCount() || count.submissionCount > m.env.Configuration.Settings(held.tip.Label).MaxRoundSize {
		return false
	}
	held.Endorser = endorser
	label.addEndorsed(held, m.env.Self)
	return true
}

// endorseChain endorses tip and its ancestors, oldest first, within the quota of peer.
func (m *Machine) endorseChain(label *labelState, tip *batch, peer int) {
	key := quotaKey{peer, tip.Batch.Header.Source}
	if label.isExceeded[key] {
		return
	}
	var chain []*batch
	for held := tip; held != nil && held.Endorser == 0; held = held.parent {
		chain = append(chain, held)
	}
	for _, held := range slices.Backward(chain) {
		if !m.endorseBatch(label, held, peer) {
			label.isExceeded[key] = true
			return
		}
		m.storeHeader(held)
	}
}

// countWithBatch returns what endorser will have endorsed of the source of held, with held.
// Tips are counted among the batches of endorser alone, as endorser itself counts
// them. A sibling that another operator endorsed must not use up its quota.
func (l *labelState) countWithBatch(held *batch, endorser int) endorsedCount {
	count := l.endorsedCounts[quotaKey{endorser, held.Batch.Header.Source}]
	count.submissionCount += held.Batch.Header.Count
	for ancestor := held.parent; ancestor != nil && !ancestor.descendantEndorsers.Contains(endorser); ancestor = ancestor.parent {
		if ancestor.Endorser == endorser {
			return count // held replaces ancestor as a tip.
		}
	}
	count.tipCount++
	return count
}

// addEndorsed counts held, whose Endorser is set, and adds it to the tip sets.
func (l *labelState) addEndorsed(held *batch, self int) {
	l.endorsedCounts[quotaKey{held.Endorser, held.Batch.Header.Source}] = l.countWithBatch(held, held.Endorser)
	for ancestor := held.parent; ancestor != nil && !ancestor.descendantEndorsers.Contains(held.Endorser); ancestor = ancestor.parent {
		ancestor.descendantEndorsers.Add(held.Endorser)
	}
	l.submissionCount += held.Batch.Header.Count
	l.endorsedTips.extend(held)
	if held.Endorser == self {
		l.ackableTips.extend(held)
		l.minimum.addAckable(held.tip.Hash)
	}
}

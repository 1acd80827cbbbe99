package intake

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

// Quotas bound what a flooding source costs, and each applies to one source and
// label, so that no other source is refused. One quota is what an honest source can
// create: max_round_size submissions in Window.GetMaxBatchCount batches. With n operators:
//
//   - An operator acks one quota and getMaxTipCount tips of a source. It endorses
//     these batches itself, and gossips their tips.
//   - A receipt may have a single honest ack, so that batch must enter every honest
//     seal, even where the source has filled the quota with other batches. So each
//     peer's gossip and closing tips store and endorse one more quota, and nothing else
//     counts against that. A seal lists endorsed batches: at most n quotas of a source.
//   - A leader or voter must be able to hold any honest seal. Gossip supplies what honest
//     operators endorsed, and fewer than a quorum of quotas remain. So from its own seal of a
//     round to the decision, an operator fetches a quorum of quotas of a source for each peer.
//   - The closing tips of honest peers must arrive within the batch timeout. They hold at most
//     one quota for each pair of such a peer and a malicious source. Until its seal, an operator
//     therefore fetches no excess for seals, and nothing of a later label that is flooded.
//   - An honest proposal can combine several malicious seals, and exceed that. So the
//     allowance doubles after each quotaDoublingInterval in which the round stays undecided.
//   - The batches of a certified or decided value are always stored.
//   - A source of which more than one quota is stored has proved that it is flooding.
//     It gets no more acks, and loses its accounts, on which no receipt depends. So four
//     operators cannot each both sign a flood and vouch for the floods of the others.
//   - Only the first quota of a source can be acked. Of the rest, only headers stay in memory.

// sourceAccount is the storage account of the batches that are stored unasked.
const sourceAccount = 0

// getGossipAccount returns the storage account of the batches that peer gossips.
// The account of its seals and proposals is its roster index.
func getGossipAccount(peer int) int { return -peer }

// maxTipsPerSource allows for that many lanes of an entry during one label.
const maxTipsPerSource = 32

const (
	quotaDoublingInterval = 180 * time.Second
	maxQuotaDoublings     = 10
)

type quotaKey struct {
	account int
	source  int
}

// usage is an amount of batches.
type usage struct{ submissionCount, batchCount int }

func (u usage) addBatch(header protocol.BatchHeader) usage {
	return usage{u.submissionCount + header.Count, u.batchCount + 1}
}

type endorsedCount struct {
	usage
	tipCount int
}

// fitsQuotas reports whether used is at most quotaCount quotas of label.
func (m *Machine) fitsQuotas(label uint64, used usage, quotaCount int) bool {
	return used.submissionCount <= quotaCount*m.env.Configuration.Settings(label).MaxRoundSize &&
		used.batchCount <= quotaCount*m.getWindow().GetMaxBatchCount(label)
}

func (m *Machine) isFlooding(label uint64, source int) bool {
	return !m.fitsQuotas(label, m.labels[label].sourceUsage[source], 1)
}

// GetFloodingSources returns the sources of which more than one quota is stored for a label of round.
func (m *Machine) GetFloodingSources(round uint64) (sources machine.OperatorSet) {
	for _, number := range []uint64{round - 1, round} {
		if label := m.labels[number]; label != nil && label.hasExcess {
			for source := range label.sourceUsage {
				if m.isFlooding(number, source) {
					sources.Add(source)
				}
			}
		}
	}
	return sources
}

func (m *Machine) getMaxTipCount() int { return GetMaxTipCount(m.env.OperatorCount()) }

// GetMaxTipCount returns the tip quota of one endorser, source and label. All
// quotas of a round's two labels together fit into one seal.
func GetMaxTipCount(operatorCount int) int {
	return min(maxTipsPerSource, roundrecord.MaxSealTips/(2*operatorCount*operatorCount))
}

// isNearTipQuota reports whether later processes must continue this operator's lane of label.
// Until then each opens its own, which an unnoticed rollback of the disk cannot fork. The last
// quarter of the quota is left for the lanes after losses of data.
func (m *Machine) isNearTipQuota(label *labelState) bool {
	return label.endorsedCounts[quotaKey{m.env.Self, m.env.Self}].tipCount >= m.getMaxTipCount()*3/4
}

// getQuotaCount returns how many quotas of the label and source of header account may store.
func (m *Machine) getQuotaCount(account int, header protocol.BatchHeader) int {
	isAgreeing := max(header.Label, m.env.GetDecidedRound()+1) <= min(header.Label+1, m.progress.ClosedRound)
	switch {
	case account == sourceAccount, account == header.Source:
		// An honest source that lost its disk can exceed its quota, and its seal may be needed.
		return 1
	case m.isFlooding(header.Label, max(account, -account)):
		return 0
	case account < 0:
		return 1
	case isAgreeing && !m.fetcher.isAwaitingClosingTips():
		doublingCount := min((m.env.Uptime-m.agreementStartTime)/quotaDoublingInterval, maxQuotaDoublings)
		return (m.env.GetMaxFaultCount() + 1) << doublingCount
	}
	return 0
}

// chooseStorageAccount returns an account with capacity for header. pending is the
// fetch that asks for the batch, or nil.
func (m *Machine) chooseStorageAccount(label *labelState, header protocol.BatchHeader, pending *fetch) (account int, isFound bool) {
	hasCapacity := func(account int) bool {
		used := label.storedUsage[quotaKey{account, header.Source}].addBatch(header)
		return m.fitsQuotas(header.Label, used, m.getQuotaCount(account, header))
	}
	switch {
	case hasCapacity(sourceAccount):
		return sourceAccount, true
	case pending == nil:
		return 0, false
	case pending.isCertified:
		return m.env.Self, true
	}
	if index := slices.IndexFunc(pending.accounts, hasCapacity); index >= 0 {
		return pending.accounts[index], true
	}
	return 0, false
}

// endorseBatch puts held into this operator's seals if the quota of endorser has
// capacity. The parent of held must be endorsed, and the caller stores the record.
func (m *Machine) endorseBatch(label *labelState, held *batch, endorser int) bool {
	count := label.countWithBatch(held, endorser)
	if count.tipCount > m.getMaxTipCount() || !m.fitsQuotas(held.tip.Label, count.usage, 1) {
		return false
	}
	held.Endorser = endorser
	label.addEndorsed(held, m.env.Self)
	return true
}

// endorseChain endorses tip and its ancestors, oldest first, within the quota of peer.
func (m *Machine) endorseChain(label *labelState, tip *batch, peer int) {
	key := quotaKey{peer, tip.Batch.Header.Source}
	if label.isExceeded[key] || m.isFlooding(tip.tip.Label, peer) {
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
	count.usage = count.addBatch(held.Batch.Header)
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
	}
	if held.Endorser == self && !held.isExcess() {
		l.cover.addBatch(held)
		l.unsubtracted = append(l.unsubtracted, held)
	}
}

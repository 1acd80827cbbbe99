package intake

import (
	"slices"

	"petrel.example/petrel/protocol"
)

// A round never decrypts fewer inputs than its minimum. So an operator gives no ack for a
// target round until the batches that it is willing to ack hold that many distinct IDs that
// no earlier round can take. These IDs are the target's cover:
//
//   - those with the target as their label, and
//   - those with the previous label that the decided input set of the previous round lacks,
//     unless that label has another key.
//
// Batches that only a peer has endorsed do not count. This operator's ack and four malicious
// ones are a receipt, and the decision may omit its seal. The other honest seals are certain
// to include only its closing tips.
//
// A label without IsOnTimeEnforced has no targets, and needs the minimum by itself.

// coverState counts the cover of one target, up to its minimum.
type coverState struct {
	isReached bool
	// uncounted lists the batches whose encodedIDs have become cover since the last count.
	uncounted   []*batch
	distinctIDs map[[protocol.SubmissionIDSize]byte]struct{}
}

func (s *coverState) addBatch(ackable *batch) {
	if !s.isReached {
		s.uncounted = append(s.uncounted, ackable)
	}
}

// countCover returns the size of the cover of target, up to its minimum. The settings of
// target must be final.
func (m *Machine) countCover(target uint64) int {
	minCount := m.getWindow().GetMinCover(target)
	label := m.labels[target]
	switch {
	case minCount == 1:
		return 1 // An ID that the previous round lacks is its own cover.
	case label == nil:
		return 0
	case label.cover.isReached:
		return minCount
	}
	cover := &label.cover
	for ; len(cover.uncounted) > 0 && len(cover.distinctIDs) < minCount; cover.uncounted = cover.uncounted[1:] {
		counted := cover.uncounted[0]
		for id := range slices.Chunk(counted.encodedIDs, protocol.SubmissionIDSize) {
			cover.distinctIDs[[protocol.SubmissionIDSize]byte(id)] = struct{}{}
		}
		m.labels[counted.tip.Label].addClosing(counted)
	}
	if len(cover.distinctIDs) < minCount {
		return len(cover.distinctIDs)
	}
	*cover = coverState{isReached: true}
	return minCount
}

// hasCover reports whether the batches of label have enough cover to be acked.
func (m *Machine) hasCover(label uint64) bool {
	window := m.getWindow()
	target := window.GetTarget(label)
	return target <= window.ConfiguredLabel && m.countCover(target) == window.GetMinCover(target)
}

// SetInputSet reports the root of the latest decided input set.
func (m *Machine) SetInputSet(round uint64, root protocol.Hash) {
	m.inputRound, m.inputRoot = round, root
}

// startSubtraction has the shell remove the latest decided input set from the ackable
// batches with that round's label, once an ack is waiting for cover.
func (m *Machine) startSubtraction() {
	label := m.labels[m.inputRound]
	if !m.isAckWaiting || label == nil || label.subtracting != nil || len(label.unsubtracted) == 0 ||
		m.progress.ClosedRound != m.inputRound || !m.env.Configuration.Settings(m.inputRound).IsOnTimeEnforced ||
		m.env.Configuration.Keys().IsLastLabel(m.inputRound) {
		return
	}
	m.isAckWaiting = false
	label.subtracting, label.unsubtracted = label.unsubtracted, nil
	job := SubtractInputSet{Round: m.inputRound, Root: m.inputRoot}
	for _, ackable := range label.subtracting {
		job.BatchIDs = append(job.BatchIDs, ackable.encodedIDs)
	}
	m.env.Start(job)
}

func (m *Machine) handleSubtraction(result InputSetSubtracted) {
	if result.Round != m.progress.ClosedRound {
		return
	}
	label := m.labels[result.Round]
	for index, ackable := range label.subtracting {
		ackable.encodedIDs = result.BatchIDs[index]
		if ackable.isInInputSet = len(ackable.encodedIDs) == 0; !ackable.isInInputSet {
			m.getOrCreateLabel(result.Round + 1).cover.addBatch(ackable)
		}
	}
	label.subtracting = nil
	label.unacked = slices.DeleteFunc(label.unacked, func(held *batch) bool {
		if held.isInInputSet {
			m.sendAck(held.Batch.Header.Source, held, firstNonce)
		}
		return held.isInInputSet
	})
	m.sendFirstAcks(result.Round + 1)
}

package intake

import (
	"slices"

	"petrel.example/petrel/protocol"
)

// A round never decrypts fewer than min_round_size inputs, so a receipt is safe only
// once its label has that many. An operator therefore acks no batch of a label until
// the batches that it is willing to ack hold min_round_size distinct IDs.
//
// Batches that only a peer's gossip put into its seal do not count. Its ack and four
// malicious ones are a receipt, and the decision may omit its seal. The other honest
// seals are certain to include only what it gossips itself.

// minimumState counts the distinct IDs of one label, up to its minimum.
type minimumState struct {
	isReached bool
	// encodedIDs holds the IDs of each stored batch that is not counted yet.
	encodedIDs map[protocol.Hash][]byte
	// uncounted lists the batches that have become ackable since the last count.
	uncounted   []protocol.Hash
	distinctIDs map[[protocol.SubmissionIDSize]byte]struct{}
}

func newMinimumState() minimumState {
	return minimumState{encodedIDs: map[protocol.Hash][]byte{}, distinctIDs: map[[protocol.SubmissionIDSize]byte]struct{}{}}
}

func (s *minimumState) addStored(hash protocol.Hash, encodedIDs []byte) {
	if !s.isReached {
		s.encodedIDs[hash] = encodedIDs
	}
}

func (s *minimumState) addAckable(hash protocol.Hash) {
	if !s.isReached {
		s.uncounted = append(s.uncounted, hash)
	}
}

// hasMinimum reports whether label, which has a labelState, has enough IDs to be acked.
func (m *Machine) hasMinimum(label uint64) bool {
	state := &m.labels[label].minimum
	if state.isReached || label > m.env.ConfiguredLabel {
		return state.isReached
	}
	minCount := m.getWindow().GetMinAckCount(label)
	for ; len(state.uncounted) > 0 && len(state.distinctIDs) < minCount; state.uncounted = state.uncounted[1:] {
		for id := range slices.Chunk(state.encodedIDs[state.uncounted[0]], protocol.SubmissionIDSize) {
			state.distinctIDs[[protocol.SubmissionIDSize]byte(id)] = struct{}{}
		}
		delete(state.encodedIDs, state.uncounted[0])
	}
	if minCount == 1 || len(state.distinctIDs) >= minCount {
		*state = minimumState{isReached: true}
	}
	return state.isReached
}

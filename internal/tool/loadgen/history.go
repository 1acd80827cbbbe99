package loadgen

import (
	"slices"

	"petrel.example/petrel/protocol"
)

// History is what one or several generators sent to a network and got back. It keeps
// submissions, inputs and outputs in scratch files, which Close frees.
type History struct {
	Network       *protocol.Network
	Runs          []RunRecord
	Publications  map[uint64][]PublicationRecord // By round.
	Configuration *protocol.Configuration        // With the longest recorded list of amendments.

	sent    spillTable[sentRecord]
	inputs  spillTable[inputRecord]
	outputs spillTable[outputRecord]
	lists   map[uint64]*roundLists // By round.
	// measured has the measurements of the requests, and the findings of summaries.
	measured findings
	// joined caches the findings of the three tables.
	joined *findings
}

// roundLists describes the recorded contents of a round.
type roundLists struct {
	inputCount, outputCount int
	labels                  []uint64 // Of the inputs, in their order.
}

// NewHistory returns an empty history of network.
func NewHistory(network *protocol.Network) *History {
	return &History{Network: network, Publications: map[uint64][]PublicationRecord{}, lists: map[uint64]*roundLists{},
		Configuration: protocol.NewConfiguration(network), measured: newFindings()}
}

// Close deletes the scratch files.
func (h *History) Close() {
	h.sent.closeFile()
	h.inputs.closeFile()
	h.outputs.closeFile()
}

func (h *History) addLine(added line) error {
	if added.Run != nil {
		h.Runs = append(h.Runs, *added.Run)
	}
	if added.Request != nil {
		h.AddRequest(*added.Request)
	}
	if added.Lookup != nil {
		h.measured.addLookup(*added.Lookup)
	}
	if added.Publication != nil {
		h.addPublication(*added.Publication)
	}
	if added.Contents != nil {
		h.AddContents(*added.Contents)
	}
	if added.Findings != nil {
		h.measured.addFindings(*added.Findings)
	}
	if added.Amendments != nil && len(*added.Amendments) > len(h.Configuration.Amendments(protocol.MaxRound)) {
		configuration, err := protocol.RestoreConfiguration(h.Network, *added.Amendments)
		if err != nil {
			return err
		}
		h.Configuration, h.joined = configuration, nil
	}
	return nil
}

// AddRequest adds a finished request.
func (h *History) AddRequest(request RequestRecord) {
	h.joined = nil
	for _, submission := range request.Submissions {
		hasReceipt := submission.Outcome == OutcomeReceipt
		isOnTime := hasReceipt && !request.CompletedAt.IsZero() &&
			request.CompletedAt.Before(h.Network.Cutoff(submission.ID.Label))
		h.sent.addRecord(submission.ID.Hash, sentRecord{submission.ID, submission.PayloadHash, hasReceipt, isOnTime})
		h.measured.addMeasurement(request, submission)
	}
}

// AddContents adds part if it continues its round's lists. Every generator records
// the same contents, unless the headers differ, which is a fork.
func (h *History) AddContents(part ContentsRecord) {
	if !h.HasContents(part.Round) && part.Offset == 0 {
		h.lists[part.Round] = new(roundLists)
	}
	lists := h.lists[part.Round]
	if lists == nil || part.Offset != lists.inputCount {
		return
	}
	h.joined = nil
	lists.inputCount += len(part.InputIDs)
	lists.outputCount += len(part.OutputHashes)
	for _, id := range part.InputIDs {
		h.inputs.addRecord(id.Hash, inputRecord{id, part.Round})
		if len(lists.labels) == 0 || lists.labels[len(lists.labels)-1] != id.Label {
			lists.labels = append(lists.labels, id.Label)
		}
	}
	for _, hash := range part.OutputHashes {
		h.outputs.addRecord(hash, outputRecord{hash, part.Round})
	}
}

// HasContents reports whether the lists of round are recorded.
func (h *History) HasContents(round uint64) bool { return h.lists[round] != nil }

// addPublication keeps the first observation of a response that several generators recorded.
func (h *History) addPublication(added PublicationRecord) {
	records := h.Publications[added.Header.Round]
	if len(records) == 0 && h.HasContents(added.Header.Round) {
		h.joined = nil // The lists are checked against the first header.
	}
	index := slices.IndexFunc(records, func(known PublicationRecord) bool {
		return known.Operator == added.Operator && known.Header == added.Header &&
			known.PublishedAt.Equal(added.PublishedAt) && slices.Equal(known.Shufflers, added.Shufflers)
	})
	if index < 0 {
		h.Publications[added.Header.Round] = append(records, added)
	} else if added.ObservedAt.Before(records[index].ObservedAt) {
		records[index] = added
	}
}

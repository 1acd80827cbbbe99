package protocol

import (
	"crypto/sha256"

	"petrel.example/petrel/internal/platform/canonical"
)

// BatchHeader describes a batch of submissions with one label. Its hash is what
// operators chain, sign and ack.
type BatchHeader struct {
	Label  uint64 `json:"label"`
	Source int    `json:"source"` // The entry operator.
	// Lane distinguishes the hash chains of one source and label. A source never
	// reuses a lane after a restart.
	Lane     uint64 `json:"lane,string"`
	Sequence uint64 `json:"sequence,string"` // The index in the lane, from 0.
	Parent   Hash   `json:"parent"`          // The previous batch in the lane; zero at sequence 0.
	Count    int    `json:"count"`           // The number of submissions, from 1 to MaxBatchSize.
	Root     Hash   `json:"root"`            // The Merkle root of the submission IDs, in body order.
	Body     Hash   `json:"body"`            // The content hash of the concatenated submissions.
}

// AppendTo appends the binary encoding of h.
func (h BatchHeader) AppendTo(destination []byte) []byte {
	return canonical.Encoder(destination).AppendUint64(h.Label).AppendInt(h.Source).AppendUint64(h.Lane).AppendUint64(h.Sequence).
		Append32(h.Parent).AppendInt(h.Count).Append32(h.Root).Append32(h.Body)
}

// Hash returns the batch hash.
func (h BatchHeader) Hash() Hash {
	return sha256.Sum256(h.AppendTo(canonical.NewEncoder("petrel/v1/batch")))
}

// Statement returns what the source signs.
func (h BatchHeader) Statement() Statement {
	return Statement{Type: TypeBatch, Round: h.Label, Digest: h.Hash()}
}

// AckStatement returns what an operator signs once it holds the batch. With a supermajority
// quorum, the signer sets Slot to its target round minus the label.
func (h BatchHeader) AckStatement() Statement {
	return Statement{Type: TypeAck, Round: h.Label, Digest: h.Hash()}
}

// Validate checks the ranges of the fields for a roster of operatorCount.
func (h BatchHeader) Validate(operatorCount int) error {
	switch {
	case !IsValidRound(h.Label):
		return canonical.NewMalformedError("batch header: label %d is out of range", h.Label)
	case h.Source < 1 || h.Source > operatorCount:
		return canonical.NewMalformedError("batch header: source %d, expected 1 to %d", h.Source, operatorCount)
	case h.Count < 1 || h.Count > MaxBatchSize:
		return canonical.NewMalformedError("batch header: count %d, expected 1 to %d", h.Count, MaxBatchSize)
	case (h.Sequence == 0) != h.Parent.IsZero():
		return canonical.NewMalformedError("batch header: sequence %d with parent %s", h.Sequence, h.Parent)
	}
	return nil
}

// IsChildOf reports whether h directly follows parent in one lane.
func (h BatchHeader) IsChildOf(parent BatchHeader) bool {
	return h.Label == parent.Label && h.Source == parent.Source && h.Lane == parent.Lane &&
		h.Sequence == parent.Sequence+1 && h.Parent == parent.Hash()
}

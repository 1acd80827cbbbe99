package roundrecord

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/protocol"
)

// TranscriptRecords are the signed records from which a round's header follows.
type TranscriptRecords struct {
	Version        int                    `json:"version"`
	PreviousHeader *protocol.SignedHeader `json:"previous_header,omitempty"` // Nil in round 1.
	// PreviousDecision is nil unless NeedsPreviousDecision.
	PreviousDecision *Decision                   `json:"previous_decision,omitempty"`
	Amendments       []protocol.AdoptedAmendment `json:"amendments,omitempty"` // Those of earlier rounds.
	Decision         Decision                    `json:"decision"`
	// Key is zero unless NeedsJointKey.
	Key      protocol.JointKey `json:"key,omitzero"`
	Shuffles []ShuffleV1       `json:"shuffles,omitempty"` // Format 1 only.
	Shares   []ShareV1         `json:"shares,omitempty"`   // Format 1 only.
	Mix      Mix               `json:"mix,omitzero"`       // Zero in an empty round and in format 1.
}

// NeedsJointKey reports whether the transcript of header holds the commitments of its key.
func NeedsJointKey(header protocol.Header) bool {
	return header.InputCount > 0 && !header.KeyID.IsZero() && header.KeyID != header.NetworkID
}

// NewTranscriptRecords returns the records of the round of decision. c must
// include the amendments of all earlier rounds. The caller sets Key and Mix.
func NewTranscriptRecords(c *protocol.Configuration, previousHeader *protocol.SignedHeader, previousDecision *Decision, decision Decision) TranscriptRecords {
	return TranscriptRecords{Version: protocol.TranscriptVersion, PreviousHeader: previousHeader, PreviousDecision: previousDecision,
		Amendments: c.Amendments(decision.Round - 1), Decision: decision}
}

// Encode returns the content of RecordsFile.
func (r TranscriptRecords) Encode() []byte { return canonical.EncodeJSON(r) }

// ParseTranscriptRecords parses the content of RecordsFile. The caller verifies the result.
func ParseTranscriptRecords(text []byte) (TranscriptRecords, error) {
	if err := checkArraySizes(text); err != nil && len(text) <= protocol.MaxRecordsFileSize {
		return TranscriptRecords{}, canonical.NewMalformedError("%s: %w", protocol.RecordsFile, err)
	}
	return canonical.DecodeJSON[TranscriptRecords](protocol.RecordsFile, text, protocol.MaxRecordsFileSize, protocol.TranscriptVersion)
}

// batchHeaderSize is the size in bytes of an encoded BatchHeader.
const batchHeaderSize = 5*8 + 3*32

// GetBatchRecordSize returns the size in bytes of a batch's entry in BatchesFile.
func GetBatchRecordSize(header protocol.BatchHeader) int {
	return batchHeaderSize + header.Count*protocol.SubmissionIDSize
}

// AppendBatchRecord appends one entry of BatchesFile to destination: header and
// the IDs of its submissions in body order.
func AppendBatchRecord(destination []byte, header protocol.BatchHeader, ids []protocol.SubmissionID) []byte {
	destination = header.AppendTo(destination)
	for _, id := range ids {
		destination = id.AppendTo(destination)
	}
	return destination
}

// ReadBatchRecord reads the next entry of BatchesFile, validates its header for
// a roster of operatorCount, and checks its IDs against that header. After the
// last entry it returns io.EOF.
func ReadBatchRecord(source io.Reader, operatorCount int) (protocol.BatchHeader, []protocol.SubmissionID, error) {
	var encoded [batchHeaderSize]byte
	if _, err := io.ReadFull(source, encoded[:]); errors.Is(err, io.ErrUnexpectedEOF) {
		return protocol.BatchHeader{}, nil, canonical.NewMalformedError("batch record: truncated header")
	} else if err != nil {
		return protocol.BatchHeader{}, nil, err
	}
	header := protocol.BatchHeader{
		Label:    binary.BigEndian.Uint64(encoded[0:]),
		Source:   decodeInt(encoded[8:]),
		Lane:     binary.BigEndian.Uint64(encoded[16:]),
		Sequence: binary.BigEndian.Uint64(encoded[24:]),
		Parent:   protocol.Hash(encoded[32:]),
		Count:    decodeInt(encoded[64:]),
		Root:     protocol.Hash(encoded[72:]),
		Body:     protocol.Hash(encoded[104:]),
	}
	if err := header.Validate(operatorCount); err != nil {
		return protocol.BatchHeader{}, nil, err
	}
	encodedIDs := make([]byte, header.Count*protocol.SubmissionIDSize)
	if _, err := io.ReadFull(source, encodedIDs); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return protocol.BatchHeader{}, nil, canonical.NewMalformedError("batch record: fewer than %d IDs", header.Count)
	} else if err != nil {
		return protocol.BatchHeader{}, nil, err
	}
	ids, err := DecodeIDs(encodedIDs)
	return header, ids, cmp.Or(err, checkBatchIDs(header, ids))
}

// decodeInt reads an eight-byte integer. It saturates, so that no large value
// wraps into a valid range.
func decodeInt(encoded []byte) int { return int(min(binary.BigEndian.Uint64(encoded), math.MaxInt32)) }

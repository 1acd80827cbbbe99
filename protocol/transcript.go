package protocol

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"math"

	"petrel.example/petrel/internal/platform/canonical"
)

// The files of every transcript, also that of an empty round.
const (
	// ManifestFile holds Manifest.Encode. It lists all other files.
	ManifestFile = "manifest.json"
	// HeaderFile holds SignedHeader.Encode.
	HeaderFile = "header.json"
	// RecordsFile holds TranscriptRecords.Encode.
	RecordsFile = "records.json"
	// BatchesFile holds one AppendBatchRecord for each batch under
	// Value.CandidateTips, in any order.
	BatchesFile = "batches.bin"
	// PreviousInputsFile is the InputsFile of the previous round; empty in round 1.
	PreviousInputsFile = "previous-inputs.bin"
	// InputsFile holds EncodeIDs of the input set.
	InputsFile = "inputs.bin"
	// SubmissionsFile holds the submissions of the input set, in ID order.
	SubmissionsFile = "submissions.bin"
	// OutputsFile holds the result of SortOutputs.
	OutputsFile = "outputs.bin"
)

// Size limits in bytes of a transcript's JSON files.
const (
	MaxHeaderFileSize  = 64 << 10
	MaxRecordsFileSize = 128 << 20
)

// Encode returns the content of HeaderFile.
func (s SignedHeader) Encode() []byte { return canonical.EncodeJSON(s) }

// ParseSignedHeader parses the content of HeaderFile. The caller verifies the result.
func ParseSignedHeader(text []byte) (SignedHeader, error) {
	return canonical.DecodeJSON[SignedHeader](HeaderFile, text, MaxHeaderFileSize, FormatVersion)
}

// TranscriptRecords are the signed records from which a round's header follows.
type TranscriptRecords struct {
	Version        int           `json:"version"`
	PreviousHeader *SignedHeader `json:"previous_header,omitempty"` // Nil in round 1.
	// PreviousDecision is nil unless Configuration.NeedsPreviousDecision.
	PreviousDecision *Decision          `json:"previous_decision,omitempty"`
	Amendments       []AdoptedAmendment `json:"amendments,omitempty"` // Those of earlier rounds.
	Decision         Decision           `json:"decision"`
	Shuffles         []ShuffleV1        `json:"shuffles,omitempty"` // Format 1 only.
	Shares           []ShareV1          `json:"shares,omitempty"`   // Format 1 only.
	Mix              Mix                `json:"mix,omitzero"`       // Zero in an empty round and in format 1.
}

// NewTranscriptRecords returns the records of the round of decision. c must
// include the amendments of all earlier rounds. The caller sets Mix.
func (c *Configuration) NewTranscriptRecords(previousHeader *SignedHeader, previousDecision *Decision, decision Decision) TranscriptRecords {
	return TranscriptRecords{Version: TranscriptVersion, PreviousHeader: previousHeader, PreviousDecision: previousDecision,
		Amendments: c.Amendments(decision.Round - 1), Decision: decision}
}

// Encode returns the content of RecordsFile.
func (r TranscriptRecords) Encode() []byte { return canonical.EncodeJSON(r) }

// ParseTranscriptRecords parses the content of RecordsFile. The caller verifies the result.
func ParseTranscriptRecords(text []byte) (TranscriptRecords, error) {
	return canonical.DecodeJSON[TranscriptRecords](RecordsFile, text, MaxRecordsFileSize, TranscriptVersion)
}

// batchHeaderSize is the size in bytes of an encoded BatchHeader.
const batchHeaderSize = 5*8 + 3*32

// AppendBatchRecord appends one entry of BatchesFile to destination: header and
// the IDs of its submissions in body order.
func AppendBatchRecord(destination []byte, header BatchHeader, ids []SubmissionID) []byte {
	destination = header.AppendTo(destination)
	for _, id := range ids {
		destination = id.AppendTo(destination)
	}
	return destination
}

// ReadBatchRecord reads the next entry of BatchesFile, validates its header for
// a roster of operatorCount, and checks its IDs against that header. After the
// last entry it returns io.EOF.
func ReadBatchRecord(source io.Reader, operatorCount int) (BatchHeader, []SubmissionID, error) {
	var encoded [batchHeaderSize]byte
	if _, err := io.ReadFull(source, encoded[:]); errors.Is(err, io.ErrUnexpectedEOF) {
		return BatchHeader{}, nil, canonical.NewMalformedError("batch record: truncated header")
	} else if err != nil {
		return BatchHeader{}, nil, err
	}
	header := BatchHeader{
		Label:    binary.BigEndian.Uint64(encoded[0:]),
		Source:   decodeInt(encoded[8:]),
		Lane:     binary.BigEndian.Uint64(encoded[16:]),
		Sequence: binary.BigEndian.Uint64(encoded[24:]),
		Parent:   Hash(encoded[32:]),
		Count:    decodeInt(encoded[64:]),
		Root:     Hash(encoded[72:]),
		Body:     Hash(encoded[104:]),
	}
	if err := header.Validate(operatorCount); err != nil {
		return BatchHeader{}, nil, err
	}
	encodedIDs := make([]byte, header.Count*SubmissionIDSize)
	if _, err := io.ReadFull(source, encodedIDs); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return BatchHeader{}, nil, canonical.NewMalformedError("batch record: fewer than %d IDs", header.Count)
	} else if err != nil {
		return BatchHeader{}, nil, err
	}
	ids, err := DecodeIDs(encodedIDs)
	return header, ids, cmp.Or(err, header.checkIDs(ids))
}

// decodeInt reads an eight-byte integer. It saturates, so that no large value
// wraps into a valid range.
func decodeInt(encoded []byte) int { return int(min(binary.BigEndian.Uint64(encoded), math.MaxInt32)) }

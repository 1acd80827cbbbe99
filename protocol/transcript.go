package protocol

import "petrel.example/petrel/internal/platform/canonical"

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

package wire

import (
	"encoding/json"

	"petrel.example/petrel/protocol"
)

// Limits of the submission endpoints.
const (
	// MaxSubmissionBodySize is the largest body of POST /v1/submissions in bytes.
	MaxSubmissionBodySize = 4096
	// MaxBatchCount is the most submissions in one POST /v1/submissions/batch.
	MaxBatchCount = 1024
	// MaxBatchBodySize is the largest body of POST /v1/submissions/batch in bytes.
	MaxBatchBodySize = 2 << 20
)

// SubmitResult is the outcome for one submission. Exactly one field is set.
type SubmitResult struct {
	Receipt *protocol.Receipt `json:"receipt,omitempty"`
	Problem *Problem          `json:"problem,omitempty"`
}

// BatchResponse is the response to POST /v1/submissions/batch, whose request
// body is one base64 submission a line.
type BatchResponse struct {
	Results []SubmitResult `json:"results"` // In request order.
}

// AppendJSON appends the JSON text of r, using protocol.Receipt.AppendJSON.
func (r BatchResponse) AppendJSON(text []byte) []byte {
	text = append(text, `{"results":[`...)
	for i, result := range r.Results {
		if i > 0 {
			text = append(text, ',')
		}
		if result.Receipt != nil && result.Problem == nil {
			text = append(result.Receipt.AppendJSON(append(text, `{"receipt":`...)), '}')
		} else {
			refusal, _ := json.Marshal(result) // Strings and integers always encode.
			text = append(text, refusal...)
		}
	}
	return append(text, "]}"...)
}

// SubmissionStatus is the state of a submission ID.
type SubmissionStatus string

// The states of a submission ID. Only the last two are final and have a proof.
const (
	StatusUnknown   SubmissionStatus = "unknown"   // This operator does not hold it; another may.
	StatusPending   SubmissionStatus = "pending"   // It can still be published.
	StatusPublished SubmissionStatus = "published" // It is an input of a published round.
	StatusExpired   SubmissionStatus = "expired"   // It was not published and never will be.
)

// Lookup is the body of GET /v1/submissions/{id}.
type Lookup struct {
	SubmissionID protocol.SubmissionID `json:"submission_id"`
	Status       SubmissionStatus      `json:"status"`
	// Round is the publishing round if Status is StatusPublished.
	Round uint64                `json:"round,omitempty"`
	Proof *protocol.LookupProof `json:"proof,omitempty"`
}

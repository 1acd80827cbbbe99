package protocol

import (
	"encoding/json"
	"errors"

	"petrel.example/petrel/internal/platform/canonical"
)

// ErrInvalidEvidence marks evidence that does not prove what it claims.
var ErrInvalidEvidence = errors.New("evidence proves no misbehaviour")

// EvidenceKind names a kind of provable misbehaviour.
type EvidenceKind string

// The kinds of evidence.
const (
	EvidenceDoubleSignature EvidenceKind = "double_signature"
	EvidenceTwoDecisions    EvidenceKind = "two_decisions"
	EvidenceForkedLane      EvidenceKind = "forked_lane"
	EvidenceInvalidBatch    EvidenceKind = "invalid_batch"
	EvidenceLostReceipt     EvidenceKind = "lost_receipt"

	EvidenceBadList             EvidenceKind = "bad_list"
	EvidenceBadShuffleProof     EvidenceKind = "bad_shuffle_proof"
	EvidenceBadInputProjection  EvidenceKind = "bad_input_projection"
	EvidenceBadOutputProjection EvidenceKind = "bad_output_projection"
	EvidenceBadSliceShare       EvidenceKind = "bad_slice_share"
	EvidenceBadCheckShare       EvidenceKind = "bad_check_share"

	// These two concern rounds of transcript format 1.
	EvidenceBadShuffle EvidenceKind = "bad_shuffle"
	EvidenceBadShare   EvidenceKind = "bad_share"
)

// Evidence is a signed proof of misbehaviour, as an operator serves it in JSON.
// Its fields are only claims until verify.Evidence has accepted it.
type Evidence struct {
	Kind  EvidenceKind `json:"kind"`
	Round uint64       `json:"round"`
	// Operator is the accused, or 0 if the evidence does not show who is at fault.
	Operator int `json:"operator"`

	// members holds the whole JSON object. Its signed records depend on Kind.
	members map[string]json.RawMessage
}

// UnmarshalJSON implements json.Unmarshaler.
func (e *Evidence) UnmarshalJSON(text []byte) error {
	type fields Evidence
	*e = Evidence{}
	if err := json.Unmarshal(text, (*fields)(e)); err != nil {
		return err
	}
	if e.Kind == "" {
		return canonical.NewMalformedError(`evidence: no member "kind"`)
	}
	return json.Unmarshal(text, &e.members)
}

// MarshalJSON implements json.Marshaler.
func (e Evidence) MarshalJSON() ([]byte, error) {
	members := map[string]any{}
	for name, value := range e.members {
		members[name] = value
	}
	members["kind"], members["round"], members["operator"] = e.Kind, e.Round, e.Operator
	return json.Marshal(members)
}

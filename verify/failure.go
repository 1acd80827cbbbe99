package verify

import "fmt"

// Class identifies the check that failed. The values are stable, and
// docs/spec.md defines them for other implementations.
type Class string

// The classes of a transcript's checks, in the order of their first use.
const (
	ClassManifest         Class = "manifest"
	ClassWrongNetwork     Class = "wrong_network"
	ClassFileSet          Class = "file_set"
	ClassFileContent      Class = "file_content"
	ClassFormat           Class = "format"
	ClassHeader           Class = "header"
	ClassPreviousHeader   Class = "previous_header"
	ClassDecision         Class = "decision"
	ClassConfiguration    Class = "configuration"
	ClassUnknownMarker    Class = "unknown_marker" // The round may be valid: only a later release can tell.
	ClassKey              Class = "key"
	ClassBatches          Class = "batches"
	ClassPreviousInputs   Class = "previous_inputs"
	ClassInputSet         Class = "input_set"
	ClassSubmissionList   Class = "submission_list"
	ClassSubmissionProof  Class = "submission_proof"
	ClassSubmissionIssuer Class = "submission_issuer"
	ClassShuffleRecord    Class = "shuffle_record"
	ClassChainLink        Class = "chain_link"
	ClassShufflerCount    Class = "shuffler_count"
	ClassProofRecord      Class = "proof_record"
	ClassProjectionLink   Class = "projection_link"
	ClassTiling           Class = "tiling"
	ClassShareRecord      Class = "share_record"
	ClassMixFile          Class = "mix_file"
	ClassShuffleProof     Class = "shuffle_proof"
	ClassPlaintexts       Class = "plaintexts"
	ClassShareProof       Class = "share_proof"
	ClassOutputs          Class = "outputs"
)

// The classes of the other checks.
const (
	// ClassFork is two validly signed headers that cannot be in one chain.
	ClassFork Class = "fork"
	// ClassEvidence is evidence that proves no misbehaviour.
	ClassEvidence Class = "evidence"
)

// Stage names a part of a round.
type Stage string

// The stages of a round.
const (
	StageAgreement   Stage = "agreement"
	StageInputs      Stage = "inputs"
	StageShuffle     Stage = "shuffle"
	StageDecryption  Stage = "decryption"
	StageOutputs     Stage = "outputs"
	StagePublication Stage = "publication"
)

// Location says which data failed a check.
type Location struct {
	Round uint64 `json:"round,omitempty"`
	Stage Stage  `json:"stage,omitempty"`
	// Position is the position in the chain, from 1, if the data is one shuffle's.
	Position int `json:"position,omitempty"`
	// Operator is the author of the shuffle or share, and otherwise the signer of
	// the manifest; 0 if unknown. Only ClassShuffleProof and ClassShareProof show
	// that an author cheated: a mirror can damage any file.
	Operator int `json:"operator,omitempty"`
}

// Failure is the verdict that data is invalid. Any other error from this package
// means that the check could not run.
type Failure struct {
	Class Class `json:"class"`
	Location
	Err error `json:"-"`
}

// newFailure returns a *Failure at l.
func (l Location) newFailure(class Class, format string, arguments ...any) error {
	return &Failure{class, l, fmt.Errorf(format, arguments...)}
}

// Error implements error.
func (f *Failure) Error() string {
	message := fmt.Sprintf("check %s failed", f.Class)
	if f.Round != 0 {
		message += fmt.Sprintf(" in round %d", f.Round)
	}
	if f.Stage != "" {
		message += fmt.Sprintf(", stage %s", f.Stage)
	}
	if f.Position != 0 {
		message += fmt.Sprintf(" %d", f.Position)
	}
	if f.Operator != 0 {
		message += fmt.Sprintf(", operator %d", f.Operator)
	}
	return fmt.Sprintf("%s: %v", message, f.Err)
}

// Unwrap returns the cause.
func (f *Failure) Unwrap() error { return f.Err }

package protocol

import "petrel.example/petrel/internal/platform/canonical"

// Receipt proves that a quorum holds a submission, so that it is published in
// round Round or Round+1.
type Receipt struct {
	Version      int          `json:"version"`
	SubmissionID SubmissionID `json:"submission_id"`
	Round        uint64       `json:"round"` // The submission's label.
	Batch        BatchHeader  `json:"batch"`
	Index        int          `json:"index"` // The submission's index in the batch, from 0.
	Path         []Hash       `json:"path"`
	Signatures   []Signature  `json:"signatures"` // Acks of the batch.
}

// Verify checks the path and the acks. The caller checks that SubmissionID is
// the expected one. For many receipts, pass a NewCachingVerifier.
func (r Receipt) Verify(verifier Verifier) error {
	if err := checkVersion(r.Version); err != nil {
		return err
	}
	if r.Round != r.SubmissionID.Label || r.Round != r.Batch.Label {
		return canonical.NewMalformedError("receipt: round %d, submission label %d and batch label %d differ", r.Round, r.SubmissionID.Label, r.Batch.Label)
	}
	verifier = SelectVerifier(verifier, r.Round)
	if err := r.Batch.Validate(verifier.OperatorCount()); err != nil {
		return err
	}
	if err := (InputLeaf{r.Index, r.SubmissionID, r.Path}).VerifyPath(r.Batch.Count, r.Batch.Root); err != nil {
		return err
	}
	return VerifyAcks(verifier, r.Batch.AckStatement(), r.Signatures)
}

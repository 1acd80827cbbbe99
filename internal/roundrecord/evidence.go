package roundrecord

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/internal/platform/canonical"
	"petrel.example/petrel/protocol"
)

// Evidence is a signed proof of misbehaviour. The New…Evidence functions build
// it. Some kinds also need the files that Files names.
type Evidence struct {
	Version int                   `json:"version"`
	Kind    protocol.EvidenceKind `json:"kind"`
	Round   uint64                `json:"round"`
	// Operator is the accused. It is 0 for two decisions and a lost receipt, which
	// prove a fault but not who caused it.
	Operator     int                 `json:"operator"`
	Statements   []SignedStatement   `json:"statements,omitempty"`
	Certificates []Certificate       `json:"certificates,omitempty"`
	Batches      []SignedBatchHeader `json:"batches,omitempty"`
	Shuffle      *ShuffleV1          `json:"shuffle,omitempty"`
	Share        *ShareV1            `json:"share,omitempty"`
	Stage        *SignedStage        `json:"stage,omitempty"`
	// Stages is the chain that Proof, SliceShare or CheckShare names.
	Stages     []Stage               `json:"stages,omitempty"`
	Proof      *ShuffleProof         `json:"proof,omitempty"`
	SliceShare *Share                `json:"slice_share,omitempty"`
	CheckShare *CheckShare           `json:"check_share,omitempty"`
	Receipt    *protocol.Receipt     `json:"receipt,omitempty"`
	Expiry     *protocol.LookupProof `json:"expiry,omitempty"`
	// KeyHeader determines the key of Round, if NeedsKeyHeader. Key has its commitments, unless it is the first.
	KeyHeader *protocol.SignedHeader `json:"key_header,omitempty"`
	Key       protocol.JointKey      `json:"key,omitzero"`
}

// DependsOnKey reports whether the verdict on e can depend on the encryption key of its round.
func (e Evidence) DependsOnKey() bool {
	return e.Kind == protocol.EvidenceInvalidBatch || e.Version == protocol.TranscriptVersion
}

// NeedsKeyHeader reports whether e proves nothing without KeyHeader: under another key, an honest record is invalid.
func (e Evidence) NeedsKeyHeader(c *protocol.Configuration) bool {
	return e.DependsOnKey() && e.Round > protocol.KeyDelay && c.Settings(e.Round).HasKeyEpochs
}

// usesKey reports whether the check of e computes with the key of its round. A list or projection is valid under any.
func (e Evidence) usesKey() bool {
	return slices.Contains([]protocol.EvidenceKind{protocol.EvidenceInvalidBatch, protocol.EvidenceBadShuffleProof,
		protocol.EvidenceBadSliceShare, protocol.EvidenceBadCheckShare}, e.Kind)
}

// FindKeyID returns the ID of the key of e.Round, for evidence that DependsOnKey. c includes all amendments up to
// configuredRound. The error wraps protocol.ErrUnknownKey if a later round can have replaced the first key.
func (e Evidence) FindKeyID(c *protocol.Configuration, configuredRound uint64) (protocol.Hash, error) {
	switch {
	case e.KeyHeader != nil:
	case e.NeedsKeyHeader(c):
		return protocol.Hash{}, fmt.Errorf("%w: key_header is missing", protocol.ErrInvalidEvidence)
	case e.usesKey() && e.Round > configuredRound+protocol.KeyDelay:
		return protocol.Hash{}, fmt.Errorf("%w: the evidence has no key_header, and the amendments are known up to "+
			"round %d, expected %d or later: the network may have rotated its key by round %d",
			protocol.ErrUnknownKey, configuredRound, e.Round-protocol.KeyDelay, e.Round)
	default:
		return c.Network().ID, nil
	}
	if err := e.KeyHeader.Verify(c.Network()); err != nil {
		return protocol.Hash{}, fmt.Errorf("%w: key_header: %w", protocol.ErrInvalidEvidence, err)
	}
	keyID, isFound := e.KeyHeader.FindKeyID(e.Round)
	if !isFound {
		return keyID, fmt.Errorf("%w: key_header of round %d does not determine the key of round %d",
			protocol.ErrInvalidEvidence, e.KeyHeader.Round, e.Round)
	}
	return keyID, nil
}

// DecodeEvidence returns the records in evidence. The caller verifies the result.
func DecodeEvidence(evidence protocol.Evidence) (decoded Evidence, err error) {
	if err := json.Unmarshal(canonical.EncodeJSON(evidence), &decoded); err != nil {
		return Evidence{}, fmt.Errorf("%w: %w", protocol.ErrInvalidEvidence, err)
	}
	// A member whose name differs only in case must not replace what the caller sees.
	decoded.Kind, decoded.Round, decoded.Operator = evidence.Kind, evidence.Round, evidence.Operator
	return decoded, nil
}

// Encode returns e in the form that the public packages take.
func (e Evidence) Encode() (encoded protocol.Evidence) {
	// Both types have the same members for the fields that they share.
	_ = json.Unmarshal(canonical.EncodeJSON(e), &encoded)
	return encoded
}

// NewDoubleSignatureEvidence accuses the signer of two conflicting statements.
func NewDoubleSignatureEvidence(first, second SignedStatement) Evidence {
	return Evidence{Version: protocol.FormatVersion, Kind: protocol.EvidenceDoubleSignature, Round: first.Statement.Round,
		Operator: first.Signature.Operator, Statements: []SignedStatement{first, second}}
}

// NewTwoDecisionsEvidence shows commit certificates for two values in one round.
func NewTwoDecisionsEvidence(first, second Certificate) Evidence {
	return Evidence{Version: protocol.FormatVersion, Kind: protocol.EvidenceTwoDecisions, Round: first.Statement.Round,
		Certificates: []Certificate{first, second}}
}

// NewForkedLaneEvidence accuses the source of two batches with one label, lane and sequence.
func NewForkedLaneEvidence(first, second SignedBatchHeader) Evidence {
	return Evidence{Version: protocol.FormatVersion, Kind: protocol.EvidenceForkedLane, Round: first.Header.Label,
		Operator: first.Header.Source, Batches: []SignedBatchHeader{first, second}}
}

// NewInvalidBatchEvidence accuses the source of a batch whose body is invalid.
func NewInvalidBatchEvidence(batch SignedBatchHeader) Evidence {
	return Evidence{Version: protocol.FormatVersion, Kind: protocol.EvidenceInvalidBatch, Round: batch.Header.Label,
		Operator: batch.Header.Source, Batches: []SignedBatchHeader{batch}}
}

// newBadShuffleEvidenceV1 accuses the signer of a shuffle whose proof is invalid.
func newBadShuffleEvidenceV1(shuffle ShuffleV1) Evidence {
	return Evidence{Version: protocol.FormatVersion, Kind: protocol.EvidenceBadShuffle, Round: shuffle.Stage.Round,
		Operator: shuffle.Stage.Operator, Shuffle: &shuffle}
}

// newBadShareEvidenceV1 accuses the signer of a share whose proof is invalid.
func newBadShareEvidenceV1(share ShareV1) Evidence {
	return Evidence{Version: protocol.FormatVersion, Kind: protocol.EvidenceBadShare, Round: share.Round,
		Operator: share.Operator, Share: &share}
}

// Files returns the content hashes of the files that checking e requires.
func (e Evidence) Files() []protocol.Hash {
	switch {
	case e.Kind == protocol.EvidenceInvalidBatch && len(e.Batches) == 1:
		return []protocol.Hash{e.Batches[0].Header.Body}
	case e.Kind == protocol.EvidenceBadShuffle && e.Shuffle != nil:
		return []protocol.Hash{e.Shuffle.Stage.InputList, e.Shuffle.Stage.OutputList, e.Shuffle.Proof}
	case e.Kind == protocol.EvidenceBadShare && e.Share != nil:
		return []protocol.Hash{e.Share.List, e.Share.File}
	}
	return e.listMixFiles()
}

// GetMaxFileSize returns a bound on the size in bytes of each of Files that is worth
// downloading. e must have passed VerifyRecords.
func (e Evidence) GetMaxFileSize() int64 {
	return int64(protocol.MaxBatchSize+e.GetRowCount()) * protocol.MaxTranscriptRowSize
}

// GetRowCount returns the number of rows that the accused has signed for the lists in
// Files, or 0 without lists. e must have passed VerifyRecords.
func (e Evidence) GetRowCount() (rowCount int) {
	switch e.Kind {
	case protocol.EvidenceBadShuffle:
		rowCount = e.Shuffle.Stage.RowCount
	case protocol.EvidenceBadShare:
		rowCount = e.Share.RowCount
	case protocol.EvidenceBadList:
		rowCount = e.Stage.Stage.RowCount
	case protocol.EvidenceBadShuffleProof, protocol.EvidenceBadInputProjection, protocol.EvidenceBadOutputProjection, protocol.EvidenceBadSliceShare, protocol.EvidenceBadCheckShare:
		rowCount = e.Stages[0].RowCount
	}
	return rowCount
}

// VerifyRecords checks everything that needs no file. For evidence without
// Files that is the whole check; package verify checks the rest.
func (e Evidence) VerifyRecords(verifier protocol.Verifier) error {
	if err := canonical.CheckVersion(e.Version, protocol.TranscriptVersion); err != nil {
		return err
	}
	var derived Evidence
	var err error
	if e.Kind != protocol.EvidenceLostReceipt { // Its two rounds can have two rosters.
		verifier = protocol.SelectVerifier(verifier, e.Round)
	}
	switch {
	case e.Kind == protocol.EvidenceDoubleSignature && len(e.Statements) == 2:
		derived = NewDoubleSignatureEvidence(e.Statements[0], e.Statements[1])
		err = verifyDoubleSignature(verifier, e.Statements[0], e.Statements[1])
	case e.Kind == protocol.EvidenceTwoDecisions && len(e.Certificates) == 2:
		derived = NewTwoDecisionsEvidence(e.Certificates[0], e.Certificates[1])
		err = verifyTwoDecisions(verifier, e.Certificates[0], e.Certificates[1])
	case e.Kind == protocol.EvidenceForkedLane && len(e.Batches) == 2:
		derived = NewForkedLaneEvidence(e.Batches[0], e.Batches[1])
		err = verifyForkedLane(verifier, e.Batches[0], e.Batches[1])
	case e.Kind == protocol.EvidenceInvalidBatch && len(e.Batches) == 1:
		derived, err = NewInvalidBatchEvidence(e.Batches[0]), e.Batches[0].Verify(verifier)
	case e.Kind == protocol.EvidenceLostReceipt && e.Receipt != nil && e.Expiry != nil:
		derived, err = NewLostReceiptEvidence(*e.Receipt, *e.Expiry), verifyLostReceipt(verifier, *e.Receipt, *e.Expiry)
	case e.Kind == protocol.EvidenceBadShuffle && e.Shuffle != nil:
		derived, err = newBadShuffleEvidenceV1(*e.Shuffle), e.Shuffle.Verify(verifier)
	case e.Kind == protocol.EvidenceBadShare && e.Share != nil:
		derived, err = newBadShareEvidenceV1(*e.Share), e.Share.Verify(verifier)
	default:
		derived, err = e.verifyMixRecords(verifier)
	}
	if err == nil && e.Version != derived.Version {
		return fmt.Errorf("%w %d, expected %d", protocol.ErrUnsupportedVersion, e.Version, derived.Version)
	}
	if err == nil && (e.Round != derived.Round || e.Operator != derived.Operator) {
		err = fmt.Errorf("the records concern operator %d in round %d", derived.Operator, derived.Round)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", protocol.ErrInvalidEvidence, err)
	}
	return nil
}

func verifyDoubleSignature(verifier protocol.Verifier, first, second SignedStatement) error {
	if first.Signature.Operator != second.Signature.Operator || !first.Statement.ConflictsWith(second.Statement) {
		return errors.New("the statements do not conflict")
	}
	return errors.Join(verifier.Verify(first.Statement, first.Signature), verifier.Verify(second.Statement, second.Signature))
}

func verifyTwoDecisions(verifier protocol.Verifier, first, second Certificate) error {
	a, b := first.Statement, second.Statement
	isCommit := func(s protocol.Statement) bool {
		return s.Type == protocol.TypeCommit || s.Type == protocol.TypeEarlyCommit
	}
	if !isCommit(a) || !isCommit(b) || a.Round != b.Round || a.Digest == b.Digest {
		return errors.New("the certificates do not commit two values in one round")
	}
	return errors.Join(first.Verify(verifier), second.Verify(verifier))
}

func verifyForkedLane(verifier protocol.Verifier, first, second SignedBatchHeader) error {
	a, b := first.Header, second.Header
	if a.Label != b.Label || a.Source != b.Source || a.Lane != b.Lane || a.Sequence != b.Sequence || a == b {
		return errors.New("the batches do not fork a lane")
	}
	return errors.Join(first.Verify(verifier), second.Verify(verifier))
}

package roundrecord

import (
	"cmp"
	"errors"
	"fmt"

	"petrel.example/petrel/protocol"
)

// NewBadListEvidence accuses the signer of a stage whose output list does not decode.
func NewBadListEvidence(stage SignedStage) Evidence {
	return Evidence{Version: protocol.TranscriptVersion, Kind: protocol.EvidenceBadList, Round: stage.Stage.Round, Operator: stage.Stage.Operator, Stage: &stage}
}

// NewBadShuffleProofEvidence accuses the signer of a proof record of the chain
// stages whose proof is invalid or whose projection does not decode.
func NewBadShuffleProofEvidence(stages []Stage, proof ShuffleProof) Evidence {
	return newProofEvidence(protocol.EvidenceBadShuffleProof, stages, proof)
}

// NewBadInputProjectionEvidence accuses the signer of a proof record whose Input
// is not the projection of its stage's input list.
func NewBadInputProjectionEvidence(stages []Stage, proof ShuffleProof) Evidence {
	return newProofEvidence(protocol.EvidenceBadInputProjection, stages, proof)
}

// NewBadOutputProjectionEvidence accuses the signer of a proof record whose Output
// is not the projection of its stage's output list.
func NewBadOutputProjectionEvidence(stages []Stage, proof ShuffleProof) Evidence {
	return newProofEvidence(protocol.EvidenceBadOutputProjection, stages, proof)
}

func newProofEvidence(kind protocol.EvidenceKind, stages []Stage, proof ShuffleProof) Evidence {
	return Evidence{Version: protocol.TranscriptVersion, Kind: kind, Round: proof.Round, Operator: proof.Operator, Stages: stages, Proof: &proof}
}

// NewBadSliceShareEvidence accuses the signer of a share, of the last list of stages, whose proof is invalid.
func NewBadSliceShareEvidence(stages []Stage, share Share) Evidence {
	return Evidence{Version: protocol.TranscriptVersion, Kind: protocol.EvidenceBadSliceShare, Round: share.Round, Operator: share.Operator, Stages: stages, SliceShare: &share}
}

// NewBadCheckShareEvidence is NewBadSliceShareEvidence for the share of a check row.
func NewBadCheckShareEvidence(stages []Stage, share CheckShare) Evidence {
	return Evidence{Version: protocol.TranscriptVersion, Kind: protocol.EvidenceBadCheckShare, Round: share.Round, Operator: share.Operator, Stages: stages, CheckShare: &share}
}

// listMixFiles is Files for the kinds of transcript format 2.
func (e Evidence) listMixFiles() []protocol.Hash {
	if e.Kind == protocol.EvidenceBadList && e.Stage != nil {
		return []protocol.Hash{e.Stage.Stage.OutputList}
	}
	if len(e.Stages) == 0 {
		return nil
	}
	lastList := e.Stages[len(e.Stages)-1].OutputList
	hasProof := e.Proof != nil && e.Proof.IsForChain(e.Stages)
	switch {
	case e.Kind == protocol.EvidenceBadShuffleProof && hasProof:
		input, output := []protocol.Hash{e.Proof.Input.A, e.Proof.Input.B}, []protocol.Hash{e.Proof.Output.A, e.Proof.Output.B}
		if e.Proof.Position == 1 {
			input = []protocol.Hash{e.Stages[0].InputList}
		}
		if e.Proof.Position == len(e.Stages) {
			output = []protocol.Hash{lastList}
		}
		return append(append(input, output...), e.Proof.Proof)
	case e.Kind == protocol.EvidenceBadInputProjection && hasProof:
		return []protocol.Hash{e.Stages[e.Proof.Position-1].InputList}
	case e.Kind == protocol.EvidenceBadOutputProjection && hasProof:
		return []protocol.Hash{e.Stages[e.Proof.Position-1].OutputList}
	case e.Kind == protocol.EvidenceBadSliceShare && e.SliceShare != nil:
		return []protocol.Hash{lastList, e.SliceShare.File}
	case e.Kind == protocol.EvidenceBadCheckShare && e.CheckShare != nil:
		return []protocol.Hash{lastList}
	}
	return nil
}

// verifyMixRecords checks the records of the kinds of transcript format 2, and
// returns the evidence that they yield.
func (e Evidence) verifyMixRecords(verifier protocol.Verifier) (Evidence, error) {
	var last Stage
	if len(e.Stages) > 0 {
		last = e.Stages[len(e.Stages)-1]
	}
	isProofKind := e.Kind == protocol.EvidenceBadShuffleProof || e.Kind == protocol.EvidenceBadInputProjection || e.Kind == protocol.EvidenceBadOutputProjection
	switch {
	case e.Kind == protocol.EvidenceBadList && e.Stage != nil:
		return NewBadListEvidence(*e.Stage), e.Stage.Verify(verifier)
	case e.Kind == protocol.EvidenceBadInputProjection && e.Proof != nil && e.Proof.Position == 1,
		e.Kind == protocol.EvidenceBadOutputProjection && e.Proof != nil && e.Proof.Position == len(e.Stages):
		return Evidence{}, errors.New("a record names no projection at an end of the chain")
	case isProofKind && e.Proof != nil:
		return newProofEvidence(e.Kind, e.Stages, *e.Proof), cmp.Or(e.Proof.Verify(verifier), e.checkStages(verifier, e.Proof.IsForChain(e.Stages)))
	case e.Kind == protocol.EvidenceBadSliceShare && e.SliceShare != nil:
		return NewBadSliceShareEvidence(e.Stages, *e.SliceShare), cmp.Or(e.SliceShare.Verify(verifier), e.checkStages(verifier, e.SliceShare.IsForStage(last)))
	case e.Kind == protocol.EvidenceBadCheckShare && e.CheckShare != nil:
		return NewBadCheckShareEvidence(e.Stages, *e.CheckShare), cmp.Or(e.CheckShare.Verify(verifier), e.checkStages(verifier, e.CheckShare.IsForStage(last)))
	}
	return Evidence{}, fmt.Errorf("kind %.40q is unknown or lacks its records", e.Kind)
}

// checkStages checks that e.Stages is the preimage of the chain ID that the
// accused signed. The stages need no signatures of their own.
func (e Evidence) checkStages(verifier protocol.Verifier, isRecordForChain bool) error {
	if len(e.Stages) == 0 || !isRecordForChain {
		return errors.New("the record is not for the chain of the stages")
	}
	for _, stage := range e.Stages {
		if err := stage.Validate(verifier.OperatorCount()); err != nil {
			return err
		}
	}
	first := e.Stages[0]
	return CheckChain(ChainInput{first.Round, first.InputRoot, first.RowCount, first.InputList}, e.Stages, 1)
}

package mixer

import (
	"context"
	"errors"
	"slices"

	"petrel.example/petrel/internal/crypto/wikstrom"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// absorbedChain is the partial verification of a chain, and its signed records.
type absorbedChain struct {
	*wikstrom.Chain
	shuffles []protocol.ShuffleV1
}

func (r *round) getChain(lastStageID protocol.Hash) *absorbedChain {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.chains[lastStageID]
}

func (r *round) absorbProof(ctx context.Context, job cascade.AbsorbProof) (cascade.Done, error) {
	stage := job.Shuffle.Stage
	input, inputErr := r.openList(stage.RowCount, stage.InputList)
	output, outputErr := r.openList(stage.RowCount, stage.OutputList)
	proof, proofErr := r.openFile(cascade.ProofFile, stage.RowCount, job.Shuffle.Proof)
	if err := errors.Join(inputErr, outputErr, proofErr); err != nil {
		return cascade.Done{}, err
	}
	parent := &absorbedChain{Chain: wikstrom.NewChain(r.Committee.GetPublicKey(), input.List)}
	if stage.Position > 1 {
		parent = r.getChain(stage.Parent)
	}
	shuffles := append(slices.Clip(parent.shuffles), job.Shuffle)
	input.endPreload()
	defer r.releaseList(input)
	chain, err := parent.Append(parallel.WithNiceness(ctx, backgroundNiceness), wikstrom.Stage{
		Statement: stage.ProofStatement(r.NetworkID),
		Output:    output.List,
		Proof:     proof.NewReader(r.ctx),
		IsTrusted: r.isOwnFile(ownFile{stage.ID(), stage.Operator, proof.Hash}),
	})
	if err != nil {
		return cascade.Done{}, r.blameStage(ctx, err, shuffles)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.chains[stage.ID()] = &absorbedChain{chain, shuffles}
	return cascade.Done{}, nil
}

func (r *round) verifyChain(ctx context.Context, job cascade.VerifyChain) (cascade.Done, error) {
	last, err := r.openList(job.Last.Stage.RowCount, job.Last.Stage.OutputList)
	if err != nil {
		return cascade.Done{}, err
	}
	last.preload(r.ctx) // Combining the shares reads it again.
	chain := r.getChain(job.Last.Stage.ID())
	return cascade.Done{}, r.blameStage(ctx, chain.Verify(ctx), chain.shuffles)
}

// blameStage turns an invalid stage into evidence and a rejection, and returns any other error unchanged.
func (r *round) blameStage(ctx context.Context, err error, shuffles []protocol.ShuffleV1) error {
	invalid, ok := errors.AsType[*wikstrom.InvalidStageError](err)
	if !ok {
		return err
	}
	record := shuffles[invalid.Position-1]
	return r.accuseOperator(ctx, err, protocol.NewBadShuffleEvidenceV1(record), record.Stage.RowCount,
		cascade.ListFile, cascade.ListFile, cascade.ProofFile)
}

// accuseOperator saves evidence, whose files have the given kinds, and returns the job's rejection.
func (r *round) accuseOperator(ctx context.Context, cause error, evidence protocol.Evidence, rowCount int, kinds ...cascade.FileKind) error {
	paths := map[protocol.Hash]string{}
	for i, hash := range evidence.Files() {
		file, err := r.openFile(kinds[i], rowCount, hash)
		if err == nil {
			err = file.WaitUntilComplete(ctx) // A share can fail before its end arrives.
		}
		if err == nil {
			err = file.Sync()
		}
		if err != nil {
			return err
		}
		paths[hash] = file.Path()
	}
	// The round goes on without the operator, even if the evidence cannot be saved.
	return rejection{errors.Join(cause, r.SaveEvidence(evidence, paths)), evidence.Operator}
}

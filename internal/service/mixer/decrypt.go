package mixer

import (
	"context"
	"errors"
	"slices"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/protocol"
)

// createShare is the only code in an operator that applies the key share.
func (r *round) createShare(ctx context.Context, gated cascade.GatedList) (cascade.Done, error) {
	stage := gated.GetStage()
	last, err := r.openList(stage.RowCount, stage.OutputList)
	if err != nil {
		return cascade.Done{}, err
	}
	share, err := r.KeyShare.CreateShare(ctx, stage.DecryptionStatement(r.NetworkID), last.List)
	if err != nil {
		return cascade.Done{}, err
	}
	return r.putOwnFile(stage, share)
}

func (r *round) combineShares(ctx context.Context, job cascade.Combine) (cascade.Done, error) {
	stage := job.Chain[len(job.Chain)-1].Stage
	last, err := r.openList(stage.RowCount, stage.OutputList)
	if err != nil {
		return cascade.Done{}, err
	}
	var shares []decrypt.Share
	for _, record := range job.Shares {
		file, err := r.openFile(cascade.ShareFile, record.RowCount, record.File)
		if err != nil {
			return cascade.Done{}, err
		}
		shares = append(shares, decrypt.Share{
			Operator:  record.Operator,
			Data:      file.NewReader(ctx),
			IsTrusted: r.isOwnFile(ownFile{record.Stage, record.Operator, record.File}),
		})
	}
	payloads, err := r.Committee.Combine(ctx, stage.DecryptionStatement(r.NetworkID), last.List, shares)
	if invalid, ok := errors.AsType[*decrypt.InvalidShareError](err); ok {
		record := job.Shares[slices.IndexFunc(job.Shares, func(s protocol.ShareV1) bool { return s.Operator == invalid.Operator })]
		err = r.accuseOperator(ctx, err, protocol.NewBadShareEvidenceV1(record), record.RowCount, cascade.ListFile, cascade.ShareFile)
	}
	if err != nil {
		return cascade.Done{}, err
	}
	r.releaseList(last)
	outputs, root := protocol.SortOutputs(payloads)
	return cascade.Done{Hash: root}, r.saveTranscript(job, outputs)
}

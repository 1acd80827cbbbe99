package mixer

import (
	"context"
	"errors"
	"fmt"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/roundrecord"
)

func (r *round) combineSlice(job cascade.CombineSlice) work {
	list, files, output := r.openFile(job.List), r.openFiles(job.Shares), r.openFile(job.Output)
	return func(ctx context.Context) (cascade.Done, error) {
		shares := make([]decrypt.Share, len(files))
		for i, name := range job.Shares {
			shares[i] = decrypt.Share{Operator: name.Operator, Data: files[i].NewReader(ctx), SkipsProofs: job.SkipsProofs || name.Operator == job.Output.Operator}
			if name.Kind == cascade.EncryptedShareFile {
				shares[i].Data = job.Keys[name.Operator].NewReader(shares[i].Data)
			}
		}
		if err := r.Committee.CombineSlice(ctx, job.Last.GetSlice(r.NetworkID, job.Slice), list.columns, shares, output.writer); err != nil {
			return cascade.Done{}, rejectInvalidShare(err)
		}
		return r.finishFiles(ctx, output)
	}
}

func rejectInvalidShare(err error) error {
	if invalid, ok := errors.AsType[*decrypt.InvalidShareError](err); ok {
		return rejection{err, invalid.Operator}
	}
	return err
}

func (r *round) checkSlice(job cascade.CheckSlice) work {
	list, plaintexts := r.openFile(job.List.GetFile()), r.openFile(job.File)
	return func(ctx context.Context) (_ cascade.Done, err error) {
		row := plaintexts.checkRow.Load()
		if row == nil || len(job.Shares) == 0 {
			row, err = decrypt.ComputeCheckRow(ctx, job.List.GetStage().GetSlice(r.NetworkID, job.Slice), list.columns, plaintexts.NewReader(ctx), job.Hash)
			plaintexts.checkRow.Store(row)
		}
		if err == nil && len(job.Shares) > 0 {
			err = r.Committee.VerifyCheckRow(row, roundrecord.DecryptedSlice{Shares: job.Shares}.ListShareData())
		}
		if errors.Is(err, decrypt.ErrWrongPlaintexts) {
			err = rejection{error: fmt.Errorf("rows %d to %d from operator %d: %w", job.Slice.Start, job.Slice.End-1, job.File.Operator, err)}
		}
		return cascade.Done{}, rejectInvalidShare(err)
	}
}

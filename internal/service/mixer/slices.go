package mixer

import (
	"context"
	"errors"
	"fmt"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
)

func (r *round) combineSlice(job cascade.CombineSlice) work {
	list, files, output := r.openFile(job.List), r.openFiles(job.Shares), r.openFile(job.Output)
	return func(ctx context.Context) (cascade.Done, error) {
		ctx = parallel.WithNiceness(ctx, combinerNiceness)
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
			row, err = r.computeCheckRow(parallel.WithNiceness(ctx, verifierNiceness), job.Plaintexts, list, plaintexts)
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

// computeCheckRow may start before file is complete. It keeps the row only if file then has the claimed hash.
func (r *round) computeCheckRow(ctx context.Context, claimed cascade.Plaintexts, list, file *workFile) (*decrypt.CheckRow, error) {
	row, err := decrypt.ComputeCheckRow(ctx, claimed.List.GetStage().GetSlice(r.NetworkID, claimed.Slice), list.columns, file.NewReader(ctx), claimed.Hash)
	if err != nil {
		return nil, err
	}
	hash, err := file.getHash(ctx)
	if err != nil {
		return nil, err
	} else if hash != claimed.Hash {
		return nil, fmt.Errorf("%w: their hash is %s, expected the announced %s", decrypt.ErrWrongPlaintexts, hash, claimed.Hash)
	}
	file.checkRow.Store(row)
	return row, nil
}

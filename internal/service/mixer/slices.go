package mixer

import (
	"context"
	"errors"
	"fmt"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
)

func (r *round) combineSlice(spec job.CombineSlice) work {
	list, files, output := r.openFile(spec.List), r.openFiles(spec.Shares), r.openFile(spec.Output)
	return func(ctx context.Context) (job.Done, error) {
		ctx = parallel.WithNiceness(ctx, combinerNiceness)
		shares := make([]decrypt.Share, len(files))
		for i, name := range spec.Shares {
			shares[i] = decrypt.Share{Operator: name.Operator, Data: files[i].NewReader(ctx), SkipsProofs: spec.SkipsProofs || name.Operator == spec.Output.Operator}
			if name.Kind == job.EncryptedShareFile {
				shares[i].Data = spec.Keys[name.Operator].NewReader(shares[i].Data)
			}
		}
		if err := r.Committee.CombineSlice(ctx, spec.Last.GetSlice(r.NetworkID, spec.Slice), list.columns, shares, output.writer); err != nil {
			return job.Done{}, rejectInvalidShare(err)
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

func (r *round) checkSlice(spec job.CheckSlice) work {
	list, plaintexts := r.openFile(spec.List.GetFile()), r.openFile(spec.File)
	return func(ctx context.Context) (_ job.Done, err error) {
		row := plaintexts.checkRow.Load()
		if row == nil || len(spec.Shares) == 0 {
			row, err = r.computeCheckRow(parallel.WithNiceness(ctx, verifierNiceness), spec.Plaintexts, list, plaintexts)
		}
		if err == nil && len(spec.Shares) > 0 {
			err = r.Committee.VerifyCheckRow(row, roundrecord.DecryptedSlice{Shares: spec.Shares}.ListShareData())
		}
		if errors.Is(err, decrypt.ErrWrongPlaintexts) {
			err = rejection{error: fmt.Errorf("rows %d to %d from operator %d: %w", spec.Slice.Start, spec.Slice.End-1, spec.File.Operator, err)}
		}
		return job.Done{}, rejectInvalidShare(err)
	}
}

// computeCheckRow may start before file is complete. It keeps the row only if file then has the claimed hash.
func (r *round) computeCheckRow(ctx context.Context, claimed job.Plaintexts, list, file *workFile) (*decrypt.CheckRow, error) {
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

package mixer

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func (r *round) combineSlice(job cascade.CombineSlice) work {
	list, files, output := r.openFile(job.List.GetFile()), r.openFiles(job.Shares), r.openFile(job.Output)
	return func(ctx context.Context) (cascade.Done, error) {
		shares := make([]decrypt.Share, len(files))
		for i, name := range job.Shares {
			shares[i] = decrypt.Share{Operator: name.Operator, Data: files[i].NewReader(ctx), IsTrusted: name.Operator == job.Output.Operator}
		}
		if err := r.Committee.CombineSlice(ctx, job.List.GetStage().GetSlice(r.NetworkID, job.Slice), list.columns, shares, output.writer); err != nil {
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

func (r *round) sortOutputs(job cascade.SortOutputs) work {
	files, rowCount := r.openFiles(job.Plaintexts), 0
	for _, name := range job.Plaintexts {
		rowCount += name.RowCount
	}
	// No peer can guess the name, since the plaintexts may still fail their checks.
	output := &workFile{File: r.Files.Open(bulk.Name{Round: r.number, Key: "outputs-" + rand.Text()}, int64(rowCount)*protocol.PayloadSize), isPublished: true}
	return func(ctx context.Context) (cascade.Done, error) {
		payloads := make([]elgamal.Payload, rowCount)
		remaining := payloads
		for i, name := range job.Plaintexts {
			if err := decrypt.ExtractPayloads(ctx, files[i].NewReader(ctx), remaining[:name.RowCount]); err != nil {
				return cascade.Done{}, err
			}
			remaining = remaining[name.RowCount:]
		}
		outputs, root := roundrecord.SortOutputs(payloads)
		if _, err := output.Write(outputs); err != nil {
			return cascade.Done{}, err
		}
		if _, err := r.finishFiles(ctx, output); err != nil {
			return cascade.Done{}, err
		}
		// The checks read the same files. One that changed in between would give a wrong header.
		for _, file := range files {
			if !file.isIntact(ctx) {
				return cascade.Done{}, errDamagedFiles
			}
		}
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.outputs[root] = output
		return cascade.Done{OutputRoot: root}, nil
	}
}

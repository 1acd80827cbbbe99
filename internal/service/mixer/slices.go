package mixer

import (
	"context"
	"errors"
	"fmt"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

type combineRequest struct {
	Rows        sliceRequest
	Shares      []fileVersion
	Keys        map[int]decrypt.TransferKey
	Output      fileVersion
	SkipsProofs bool
}

const combineTask task[combineRequest, pool.Empty] = "mixer.combine"

func (r *round) combineSlice(spec job.CombineSlice) work {
	list, shares, output := r.openFile(spec.List), r.openFiles(spec.Shares), r.openFile(spec.Output)
	return func(ctx context.Context) (job.Done, error) {
		rows := sliceRequest{list.fileVersion, spec.Last.GetSlice(r.NetworkID, spec.Slice)}
		return writeFiles(ctx, r, combineTask, combineRequest{rows, listVersions(shares), spec.Keys, output.fileVersion, spec.SkipsProofs}, output)
	}
}

func (t rangeTask) combineSlice(ctx context.Context, request combineRequest) (pool.Empty, error) {
	key, err := t.getKey(ctx)
	if err != nil {
		return pool.Empty{}, err
	}
	ctx = parallel.WithNiceness(ctx, combinerNiceness)
	list, slice := t.openSlice(request.Rows)
	shares := make([]decrypt.Share, len(request.Shares))
	inputs, output := make([]*workFile, len(request.Shares)), t.openFile(request.Output)
	for i, version := range request.Shares {
		operator := version.Name.Operator
		inputs[i] = t.openFile(version)
		shares[i] = decrypt.Share{
			Operator:    operator,
			Data:        inputs[i].NewReader(ctx),
			SkipsProofs: request.SkipsProofs || operator == request.Output.Name.Operator,
		}
		if version.Name.Kind == job.EncryptedShareFile {
			shares[i].Data = request.Keys[operator].NewReader(shares[i].Data)
		}
	}
	defer t.addPipelineStage(output, inputs...)()
	err = key.committee.CombineSlice(ctx, slice, list.columns, shares, output.writer)
	return pool.Empty{}, rejectInvalidSlice(err, request.Output.Name)
}

// rejectInvalidSlice blames an invalid share on its author, and wrong plaintexts on nobody.
func rejectInvalidSlice(err error, plaintexts job.File) error {
	if invalid, ok := errors.AsType[*decrypt.InvalidShareError](err); ok {
		return newRejection(err, invalid.Operator)
	} else if errors.Is(err, decrypt.ErrWrongPlaintexts) {
		lastRow := plaintexts.FirstRow + plaintexts.RowCount - 1
		return newRejection(fmt.Errorf("rows %d to %d from operator %d: %w", plaintexts.FirstRow, lastRow, plaintexts.Operator, err), 0)
	}
	return err
}

func (r *round) checkSlice(spec job.CheckSlice) work {
	list, plaintexts := r.openFile(spec.List.GetFile()), r.openFile(spec.File)
	return func(ctx context.Context) (_ job.Done, err error) {
		key, err := r.Keyring.FindKey(r.number)
		if err != nil {
			return job.Done{}, err
		}
		row := plaintexts.checkRow.Load()
		if row == nil || len(spec.Shares) == 0 {
			row, err = r.computeCheckRow(ctx, spec.Plaintexts, list, plaintexts)
		}
		if err == nil && len(spec.Shares) > 0 {
			err = key.Committee.VerifyCheckRow(row, roundrecord.DecryptedSlice{Shares: spec.Shares}.ListShareData())
			if err == nil {
				r.goroutines.Go(func() { r.getSplitters(r.ctx, []*poolFile{plaintexts}) }) // SortOutputs repeats a failed call.
			}
		}
		return job.Done{}, rejectInvalidSlice(err, spec.File)
	}
}

type checkRowRequest struct {
	Rows          sliceRequest
	Plaintexts    fileVersion
	PlaintextHash protocol.Hash
}

const checkRowTask task[checkRowRequest, [elgamal.RowSize]byte] = "mixer.check-row"

// computeCheckRow may start before file is complete. It keeps the row only if file then has the claimed hash.
func (r *round) computeCheckRow(ctx context.Context, claimed job.Plaintexts, list, file *poolFile) (*decrypt.CheckRow, error) {
	rows, err := r.checkGate(claimed.List, list, claimed.Slice)
	if err != nil {
		return nil, err
	}
	encoding, err := runAgreeing(ctx, checkRowTask, list.scope, r.newJobID(), checkRowRequest{rows, file.fileVersion, claimed.Hash})
	if err != nil {
		return nil, err
	}
	hash, err := r.getHash(ctx, file)
	if err != nil {
		return nil, err
	} else if hash != claimed.Hash {
		return nil, fmt.Errorf("%w: their hash is %s, expected the announced %s", decrypt.ErrWrongPlaintexts, hash, claimed.Hash)
	}
	row, err := decrypt.DecodeCheckRow(rows.Slice, claimed.Hash, encoding[:])
	if err == nil {
		file.checkRow.Store(row)
	}
	return row, err
}

func (t rangeTask) computeCheckRow(ctx context.Context, request checkRowRequest) (encoding [elgamal.RowSize]byte, err error) {
	list, slice := t.openSlice(request.Rows)
	plaintexts := t.openFile(request.Plaintexts)
	// A sum takes one of the process's few buffers once its last row can be read, and must then never wait for a peer.
	ctx, reader := t.withLowPriority(ctx, verifierNiceness), plaintexts.NewPrefixReader(ctx)
	row, err := decrypt.ComputeCheckRow(ctx, slice, list.columns, reader, request.PlaintextHash)
	if err != nil {
		return encoding, rejectInvalidSlice(err, plaintexts.Name)
	}
	return [elgamal.RowSize]byte(row.Encode()), nil
}

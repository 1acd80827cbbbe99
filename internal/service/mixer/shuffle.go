package mixer

import (
	"context"
	"errors"
	"fmt"
	"io"

	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

// discardSecrets requires r.secretsMutex.
func (r *round) discardSecrets() {
	if r.secrets != nil {
		r.secrets.shuffler.Discard()
		r.secrets = nil
	}
}

func (r *round) shuffleList(spec job.Shuffle) work {
	input, output, columnA := r.openFile(spec.Input), r.openFile(spec.Output), r.openFile(spec.ColumnA)
	r.shuffledFile = spec.Input
	if spec.Input.Operator != 0 {
		input.EnableEviction(bulk.ContentReader)
	}
	output.EnableEviction(bulk.ContentReader)
	return func(ctx context.Context) (done job.Done, err error) {
		r.secretsMutex.Lock()
		defer r.secretsMutex.Unlock()
		if ctx.Err() != nil { // A later Shuffle may own the secrets already.
			return done, ctx.Err()
		}
		// Each job takes fresh secrets, so no pad or permutation serves two inputs.
		r.discardSecrets()
		shuffler, err := r.pool.NewShuffler(ctx, partition.NewWhole(spec.Input.RowCount))
		if err != nil {
			return done, err
		}
		columns := input.columns
		if spec.Input.Operator != 0 {
			// No other job decodes a predecessor's list, and its reads must end with this one.
			columns = input.openColumns(ctx, spec.Input)
		}
		r.workers.Go(func() { r.precomputeSecrets(shuffler, spec.Input) })
		var inputList protocol.Hash
		if err = shuffleColumns(ctx, shuffler, columns, output.writer, columnA.writer); err == nil {
			done, err = r.finishFiles(ctx, output, columnA)
		}
		if err == nil {
			inputList, err = input.getHash(ctx)
		}
		if err != nil {
			shuffler.Discard()
			return done, rejectInvalidList(err, spec.Input)
		}
		r.secrets = &stageSecrets{shuffler, inputList, done.Hashes[0]}
		return done, nil
	}
}

// rejectInvalidList blames a row that does not decode on the shuffler that made list.
func rejectInvalidList(err error, list job.File) error {
	if invalid, ok := errors.AsType[*elgamal.InvalidRowError](err); ok && list.Operator != 0 {
		return rejection{fmt.Errorf("list from operator %d: %w", list.Operator, invalid), list.Operator}
	}
	return err
}

// precomputeSecrets is optional work. All operators wait for the first shuffler's columns, so it
// yields to those. In a large round, the proof's part is still running when the first column arrives.
func (r *round) precomputeSecrets(shuffler *shuffle.Shuffler, input job.File) {
	ctx := r.ctx
	if input.Operator != 0 {
		shuffler.PrecomputePads(ctx)
	}
	if input.Operator == 0 || !r.hasFullCache(input.RowCount) {
		ctx = parallel.WithNiceness(ctx, backgroundNiceness)
	}
	shuffler.Precompute(ctx)
}

// shuffleColumns writes each output column once it is complete. Any earlier, the
// order of its bytes would show the permutation.
func shuffleColumns(ctx context.Context, shuffler *shuffle.Shuffler, input *elgamal.Columns, output, columnA io.Writer) error {
	return shuffler.ShuffleColumns(ctx, input, func(column int, rows []byte) error {
		writer := output
		if column == 0 {
			writer = io.MultiWriter(output, columnA)
		}
		_, err := writer.Write(rows)
		return err
	})
}

package mixer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/pool"
)

var errLaterShuffle = errors.New("a later shuffle owns the secrets")

type shuffleRequest struct{ Input, Output, ColumnA fileVersion }

const shuffleTask task[shuffleRequest, pool.Empty] = "mixer.shuffle"

func (r *round) shuffleList(spec job.Shuffle) work {
	input, output, columnA := r.openFile(spec.Input), r.openFile(spec.Output), r.openFile(spec.ColumnA)
	return func(ctx context.Context) (job.Done, error) {
		r.secretsMutex.Lock()
		defer r.secretsMutex.Unlock()
		if ctx.Err() != nil { // A later Shuffle may own the secrets already.
			return job.Done{}, ctx.Err()
		}
		r.secrets = nil
		id := r.newJobID()
		if _, err := shuffleTask.run(ctx, input.scope, id, shuffleRequest{input.fileVersion, output.fileVersion, columnA.fileVersion}); err != nil {
			return job.Done{}, err
		}
		hashes, err := r.hashFiles(ctx, output, columnA, input)
		if err != nil {
			return job.Done{}, err
		}
		r.secrets = &stageSecrets{job: id, inputList: hashes[2], outputList: hashes[0]}
		return job.Done{Hashes: hashes[:2]}, nil
	}
}

// discardSecrets requires r.secretsMutex.
func (r *workerRound) discardSecrets() {
	if r.shuffler != nil {
		r.shuffler.Discard()
		r.shuffler = nil
	}
}

func (t rangeTask) shuffleList(ctx context.Context, request shuffleRequest) (pool.Empty, error) {
	key, err := t.getKey(ctx)
	if err != nil {
		return pool.Empty{}, err
	}
	input, output, columnA := t.openFile(request.Input), t.openFile(request.Output), t.openFile(request.ColumnA)
	t.mutex.Lock()
	t.shuffledFile = input.Name
	t.mutex.Unlock()
	output.EnableEviction(bulk.ContentReader)
	columns := input.columns
	if input.Name.Operator != 0 {
		input.EnableEviction(bulk.ContentReader)
		// No other task decodes a predecessor's list, and its reads must end with this one.
		columns = input.openColumns(ctx)
	}
	t.secretsMutex.Lock()
	defer t.secretsMutex.Unlock()
	if t.job <= t.shuffleJob || t.ctx.Err() != nil {
		return pool.Empty{}, cmp.Or(t.ctx.Err(), errLaterShuffle)
	}
	// Each job takes fresh secrets, so no pad or permutation serves two inputs.
	t.discardSecrets()
	t.shuffleJob = t.job
	shuffler, err := key.pads.NewShuffler(ctx, t.part)
	if err != nil {
		return pool.Empty{}, err
	}
	defer t.addPipelineStage(output, input)()
	t.goroutines.Go(func() { t.precomputeSecrets(shuffler, input.Name) })
	err = shuffler.ShuffleColumns(ctx, columns, func(column int, rows []byte) error {
		writer := output.writer
		if column == 0 {
			writer = io.MultiWriter(writer, columnA.writer)
		}
		_, err := writer.Write(rows)
		return err
	})
	if err != nil {
		shuffler.Discard()
		return pool.Empty{}, rejectInvalidList(err, input.Name)
	}
	t.shuffler = shuffler
	t.goroutines.Go(func() { shuffler.Precompute(t.withLowPriority(t.ctx, backgroundNiceness)) })
	return pool.Empty{}, nil
}

// rejectInvalidList blames a row that does not decode on the shuffler that made list.
func rejectInvalidList(err error, list job.File) error {
	if invalid, ok := errors.AsType[*elgamal.InvalidRowError](err); ok && list.Operator != 0 {
		return newRejection(fmt.Errorf("list from operator %d: %w", list.Operator, invalid), list.Operator)
	}
	return err
}

// precomputeSecrets is optional work. All operators wait for the first shuffler's columns, so it
// yields to those. In a large round, the proof's part is still running when the first column arrives.
func (t rangeTask) precomputeSecrets(shuffler *shuffle.Shuffler, input job.File) {
	ctx := t.ctx
	if input.Operator != 0 {
		shuffler.PrecomputePads(ctx)
	}
	if input.Operator == 0 || !t.hasFullCache(t.part.CountRows(t.part.Index)) {
		ctx = t.withLowPriority(ctx, backgroundNiceness)
	}
	shuffler.Precompute(ctx)
}

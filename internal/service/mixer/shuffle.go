package mixer

import (
	"context"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/shuffle"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/internal/roundrecord"
)

var errNoShuffle = errors.New("the secrets of the shuffle have been discarded")

func (m *Mixer) startPrecompute(rowCount int) {
	m.cancelPrecompute()
	ctx, cancel := context.WithCancel(parallel.WithNiceness(m.ctx, backgroundNiceness))
	m.cancelPrecompute = cancel
	// Grow fails only when cancelled, and a shuffler computes what the pool lacks.
	m.workers.Go(func() { m.pool.Grow(ctx, rowCount) })
}

// discardShuffler requires r.shufflerMutex.
func (r *round) discardShuffler() {
	if r.shuffler != nil {
		r.shuffler.Discard()
		r.shuffler = nil
	}
}

func (r *round) shuffleList(job cascade.Shuffle) work {
	input, output, columnA := r.openFile(job.Input), r.openFile(job.Output), r.openFile(job.ColumnA)
	return func(ctx context.Context) (done cascade.Done, err error) {
		r.shufflerMutex.Lock()
		defer r.shufflerMutex.Unlock()
		if ctx.Err() != nil { // A later Shuffle may own the secrets already.
			return done, ctx.Err()
		}
		// Each job takes fresh secrets, so no pad or permutation serves two inputs.
		r.discardShuffler()
		if r.shuffler, err = r.pool.NewShuffler(job.Input.RowCount); err != nil {
			return done, err
		}
		columns := input.columns
		if job.Input.Operator != 0 {
			// No other job decodes a predecessor's list, and its reads must end with this one.
			columns = elgamal.NewColumns(input.NewReader(ctx), job.Input.RowCount, elgamal.ColumnCount)
		}
		if err := shuffleColumns(ctx, r.shuffler, columns, output.writer, columnA.writer); err != nil {
			r.discardShuffler()
			if invalid, ok := errors.AsType[*elgamal.InvalidRowError](err); ok && job.Input.Operator != 0 {
				err = rejection{fmt.Errorf("list from operator %d: %w", job.Input.Operator, invalid), job.Input.Operator}
			}
			return done, err
		}
		// This prepares the proof while the later shufflers work.
		shuffler := r.shuffler
		r.workers.Go(func() { shuffler.Precompute(r.ctx) })
		return r.finishFiles(ctx, output, columnA)
	}
}

// shuffleColumns writes each output column once it is complete. Any earlier, the
// order of its bytes would show the permutation.
func shuffleColumns(ctx context.Context, shuffler *shuffle.Shuffler, input *elgamal.Columns, output, columnA io.Writer) error {
	steps, ctx := errgroup.WithContext(ctx)
	steps.Go(func() error {
		shuffler.Precompute(ctx) // Optional work.
		return nil
	})
	steps.Go(func() error {
		for index := range elgamal.ColumnCount {
			column, err := shuffler.ShuffleColumn(ctx, index, input)
			if err == nil {
				_, err = output.Write(column)
			}
			if err == nil && index == 0 {
				_, err = columnA.Write(column)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return steps.Wait()
}

func (r *round) proveShuffle(job cascade.Prove) work {
	proofFile, columnB := r.openFile(job.Proof), r.openFile(job.ColumnB)
	writeColumnB := func(column []byte) error {
		_, err := columnB.writer.Write(column)
		return err
	}
	return func(ctx context.Context) (done cascade.Done, err error) {
		r.shufflerMutex.Lock()
		defer r.shufflerMutex.Unlock()
		if r.shuffler == nil || ctx.Err() != nil {
			return done, errNoShuffle
		}
		input, output, proof, err := r.shuffler.Prove(ctx, job.Last.GetChain(r.NetworkID), job.Position, job.Proof.Operator, writeColumnB)
		if err == nil {
			_, err = proofFile.writer.Write(proof)
		}
		if err != nil {
			return done, err
		}
		done, err = r.finishFiles(ctx, proofFile, columnB)
		done.Input = roundrecord.Projection{A: input.A, B: input.B}
		done.Output = roundrecord.Projection{A: output.A, B: output.B}
		return done, err
	}
}

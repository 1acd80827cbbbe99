package mixer

import (
	"context"
	"errors"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/wikstrom"
	"petrel.example/petrel/internal/machine/cascade"
	"petrel.example/petrel/internal/platform/parallel"
	"petrel.example/petrel/protocol"
)

const chunkRowCount = contenthash.ChunkSize / elgamal.RowSize

// preparedShuffler is an unused shuffler that precomputes while it awaits its turn.
type preparedShuffler struct {
	shuffler *wikstrom.Shuffler
	rowCount int
}

func (p preparedShuffler) discard() {
	if p.shuffler != nil {
		p.shuffler.Discard()
	}
}

func (m *Mixer) startPrecompute(rowCount int) {
	m.cancelPrecompute()
	ctx, cancel := context.WithCancel(parallel.WithNiceness(m.ctx, backgroundNiceness))
	m.cancelPrecompute = cancel
	// Grow fails only when cancelled, and a shuffler computes what the pool lacks.
	m.workers.Go(func() { m.pool.Grow(ctx, rowCount) })
}

func (r *round) swapShuffler(next preparedShuffler) (previous preparedShuffler) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous, r.prepared = r.prepared, next
	return previous
}

// takeShuffler returns a shuffler that has seen no list.
func (r *round) takeShuffler(rowCount int) (*wikstrom.Shuffler, error) {
	prepared := r.swapShuffler(preparedShuffler{})
	if prepared.rowCount == rowCount {
		return prepared.shuffler, nil
	}
	prepared.discard()
	return r.mixer.pool.NewShuffler(rowCount)
}

func (r *round) prepareShuffler(rowCount int) error {
	shuffler, err := r.takeShuffler(rowCount)
	if err != nil {
		return err
	}
	r.swapShuffler(preparedShuffler{shuffler, rowCount}).discard()
	r.mixer.workers.Go(func() { shuffler.Precompute(r.ctx) }) // Optional work.
	return nil
}

func (r *round) shuffleList(ctx context.Context, job cascade.Shuffle) (cascade.Done, error) {
	stage := job.Stage
	shuffler, err := r.takeShuffler(stage.RowCount)
	if err != nil {
		return cascade.Done{}, err
	}
	defer shuffler.Discard()
	input, err := r.openList(stage.RowCount, stage.InputList)
	if err != nil {
		return cascade.Done{}, err
	}
	input.endPreload() // The shuffler decodes it.
	if stage.OutputList, err = r.shuffleRows(ctx, shuffler, stage); err != nil {
		return cascade.Done{}, err
	}
	r.Deliver(cascade.ListReady{Task: job.Task, Hash: stage.OutputList})

	output, err := r.openList(stage.RowCount, stage.OutputList)
	if err != nil {
		return cascade.Done{}, err
	}
	shuffler.PreloadLists(input.List, output.List)
	proof, err := shuffler.Prove(ctx, stage.ProofStatement(r.NetworkID))
	if err != nil {
		return cascade.Done{}, err
	}
	return r.putOwnFile(stage, proof)
}

// shuffleRows shuffles each chunk of the input list as it arrives, and stores the output list.
func (r *round) shuffleRows(ctx context.Context, shuffler *wikstrom.Shuffler, stage protocol.StageV1) (protocol.Hash, error) {
	input, err := r.openFile(cascade.ListFile, stage.RowCount, stage.InputList)
	if err != nil {
		return protocol.Hash{}, err
	}
	buffers := make([]batch.Buffer, parallel.CountWorkers(stage.RowCount))
	err = parallel.ForBlocks(ctx, stage.RowCount, chunkRowCount, func(worker, start, end int) error {
		rows, err := buffers[worker].Read(input.NewReader(ctx), int64(start)*elgamal.RowSize, (end-start)*elgamal.RowSize)
		if err != nil {
			return err
		}
		return shuffler.AddRows(start, rows)
	})
	if invalid, ok := errors.AsType[*elgamal.InvalidRowError](err); ok {
		err = rejection{error: invalid}
	}
	if err != nil {
		return protocol.Hash{}, err
	}
	rows, err := shuffler.Finish()
	if err != nil {
		return protocol.Hash{}, err
	}
	output, err := r.Files.Put(r.number, rows)
	if err != nil {
		return protocol.Hash{}, err
	}
	return output.Hash, nil
}

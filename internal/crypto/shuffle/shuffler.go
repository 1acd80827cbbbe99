package shuffle

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/bayergroth"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/parallel"
)

// Errors for a Shuffler that is used out of order.
var (
	ErrConsumed    = errors.New("shuffle: the shuffler's secrets are already consumed")
	ErrNotShuffled = errors.New("shuffle: a proof needs a finished shuffle")
)

// Shuffler shuffles one range of one list once: ShuffleColumns, then Prove for
// each chain that contains the result, then Discard. Its secrets exist only in
// memory, where it holds about 1 kB a row. It is safe for concurrent use.
type Shuffler struct {
	pool    *Pool
	part    partition.Part // Of the shuffle's job.
	rows    partition.Rows
	buffers bufferPool

	// lifetime ends with Discard, which stops the running calls.
	lifetime    context.Context
	endLifetime context.CancelFunc

	// secretsMutex is held for reading by every call, and for writing by Discard.
	secretsMutex sync.RWMutex
	routes       *routes
	chunks       []*padChunk // In input order. Nil after Discard.
	hasUsedPad   atomic.Bool

	isStarted, isShuffled atomic.Bool
	// These are column A of both lists. ShuffleColumns owns them until it sets isShuffled.
	inputA, outputA         *pointColumn
	inputHashA, outputHashA [32]byte
	encodedOutputA          encodedColumn // With several ranges, until prepareProof decodes it to outputA.

	proofMutex sync.Mutex         // Held while a proof is prepared, and never during an exchange.
	prover     *bayergroth.Prover // For the next proof, or nil.
}

// NewShuffler agrees with the other ranges on a fresh, uniform permutation, and takes the pads for the
// rows of part out of the pool, as far as it has them. It does no group arithmetic.
func (p *Pool) NewShuffler(ctx context.Context, part partition.Part) (*Shuffler, error) {
	if part.RowCount < 1 || part.RowCount > math.MaxInt32 {
		return nil, fmt.Errorf("shuffle: RowCount is %d, expected 1 to %d", part.RowCount, math.MaxInt32)
	}
	seed, err := part.DrawSeed(ctx, "shuffle/seed")
	defer clear(seed[:])
	if err != nil {
		return nil, err
	}
	permutation, err := derivePermutation(ctx, &seed, part.RowCount, permutationBlockRowCount)
	defer clear(permutation)
	if err != nil {
		return nil, err
	}
	routes, err := newRoutes(ctx, part, permutation)
	if err != nil {
		return nil, err
	}
	s := &Shuffler{pool: p, part: part, rows: part.GetRows(part.Index), routes: routes}
	s.chunks, s.buffers.size = p.takeChunks(s.rows.Count), routes.countSlots()*group.PointSize
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	return s, nil
}

// isWhole reports whether the only range is that of s. Its slots are then output rows, so
// it can permute decoded points, which must not leave the process.
func (s *Shuffler) isWhole() bool { return s.part.CountRanges() == 1 }

// useSecrets calls run with a context that Discard cancels, and delays the wiping until it returns.
func (s *Shuffler) useSecrets(ctx context.Context, run func(ctx context.Context) error) error {
	s.secretsMutex.RLock()
	defer s.secretsMutex.RUnlock()
	if s.chunks == nil {
		return ErrConsumed
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.lifetime, cancel)()
	return run(ctx)
}

// PrecomputePads computes the pads that the pool lacked, in column order. It is optional,
// and may run concurrently with ShuffleColumns. It makes no exchange.
func (s *Shuffler) PrecomputePads(ctx context.Context) error {
	return s.useSecrets(ctx, func(ctx context.Context) error {
		// A column's arithmetic, its predecessor's write and input column A take a buffer each,
		// and so do the exchange and the unpacking between ranges.
		s.buffers.reserve(min(1+2*s.part.CountRanges(), 5))
		return fillChunks(ctx, s.pool.key.GetBaseTable(s.rows.Count), s.chunks)
	})
}

// Precompute is PrecomputePads, followed by the part of the next proof that does not depend on the chain.
// With several ranges, a call after ShuffleColumns can do more of that.
func (s *Shuffler) Precompute(ctx context.Context) error {
	if err := s.PrecomputePads(ctx); err != nil {
		return err
	}
	return s.useSecrets(ctx, func(ctx context.Context) error {
		s.proofMutex.Lock()
		defer s.proofMutex.Unlock()
		return s.prepareProof(ctx)
	})
}

// ShuffleColumns re-encrypts and permutes input, column by column, on all cores and as its points arrive. It
// reads only the rows of its range. It passes its output rows of each column to write, which must not keep them.
// The arithmetic, the exchange and the write of three consecutive columns overlap.
//
// It sends and writes only whole columns, since the order in which rows become ready is the
// permutation. It accepts one call, since two outputs with the same pads reveal the
// permutation too. A non-canonical point gives an *elgamal.InvalidRowError.
func (s *Shuffler) ShuffleColumns(
	ctx context.Context, input *elgamal.Columns, write func(column int, rows []byte) error,
) error {
	return s.useSecrets(ctx, func(ctx context.Context) error {
		if s.isStarted.Swap(true) {
			return ErrConsumed
		}
		if err := input.CheckShape(s.part.RowCount, elgamal.ColumnCount); err != nil {
			return err
		}
		tasks, ctx := errgroup.WithContext(ctx)
		finished := make(chan paddedColumn)
		tasks.Go(func() error { return s.deliverColumns(ctx, tasks, finished, write) })
		tasks.Go(func() error {
			defer close(finished)
			return s.padColumns(ctx, input, finished)
		})
		err := tasks.Wait()
		s.isShuffled.Store(err == nil)
		return err
	})
}

// paddedColumn is one range's input rows of a column, plus their pads.
type paddedColumn struct {
	index  int
	packed encodedColumn
	// consumed is the input of column A. The proof names its hash, which must be that of exactly the consumed bytes.
	consumed encodedColumn
}

// padColumns sends each column to finished. The buffer of an undelivered column returns to
// s.buffers, which Discard wipes: a partial column shows where the first input rows went.
func (s *Shuffler) padColumns(ctx context.Context, input *elgamal.Columns, finished chan<- paddedColumn) error {
	for index := range elgamal.ColumnCount {
		column := paddedColumn{index: index, packed: s.buffers.acquire()}
		if index == 0 {
			column.consumed, s.inputA = s.buffers.acquire(), newPointColumn(s.rows.Count)
			if s.isWhole() {
				s.outputA = newPointColumn(s.rows.Count)
			}
		}
		err := s.addPads(ctx, column, input)
		if err == nil {
			select {
			case finished <- column:
				continue
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		s.buffers.release(column.packed)
		if index == 0 {
			s.buffers.release(column.consumed)
		}
		return err
	}
	return nil
}

// addPads replaces the pads of one column by their sums with the input, and fills column.
func (s *Shuffler) addPads(ctx context.Context, column paddedColumn, input *elgamal.Columns) error {
	table, rows := s.pool.key.GetBaseTable(s.rows.Count), s.part.ListRows(s.part.Index)
	return batch.ForEachBlock(ctx, s.rows.Count, func(space *batch.Workspace, start, end int) error {
		s.chunks[start/chunkRowCount].fillColumn(&space.Points, table, column.index)
		points, encodings := s.getPoints(column.index, start, end), space.Buffer.Resize((end-start)*group.PointSize)
		err := input.DecodeColumn(&space.Operand, encodings, column.index, partition.SelectRows(rows, start, end))
		if err != nil {
			return err
		}
		if column.index == 0 {
			copy(column.consumed.getRows(start, end), encodings)
		}
		s.hasUsedPad.Store(true)
		space.Points.Load(points, 1)
		space.Points.AddDoubledAndEncode(encodings, &space.Operand, encodings, &space.Points)
		space.Points.Store(points)
		column.packed.scatterRows(encodings, s.routes.slots[start:end])
		if column.index == 0 {
			space.Operand.Store(s.inputA.Slice(start, end))
			if s.isWhole() {
				scatterPoints(s.outputA, points, s.routes.slots[start:end])
			}
		}
		return nil
	})
}

// deliverColumns exchanges each of columns, and writes it in one of tasks once its predecessor is written.
func (s *Shuffler) deliverColumns(
	ctx context.Context, tasks *errgroup.Group, columns <-chan paddedColumn, write func(int, []byte) error,
) error {
	previousError := make(chan error, 1)
	previousError <- nil
	for column := range columns {
		if s.isWhole() { // Without an exchange, a third stage would only take memory.
			if err := s.writeColumn(ctx, column, exchangedColumn{packed: column.packed}, write); err != nil {
				return err
			}
			continue
		}
		exchanged, err := s.exchangeColumn(ctx, s.part, fmt.Sprint("shuffle/column/", column.index), column.packed)
		if err != nil {
			return err
		}
		if err := <-previousError; err != nil {
			exchanged.wipeMessages()
			return err
		}
		tasks.Go(func() error {
			err := s.writeColumn(ctx, column, exchanged, write)
			previousError <- err
			return err
		})
	}
	return nil
}

// writeColumn also keeps what the proof needs of column A.
func (s *Shuffler) writeColumn(
	ctx context.Context, column paddedColumn, exchanged exchangedColumn, write func(int, []byte) error,
) error {
	output, err := s.finishColumn(ctx, exchanged)
	if err != nil {
		return err
	}
	err = write(column.index, output)
	if column.index == 0 && err == nil {
		err = s.hashColumnsA(ctx, column.consumed, output)
	}
	if column.index == 0 && !s.isWhole() {
		s.encodedOutputA = output
	} else {
		s.buffers.release(output)
	}
	return err
}

// hashColumnsA consumes input.
func (s *Shuffler) hashColumnsA(ctx context.Context, input, output encodedColumn) (err error) {
	defer s.buffers.release(input)
	if s.inputHashA, err = hashColumn(ctx, s.part, "shuffle/input-hash", input); err != nil {
		return err
	}
	s.outputHashA, err = hashColumn(ctx, s.part, "shuffle/output-hash", output)
	return err
}

// getPoints returns the halved pads or output points at the input positions [start, end), which lie in one chunk.
func (s *Shuffler) getPoints(column, start, end int) []group.CompactPoint {
	return s.chunks[start/chunkRowCount].columns[column][start%chunkRowCount:][:end-start]
}

// getHalfRandomizers returns s_i/2 for the input positions [start, end), which lie in one chunk.
func (s *Shuffler) getHalfRandomizers(start, end int) []group.Scalar {
	return s.chunks[start/chunkRowCount].halfRandomizers[start%chunkRowCount:][:end-start]
}

// Discard wipes the secrets, but returns the pads to the pool if none was used. It
// cancels the running calls and waits for them, including for any read of theirs that
// is blocked. It may be called repeatedly.
func (s *Shuffler) Discard() {
	s.endLifetime()
	s.secretsMutex.Lock()
	defer s.secretsMutex.Unlock()
	if s.chunks == nil {
		return
	}
	if s.hasUsedPad.Load() {
		// Neither the context nor the callback can fail.
		_ = parallel.For(context.Background(), len(s.chunks), func(_, index int) error {
			s.chunks[index].wipe()
			return nil
		})
	} else {
		s.pool.returnChunks(s.chunks)
	}
	if !s.isShuffled.Load() {
		s.outputA.Discard()
	}
	if s.prover != nil {
		s.prover.Discard()
	}
	s.buffers.wipe()
	s.routes.wipe()
	s.routes, s.chunks, s.prover = nil, nil, nil
}

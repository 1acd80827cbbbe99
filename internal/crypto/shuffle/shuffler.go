package shuffle

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/platform/parallel"
)

// Errors for a Shuffler that is used out of order.
var (
	ErrConsumed    = errors.New("shuffle: the shuffler's secrets are already consumed")
	ErrColumnOrder = errors.New("shuffle: each column must be shuffled exactly once, in ascending order, before the proof")
)

// Shuffler shuffles one list once: ShuffleColumn for each column, then Prove for
// each chain that contains the result, then Discard. Its secrets exist only in
// memory, where it holds about 1 kB a row. It is safe for concurrent use.
type Shuffler struct {
	pool     *Pool
	rowCount int

	// lifetime ends with Discard, which stops the running calls.
	lifetime    context.Context
	endLifetime context.CancelFunc

	// secretsMutex is held for reading by every call, and for writing by Discard.
	secretsMutex sync.RWMutex
	destinations []uint32    // The output index of each input row.
	chunks       []*padChunk // In input order. Nil after Discard.
	hasUsedPad   atomic.Bool

	columnMutex   sync.Mutex // Held by ShuffleColumn.
	hasFailed     atomic.Bool
	shuffledCount atomic.Int32 // The number of finished columns.
	// These are column A of both lists. They are fixed once shuffledCount is 1.
	inputA, outputA         *pointColumn
	inputHashA, outputHashA [32]byte
	// These return the memory for the encodings of one column of each list. Between column A
	// and the proof, the input buffer holds every second output column.
	getInputBuffer, getColumnBuffer func() encodedColumn

	proofMutex sync.Mutex // Held while proofState is in use.
	proofState proofState
}

// NewShuffler takes up to rowCount rows of pads out of the pool and draws a uniform
// permutation. It does no group arithmetic.
func (p *Pool) NewShuffler(rowCount int) (*Shuffler, error) {
	if rowCount < 1 || rowCount > math.MaxInt32 {
		return nil, fmt.Errorf("shuffle: rowCount is %d, expected 1 to %d", rowCount, math.MaxInt32)
	}
	s := &Shuffler{pool: p, rowCount: rowCount, destinations: drawPermutation(rowCount), chunks: p.takeChunks(rowCount)}
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	allocateColumn := func() encodedColumn { return allocateResident[byte](rowCount * group.PointSize) }
	s.getInputBuffer, s.getColumnBuffer = sync.OnceValue(allocateColumn), sync.OnceValue(allocateColumn)
	return s, nil
}

// allocateResident returns a new slice after writing to it on all cores, which takes its page faults.
func allocateResident[T any](length int) []T {
	buffer := make([]T, length)
	// Neither the context nor the callback can fail.
	_ = parallel.ForBlocks(context.Background(), length, 1<<13, func(_, start, end int) error {
		clear(buffer[start:end])
		return nil
	})
	return buffer
}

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
// and may run concurrently with ShuffleColumn.
func (s *Shuffler) PrecomputePads(ctx context.Context) error {
	return s.useSecrets(ctx, func(ctx context.Context) error {
		s.getColumnBuffer()
		return fillChunks(ctx, s.pool.key.GetBaseTable(s.rowCount), s.chunks)
	})
}

// Precompute is PrecomputePads, followed by the part of the next proof that does not depend on the chain.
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

// ShuffleColumn re-encrypts and permutes one column of input, on all cores and as
// its points arrive. The result stays valid during the next ShuffleColumn, but no longer.
//
// It returns only whole columns, since the order in which rows become ready is the
// permutation. It accepts each column once, since two outputs with the same pads
// reveal the permutation too. So any error after the first use of a pad consumes the
// shuffler. A non-canonical point gives an *elgamal.InvalidRowError.
func (s *Shuffler) ShuffleColumn(ctx context.Context, column int, input *elgamal.Columns) ([]byte, error) {
	err := s.useSecrets(ctx, func(ctx context.Context) error {
		s.columnMutex.Lock()
		defer s.columnMutex.Unlock()
		if s.hasFailed.Load() {
			return ErrConsumed
		}
		err := s.addPads(ctx, column, input)
		s.hasFailed.Store(err != nil && s.hasUsedPad.Load())
		return err
	})
	if err != nil {
		return nil, err
	}
	return s.getOutputBuffer(column), nil
}

// getOutputBuffer alternates between two buffers, so that a column can be stored while the next one is computed.
func (s *Shuffler) getOutputBuffer(column int) encodedColumn {
	if column%2 == 0 {
		return s.getColumnBuffer()
	}
	return s.getInputBuffer()
}

// addPads replaces the pads of one column by their sums with the input, and writes
// those to its output buffer in output order.
func (s *Shuffler) addPads(ctx context.Context, column int, input *elgamal.Columns) error {
	if count := int(s.shuffledCount.Load()); column != count || column == elgamal.ColumnCount {
		return fmt.Errorf("%w: column is %d after %d columns", ErrColumnOrder, column, count)
	}
	if err := input.CheckShape(s.rowCount, elgamal.ColumnCount); err != nil {
		return err
	}
	table, output := s.pool.key.GetBaseTable(s.rowCount), s.getOutputBuffer(column)
	if column == 0 {
		s.inputA, s.outputA = newPointColumn(s.rowCount), newPointColumn(s.rowCount)
	}
	consumed := s.getInputBuffer()
	err := batch.ForEachBlock(ctx, s.rowCount, func(space *batch.Workspace, start, end int) error {
		s.chunks[start/chunkRowCount].fillColumn(&space.Points, table, column)
		points, encodings := s.getPoints(column, start, end), space.Buffer.Resize((end-start)*group.PointSize)
		if err := input.DecodeColumn(&space.Operand, encodings, column, start); err != nil {
			return err
		}
		if column == 0 {
			// The proof names the hash of column A, which must be that of exactly the consumed bytes.
			copy(consumed.getRows(start, end), encodings)
		}
		s.hasUsedPad.Store(true)
		space.Points.Load(points, 1)
		space.Points.AddDoubledAndEncode(encodings, &space.Operand, encodings, &space.Points)
		space.Points.Store(points)
		output.scatterRows(encodings, s.destinations[start:end])
		if column == 0 {
			space.Operand.Store(s.inputA.Slice(start, end))
			scatterPoints(s.outputA, points, s.destinations[start:end])
		}
		return nil
	})
	if err != nil {
		return err
	}
	if column == 0 {
		s.inputHashA, s.outputHashA = contenthash.Sum(s.getInputBuffer()), contenthash.Sum(output)
	}
	s.shuffledCount.Add(1)
	return nil
}

// getPoints returns the halved pads or output points of input rows [start, end), which lie in one chunk.
func (s *Shuffler) getPoints(column, start, end int) []group.CompactPoint {
	return s.chunks[start/chunkRowCount].columns[column][start%chunkRowCount:][:end-start]
}

// getHalfRandomizers returns s_i/2 for input rows [start, end), which lie in one chunk.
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
	if s.hasFailed.Load() {
		clear(s.getOutputBuffer(int(s.shuffledCount.Load()))) // A partial column shows where the first input rows went.
		if s.shuffledCount.Load() == 0 {
			s.outputA.Discard()
		}
	}
	clear(s.destinations)
	s.proofState.wipe()
	s.destinations, s.chunks = nil, nil
}

package wikstrom

import (
	"context"
	cryptorand "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/platform/parallel"
)

// Errors for a Shuffler that is used out of order.
var (
	ErrConsumed   = errors.New("shuffle: the shuffler's secrets are already consumed")
	ErrIncomplete = errors.New("shuffle: not every input row was added exactly once")
)

// Shuffler shuffles one list once: AddRows for every row, Finish, then Prove.
// Its secrets exist only in memory. It is safe for concurrent use.
type Shuffler struct {
	key      *elgamal.PublicKey
	rowCount int

	// idle ends with the first AddRows, Prove or Discard, which stops Precompute.
	idle    context.Context
	endIdle context.CancelFunc

	hasFailed  atomic.Bool
	addedCount atomic.Int64

	// mutex is held for reading while the secrets are in use, and for writing
	// by PreloadLists, Prove and Discard.
	mutex       sync.RWMutex
	permutation []int // π: the output index of each input row. Nil once consumed.
	chunks      []shufflerChunk
	outputOnce  sync.Once
	output      []byte
	proof       []byte
}

type shufflerChunk struct {
	*chunkSecrets
	isAdded        atomic.Bool
	commitmentOnce sync.Once
	inputRows      *elgamal.Block // For PreloadLists. Nil above elgamal.MaxCachedRowCount.
}

// NewShuffler takes up to rowCount rows of secrets out of the pool and draws a
// uniform permutation. It does no group arithmetic.
func (p *Pool) NewShuffler(rowCount int) (*Shuffler, error) {
	if rowCount < 1 {
		return nil, fmt.Errorf("shuffle: rowCount is %d, expected at least 1", rowCount)
	}
	shuffler := &Shuffler{
		key:         p.key,
		rowCount:    rowCount,
		permutation: drawPermutation(rowCount),
		chunks:      make([]shufflerChunk, parallel.CountBlocks(rowCount, ChunkRowCount)),
		proof:       make([]byte, GetProofSize(rowCount)),
	}
	shuffler.idle, shuffler.endIdle = context.WithCancel(context.Background())
	for i, secrets := range p.takeChunks(len(shuffler.chunks)) {
		shuffler.chunks[i].chunkSecrets = secrets
	}
	return shuffler, nil
}

// Precompute computes the secrets that the pool lacked, and then the
// permutation commitment. It is optional, for the time in which the input is
// awaited, and stops once AddRows is called so that it never delays the output.
func (s *Shuffler) Precompute(ctx context.Context) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if s.permutation == nil {
		return ErrConsumed
	}
	idle, cancel := context.WithCancel(s.idle)
	defer cancel()
	defer context.AfterFunc(ctx, cancel)()
	table := s.key.GetBaseTable(s.rowCount)
	// Both steps fail only when idle is cancelled.
	_ = forEachChunk(idle, s.rowCount, func(space *workspace, start, end int) error {
		s.getChunk(start).fillFactors(space, table, end-start)
		return nil
	})
	s.outputOnce.Do(s.allocateOutput)
	_ = s.commitToPermutation(idle)
	return ctx.Err()
}

// allocateOutput allocates what AddRows fills, and writes to it, so that
// Precompute takes the page faults.
func (s *Shuffler) allocateOutput() {
	s.output = make([]byte, s.rowCount*elgamal.RowSize)
	// Neither the context nor the callback can fail.
	_ = parallel.ForBlocks(context.Background(), s.rowCount, ChunkRowCount, func(_, start, end int) error {
		clear(s.output[start*elgamal.RowSize : end*elgamal.RowSize])
		if chunk := s.getChunk(start); s.rowCount <= elgamal.MaxCachedRowCount {
			chunk.inputRows = elgamal.AcquireBlock()
			clear(chunk.inputRows.GetRows(0, end-start))
		}
		return nil
	})
}

func (s *Shuffler) getChunk(row int) *shufflerChunk { return &s.chunks[row/ChunkRowCount] }

// AddRows shuffles the input rows from index firstRow on, in the calling
// goroutine. firstRow is a multiple of ChunkRowCount, and rows holds whole
// chunks or ends the list. Calls may be concurrent and in any order. A
// non-canonical point gives an *elgamal.InvalidRowError. After any error, Finish fails.
func (s *Shuffler) AddRows(firstRow int, rows []byte) error {
	s.endIdle()
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	err := s.addChunks(firstRow, rows)
	if err != nil {
		s.hasFailed.Store(true)
	}
	return err
}

func (s *Shuffler) addChunks(firstRow int, rows []byte) error {
	if s.permutation == nil {
		return ErrConsumed
	}
	count := len(rows) / elgamal.RowSize
	if len(rows)%elgamal.RowSize != 0 || firstRow < 0 || firstRow%ChunkRowCount != 0 || count > s.rowCount-firstRow ||
		(count%ChunkRowCount != 0 && firstRow+count != s.rowCount) {
		return fmt.Errorf("shuffle: %d bytes at firstRow %d are not whole chunks of a list of %d rows", len(rows), firstRow, s.rowCount)
	}
	s.outputOnce.Do(s.allocateOutput)
	space := workspaces.Get().(*workspace)
	defer releaseWorkspace(space)
	for data := range slices.Chunk(rows, ChunkRowCount*elgamal.RowSize) {
		if err := s.addChunk(space, firstRow, data); err != nil {
			return err
		}
		firstRow += ChunkRowCount
	}
	return nil
}

// addChunk computes E'_π(j) = E_j + ρ_j K for the rows of one chunk.
func (s *Shuffler) addChunk(space *workspace, firstRow int, data []byte) error {
	chunk, count := s.getChunk(firstRow), len(data)/elgamal.RowSize
	if chunk.isAdded.Swap(true) {
		return fmt.Errorf("%w: row %d is repeated", ErrIncomplete, firstRow)
	}
	chunk.fillFactors(space, s.key.GetBaseTable(s.rowCount), count)
	if err := elgamal.DecodeRows(&space.points, firstRow, data); err != nil {
		return err
	}
	if chunk.inputRows != nil {
		space.points.Store(chunk.inputRows.GetRows(0, count))
	}
	points, encodings := chunk.rows.GetRows(0, count), space.buffer.Resize(len(data))
	space.operand.Load(points, elgamal.ColumnCount)
	space.operand.Add(&space.operand, &space.points)
	space.operand.Encode(encodings)
	space.operand.Store(points)
	for j, destination := range s.permutation[firstRow:][:count] {
		copy(s.output[destination*elgamal.RowSize:], encodings[j*elgamal.RowSize:][:elgamal.RowSize])
	}
	clear(encodings) // Output rows in input order would reveal the permutation.
	s.addedCount.Add(int64(count))
	return nil
}

// checkComplete requires s.mutex.
func (s *Shuffler) checkComplete() error {
	if s.permutation == nil {
		return ErrConsumed
	}
	if s.hasFailed.Load() || s.addedCount.Load() != int64(s.rowCount) {
		return ErrIncomplete
	}
	return nil
}

// Finish returns the output list, if every row was added exactly once.
func (s *Shuffler) Finish() ([]byte, error) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if err := s.checkComplete(); err != nil {
		return nil, err
	}
	return s.output, nil
}

// PreloadLists has the effect of Preload on both lists, without decoding. It is
// optional, between Finish and Prove. input must hold exactly the bytes given
// to AddRows, and output those that Finish returned.
func (s *Shuffler) PreloadLists(input, output *elgamal.List) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	err := errors.Join(s.checkComplete(), input.CheckRowCount(s.rowCount), output.CheckRowCount(s.rowCount))
	if err != nil || s.chunks[0].inputRows == nil {
		return err
	}
	inputBlocks, outputBlocks := make([]*elgamal.Block, len(s.chunks)), make([]*elgamal.Block, len(s.chunks))
	for i := range s.chunks {
		inputBlocks[i], s.chunks[i].inputRows, outputBlocks[i] = s.chunks[i].inputRows, nil, elgamal.AcquireBlock()
	}
	// Neither the context nor the callback can fail.
	_ = parallel.ForBlocks(context.Background(), s.rowCount, ChunkRowCount, func(_, start, end int) error {
		for j, destination := range s.permutation[start:end] {
			row := destination % ChunkRowCount
			copy(outputBlocks[destination/ChunkRowCount].GetRows(row, row+1), s.getChunk(start).rows.GetRows(j, j+1))
		}
		return nil
	})
	input.SetCache(inputBlocks)
	output.SetCache(outputBlocks)
	return nil
}

// Discard wipes the secrets. It waits for running calls and may be called repeatedly.
func (s *Shuffler) Discard() {
	s.endIdle()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.wipeSecrets()
}

func (s *Shuffler) wipeSecrets() {
	clear(s.permutation)
	for i := range s.chunks {
		s.chunks[i].wipe()
		elgamal.ReleaseBlocks(s.chunks[i].inputRows)
	}
	s.permutation, s.chunks, s.output, s.proof = nil, nil, nil, nil
}

// drawPermutation is a Fisher-Yates shuffle with unbiased indexes from the system CSPRNG.
func drawPermutation(rowCount int) []int {
	var source systemSource
	defer clear(source.buffer[:])
	return rand.New(&source).Perm(rowCount)
}

// systemSource is the system CSPRNG as a buffered source for math/rand/v2.
type systemSource struct {
	buffer [4096]byte
	unread []byte
}

func (s *systemSource) Uint64() uint64 {
	if len(s.unread) == 0 {
		s.unread = s.buffer[:]
		cryptorand.Read(s.unread)
	}
	value := binary.LittleEndian.Uint64(s.unread)
	s.unread = s.unread[8:]
	return value
}

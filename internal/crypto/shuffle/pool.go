package shuffle

import (
	"context"
	"slices"
	"sync"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/bayergroth"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/blockpool"
	"petrel.example/petrel/internal/platform/parallel"
)

// chunkRowCount is the number of rows in a full padChunk.
const chunkRowCount = group.BlockPointCount

// padChunk holds the pads of consecutive input rows. It belongs to one Pool or one Shuffler.
type padChunk struct {
	rowCount int

	mutex           sync.Mutex // Held by fillColumn and wipe.
	isWiped         bool
	halfRandomizers []group.Scalar // s_i/2. Nil until a column is filled.
	// columns[j] is nil, then holds half of each pad s_i·K_j, and then the output points. Adding a
	// double saves a square root. Output points in input order are secret too: they reveal the permutation.
	columns [elgamal.ColumnCount][]group.CompactPoint
}

// fillColumn computes the pads of one column, unless it has done so before. It overwrites points.
func (c *padChunk) fillColumn(points *group.Matrix, table *group.BaseTable, column int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isWiped || c.columns[column] != nil {
		return
	}
	if c.halfRandomizers == nil {
		c.halfRandomizers = batch.DrawScalars(c.rowCount)
	}
	points.VarTimeMultiplyBases(table.Slice(column, column+1), c.halfRandomizers)
	c.columns[column] = blockpool.Acquire[group.CompactPoint]()
	points.Store(c.columns[column][:c.rowCount])
}

func (c *padChunk) wipe() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isWiped = true
	clear(c.halfRandomizers)
	for _, block := range c.columns {
		if block != nil {
			clear(block[:c.rowCount])
			blockpool.Release(block)
		}
	}
	clear(c.columns[:])
}

// fillChunks computes the missing pads of chunks, column by column: a shuffler
// needs them in that order, and the table of one base fits the L2 cache.
func fillChunks(ctx context.Context, table *group.BaseTable, chunks []*padChunk) error {
	return batch.ForEachTask(ctx, elgamal.ColumnCount*len(chunks), func(space *batch.Workspace, task int) error {
		chunks[task%len(chunks)].fillColumn(&space.Points, table, task/len(chunks))
		return nil
	})
}

// Pool holds precomputed pads for one key, at 672 bytes a row. No pad is used
// twice. A Pool is safe for concurrent use.
type Pool struct {
	key      *elgamal.PublicKey
	mutex    sync.Mutex
	isClosed bool
	chunks   []*padChunk // Of chunkRowCount rows each, possibly with missing columns.
}

// NewPool returns an empty pool.
func NewPool(key *elgamal.PublicKey) *Pool { return &Pool{key: key} }

// Close releases the pads. The pool keeps none afterwards.
func (p *Pool) Close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, chunk := range p.chunks {
		chunk.wipe()
	}
	p.chunks, p.isClosed = nil, true
}

// Grow precomputes the pads that the pool lacks for the rows of part and the generators of its
// proof. It makes no exchange. Finished work survives cancellation.
func (p *Pool) Grow(ctx context.Context, part partition.Part) error {
	if err := p.GrowPads(ctx, part.CountRows(part.Index)); err != nil {
		return err
	}
	return bayergroth.PrecomputeConstants(ctx, part)
}

// GrowPads is Grow for only the pads of rowCount rows.
func (p *Pool) GrowPads(ctx context.Context, rowCount int) error {
	p.mutex.Lock()
	count := parallel.CountBlocks(rowCount, chunkRowCount)
	if p.isClosed {
		count = 0
	}
	for len(p.chunks) < count {
		p.chunks = append(p.chunks, &padChunk{rowCount: chunkRowCount})
	}
	chunks := slices.Clone(p.chunks[:count])
	p.mutex.Unlock()
	return fillChunks(ctx, p.key.GetBaseTable(rowCount), chunks)
}

// takeChunks removes the chunks for rowCount rows from the pool, and adds empty ones if it has too few.
func (p *Pool) takeChunks(rowCount int) []*padChunk {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	chunks := make([]*padChunk, parallel.CountBlocks(rowCount, chunkRowCount))
	takenCount := copy(chunks, p.chunks)
	p.chunks = slices.Delete(p.chunks, 0, takenCount)
	for i := takenCount; i < len(chunks); i++ {
		chunks[i] = &padChunk{rowCount: min(chunkRowCount, rowCount-i*chunkRowCount)}
	}
	return chunks
}

// returnChunks undoes takeChunks. No pad of chunks may have been used.
func (p *Pool) returnChunks(chunks []*padChunk) {
	if last := len(chunks) - 1; last >= 0 && chunks[last].rowCount < chunkRowCount {
		chunks[last].wipe()
		chunks = chunks[:last]
	}
	p.mutex.Lock()
	p.chunks = slices.Insert(p.chunks, 0, chunks...)
	isClosed := p.isClosed
	if p.mutex.Unlock(); isClosed {
		p.Close()
	}
}

package wikstrom

import (
	"context"
	"slices"
	"sync"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/platform/parallel"
)

// multiples holds one secret scalar x for each row of a chunk, and the point
// (x/2)G, because encoding the double of a point needs no square root.
type multiples struct {
	scalars []group.Scalar
	points  []group.CompactPoint
}

func (m *multiples) fill(space *workspace, table *group.BaseTable, rowCount int) {
	m.scalars, m.points = batch.DrawScalars(rowCount), make([]group.CompactPoint, rowCount)
	space.points.VarTimeMultiplyBases(table.Slice(0, 1), m.scalars)
	space.points.Store(m.points)
	for i := range m.scalars {
		m.scalars[i].Add(&m.scalars[i], &m.scalars[i])
	}
}

// chunkSecrets holds the secrets of up to ChunkRowCount rows that depend on
// neither the input, nor its size, nor the permutation.
type chunkSecrets struct {
	factorsOnce, blindsOnce sync.Once

	factors []group.Scalar // ρ_j, by input row.
	// rows holds ρ_j K, until the shuffler adds E_j. Output rows in input order
	// are secret too: they reveal the permutation.
	rows *elgamal.Block

	commitmentBlinds multiples // r_j, by input row.
	chainBlinds      multiples // R_i, by output row.
	nonceBlinds      multiples // W_i, by output row.

	rowNonces []group.Scalar // ω'_i, by output row.
}

// fillFactors computes the secrets that the output list needs, unless they exist.
func (c *chunkSecrets) fillFactors(space *workspace, table *group.BaseTable, rowCount int) {
	c.factorsOnce.Do(func() {
		c.factors, c.rows = batch.DrawScalars(rowCount), elgamal.AcquireBlock()
		space.points.VarTimeMultiplyBases(table, c.factors)
		space.points.Store(c.rows.GetRows(0, rowCount))
	})
}

// fillBlinds computes the secrets that only the proof needs, unless they exist.
func (c *chunkSecrets) fillBlinds(space *workspace, table *group.BaseTable, rowCount int) {
	c.blindsOnce.Do(func() {
		c.rowNonces = batch.DrawScalars(rowCount)
		for _, blinds := range []*multiples{&c.commitmentBlinds, &c.chainBlinds, &c.nonceBlinds} {
			blinds.fill(space, table, rowCount)
		}
	})
}

func (c *chunkSecrets) wipe() {
	for _, secrets := range []*multiples{&c.commitmentBlinds, &c.chainBlinds, &c.nonceBlinds} {
		clear(secrets.scalars)
		clear(secrets.points)
	}
	clear(c.rowNonces)
	clear(c.factors)
	if c.rows != nil {
		clear(c.rows[:])
		elgamal.ReleaseBlocks(c.rows)
		c.rows = nil
	}
}

// Pool holds precomputed per-row secrets for one key, about 1 kB a row. Each
// secret leaves the pool once. A Pool is safe for concurrent use.
type Pool struct {
	key    *elgamal.PublicKey
	mutex  sync.Mutex
	chunks []*chunkSecrets
}

// NewPool returns an empty pool.
func NewPool(key *elgamal.PublicKey) *Pool { return &Pool{key: key} }

// Grow precomputes what the pool and the generator cache lack for rowCount
// rows. Finished work survives cancellation.
func (p *Pool) Grow(ctx context.Context, rowCount int) error {
	p.mutex.Lock()
	missingCount := max(0, parallel.CountBlocks(rowCount, ChunkRowCount)-len(p.chunks))
	p.mutex.Unlock()
	table := p.key.GetBaseTable(rowCount)
	err := forEachChunk(ctx, missingCount*ChunkRowCount, func(space *workspace, _, _ int) error {
		chunk := new(chunkSecrets)
		chunk.fillFactors(space, table, ChunkRowCount)
		chunk.fillBlinds(space, table, ChunkRowCount)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.chunks = append(p.chunks, chunk)
		return nil
	})
	if err != nil {
		return err
	}
	getHalfChainTable()
	return GrowGenerators(ctx, rowCount)
}

// takeChunks removes count chunks from the pool. Those that it lacks are unfilled.
func (p *Pool) takeChunks(count int) []*chunkSecrets {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	chunks := make([]*chunkSecrets, count)
	takenCount := copy(chunks, p.chunks)
	p.chunks = slices.Delete(p.chunks, 0, takenCount)
	for i := takenCount; i < count; i++ {
		chunks[i] = new(chunkSecrets)
	}
	return chunks
}

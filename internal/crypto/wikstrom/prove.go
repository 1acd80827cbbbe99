package wikstrom

import (
	"bytes"
	"context"
	"fmt"
	"sync"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/group"
)

// getHalfChainTable returns the fixed-base table of H/2.
var getHalfChainTable = sync.OnceValue(func() *group.BaseTable {
	const expectedRowCount = 1 << 16
	half := group.HalveScalar(new(group.Scalar), batch.NewScalar(1))
	return group.NewBaseTable([]*group.Point{batch.MultiplyPoint(half, chainGenerator)}, expectedRowCount)
})

// witness holds the secrets that depend on the per-row challenges.
type witness struct {
	permuted []group.Scalar // u'_i, where u'_π(j) = u_j.
	products []group.Scalar // products[i] = U_i-1 = u'_0 ... u'_i-1, for i from 0 to N.
	// The values behind s_1 to s_4: Σ r_j, R_N-1, Σ u_j r_j and Σ u_j ρ_j.
	totals [finalResponseCount]group.Scalar
	nonces []group.Scalar // ω_1 to ω_4.
}

func newWitness(rowCount int) *witness {
	return &witness{
		permuted: make([]group.Scalar, rowCount),
		products: make([]group.Scalar, rowCount+1),
		nonces:   batch.DrawScalars(finalResponseCount),
	}
}

func (w *witness) wipe() {
	for _, scalars := range [][]group.Scalar{w.permuted, w.products, w.totals[:], w.nonces} {
		clear(scalars)
	}
}

// Prove returns the proof for the finished shuffle. It wipes the secrets, also on failure.
func (s *Shuffler) Prove(ctx context.Context, statement Statement) ([]byte, error) {
	s.endIdle()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defer s.wipeSecrets()
	if err := s.checkComplete(); err != nil {
		return nil, err
	}
	if statement.RowCount != s.rowCount {
		return nil, fmt.Errorf("shuffle: statement has RowCount %d, expected %d", statement.RowCount, s.rowCount)
	}
	challenger := newChallenger(s.key, statement, bytes.NewReader(s.proof))
	secrets := newWitness(s.rowCount)
	defer secrets.wipe()

	if err := s.commitToPermutation(ctx); err != nil {
		return nil, err
	}
	rowSeed, err := challenger.deriveRowSeed()
	if err != nil {
		return nil, err
	}
	if err := s.computeWitness(ctx, secrets, &rowSeed); err != nil {
		return nil, err
	}
	if err := s.writeChain(ctx, secrets); err != nil {
		return nil, err
	}
	if err := s.writeNoncePoints(ctx, secrets); err != nil {
		return nil, err
	}
	challenge, err := challenger.deriveChallenge()
	if err != nil {
		return nil, err
	}
	if err := s.writeResponses(ctx, secrets, challenge); err != nil {
		return nil, err
	}
	return s.proof, nil
}

// commitToPermutation writes C_j = r_j G + H_π(j) for the chunks that lack it.
func (s *Shuffler) commitToPermutation(ctx context.Context) error {
	generators, err := getRowGenerators(ctx, s.rowCount)
	if err != nil {
		return err
	}
	table := s.key.GetBaseTable(s.rowCount)
	return forEachChunk(ctx, s.rowCount, func(space *workspace, start, end int) error {
		chunk, count := s.getChunk(start), end-start
		chunk.commitmentOnce.Do(func() {
			chunk.fillBlinds(space, table, count)
			points := chunk.commitmentBlinds.points[:count]
			space.points.Load(points, 1)
			space.points.Double(&space.points)
			for j, destination := range s.permutation[start:end] {
				points[j] = generators[destination]
			}
			space.operand.Load(points, 1)
			space.operand.Add(&space.operand, &space.points)
			space.operand.Encode(s.proof[start*commitmentSize : end*commitmentSize])
		})
		return nil
	})
}

func (s *Shuffler) computeWitness(ctx context.Context, secrets *witness, rowSeed *fiatshamir.Seed) error {
	var mutex sync.Mutex
	err := forEachChunk(ctx, s.rowCount, func(_ *workspace, start, end int) error {
		chunk := s.getChunk(start)
		var blindSum, weightedBlindSum, weightedFactorSum group.Scalar
		for j, destination := range s.permutation[start:end] {
			challenge := &secrets.permuted[destination]
			*challenge = rowSeed.DeriveWeight(start + j)
			blindSum.Add(&blindSum, &chunk.commitmentBlinds.scalars[j])
			addProduct(&weightedBlindSum, challenge, &chunk.commitmentBlinds.scalars[j])
			addProduct(&weightedFactorSum, challenge, &chunk.factors[j])
		}
		mutex.Lock()
		defer mutex.Unlock()
		secrets.totals[0].Add(&secrets.totals[0], &blindSum)
		secrets.totals[2].Add(&secrets.totals[2], &weightedBlindSum)
		secrets.totals[3].Add(&secrets.totals[3], &weightedFactorSum)
		return nil
	})
	if err != nil {
		return err
	}
	secrets.totals[1] = s.getChainBlind(s.rowCount - 1)
	return nil
}

// getChainBlind returns R_row. R_-1 is 0.
func (s *Shuffler) getChainBlind(row int) group.Scalar {
	if row < 0 {
		return group.Scalar{}
	}
	return s.getChunk(row).chainBlinds.scalars[row%ChunkRowCount]
}

// writeChain writes Ĉ_i = R_i G + U_i H and T̂_i = W_i G + ω'_i U_i-1 H.
//
// These are the published Ĉ_i = r̂_i G + u'_i Ĉ_i-1 and T̂_i = ω̂_i G + ω'_i Ĉ_i-1
// for the uniform values r̂_i = R_i - u'_i R_i-1 and ω̂_i = W_i - ω'_i R_i-1.
func (s *Shuffler) writeChain(ctx context.Context, secrets *witness) error {
	secrets.products[0] = *batch.NewScalar(1)
	for i := range secrets.permuted {
		secrets.products[i+1].Multiply(&secrets.products[i], &secrets.permuted[i])
	}
	table, chain := getHalfChainTable(), s.proof[newLayout(s.rowCount).chain:]
	return forEachChunk(ctx, s.rowCount, func(space *workspace, start, end int) error {
		chunk, count := s.getChunk(start), end-start
		commitHalves := func(halves *group.Matrix, blinds *multiples, values []group.Scalar) {
			halves.VarTimeMultiplyBases(table, values)
			space.joined.Load(blinds.points[:count], 1)
			halves.Add(halves, &space.joined)
		}
		values := space.scalars[:count]
		defer clear(values)
		for i := range values {
			values[i].Multiply(&chunk.rowNonces[i], &secrets.products[start+i])
		}
		commitHalves(&space.points, &chunk.chainBlinds, secrets.products[start+1:end+1])
		commitHalves(&space.operand, &chunk.nonceBlinds, values)
		space.joined.JoinColumns(&space.points, &space.operand)
		space.joined.EncodeDoubled(chain[start*chainEntrySize : end*chainEntrySize])
		return nil
	})
}

// writeNoncePoints writes
//
//	T_1 = ω_1 G,  T_2 = ω_2 G,  T_3 = ω_3 G + Σ ω'_i H_i,  T_4 = Σ ω'_i E'_i - ω_4 K.
func (s *Shuffler) writeNoncePoints(ctx context.Context, secrets *witness) error {
	generators, err := getRowGenerators(ctx, s.rowCount)
	if err != nil {
		return err
	}
	generatorSum, err := varTimeSumChunks(ctx, s.rowCount, sumShape{columnCount: 1, scalarBits: group.FullScalarBits},
		func(space *workspace, start, end int) ([]group.Scalar, error) {
			space.points.Load(generators[start:end], 1)
			return s.getChunk(start).rowNonces[:end-start], nil
		})
	if err != nil {
		return err
	}
	outputSums, err := s.varTimeSumOutputRows(ctx)
	if err != nil {
		return err
	}
	points := []*group.Point{
		batch.MultiplyGenerator(&secrets.nonces[0]),
		batch.MultiplyGenerator(&secrets.nonces[1]),
		batch.AddPoints(batch.MultiplyGenerator(&secrets.nonces[2]), generatorSum[0]),
	}
	for column, base := range s.key.GetBases() {
		points = append(points, batch.SubtractPoints(outputSums[column], batch.MultiplyPoint(&secrets.nonces[3], base)))
	}
	copy(s.proof[newLayout(s.rowCount).noncePoints:], batch.EncodePoints(points...))
	return nil
}

// varTimeSumOutputRows returns Σ ω'_i E'_i, in the order i = π(j). The nonces index memory.
func (s *Shuffler) varTimeSumOutputRows(ctx context.Context) ([]*group.Point, error) {
	nonces := make([]group.Scalar, s.rowCount)
	defer clear(nonces)
	return varTimeSumChunks(ctx, s.rowCount, sumShape{columnCount: elgamal.ColumnCount, scalarBits: group.FullScalarBits},
		func(space *workspace, start, end int) ([]group.Scalar, error) {
			for j, destination := range s.permutation[start:end] {
				nonces[start+j] = s.getChunk(destination).rowNonces[destination%ChunkRowCount]
			}
			space.points.Load(s.getChunk(start).rows.GetRows(0, end-start), elgamal.ColumnCount)
			return nonces[start:end], nil
		})
}

// writeResponses writes s_1 to s_4, each a nonce plus c times its total, and
//
//	s'_i = ω'_i + c u'_i,  ŝ_i = ω̂_i + c r̂_i = W_i + c R_i - s'_i R_i-1.
func (s *Shuffler) writeResponses(ctx context.Context, secrets *witness, challenge *group.Scalar) error {
	offsets := newLayout(s.rowCount)
	for k, response := range secrets.nonces {
		addProduct(&response, challenge, &secrets.totals[k])
		copy(s.proof[offsets.finalResponses:][k*group.ScalarSize:], response.Bytes())
	}
	return forEachChunk(ctx, s.rowCount, func(_ *workspace, start, end int) error {
		chunk := s.getChunk(start)
		for i := range end - start {
			rowResponse, chainResponse := chunk.rowNonces[i], chunk.nonceBlinds.scalars[i]
			previousBlind := s.getChainBlind(start + i - 1)
			addProduct(&rowResponse, challenge, &secrets.permuted[start+i])
			addProduct(&chainResponse, challenge, &chunk.chainBlinds.scalars[i])
			addProduct(&chainResponse, &rowResponse, previousBlind.Negate(&previousBlind))
			entry := s.proof[offsets.rowResponses:][(start+i)*rowResponsesSize:]
			copy(entry, chainResponse.Bytes())
			copy(entry[group.ScalarSize:], rowResponse.Bytes())
		}
		return nil
	})
}

// addProduct sets sum = sum + left*right.
func addProduct(sum, left, right *group.Scalar) {
	var product group.Scalar
	sum.Add(sum, product.Multiply(left, right))
}

package shuffle

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/bayergroth"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/platform/parallel"
)

// proofState is what a Shuffler prepares before it knows the chain.
type proofState struct {
	// These serve every proof.
	sources     []uint32 // The input index of each output row.
	output      [bayergroth.ColumnCount][]group.CompactPoint
	inputColumn encodedColumn // Memory for one column of the input projection.
	inputHashA  [32]byte
	hasColumnA  bool // Whether inputHashA and output[0] are set.

	// These serve one proof, and are nil until the next is prepared.
	prover  *bayergroth.Prover
	columnB encodedColumn
}

func (p *proofState) wipe() {
	clear(p.sources)
	if p.prover != nil {
		p.prover.Discard()
	}
	*p = proofState{}
}

// prepareProof fills what is missing and possible in s.proofState.
func (s *Shuffler) prepareProof(ctx context.Context) (err error) {
	state := &s.proofState
	if state.sources == nil {
		state.sources, state.inputColumn = invertPermutation(s.destinations), allocateResident[byte](s.rowCount*group.PointSize)
		for column := range state.output {
			state.output[column] = allocateResident[group.CompactPoint](s.rowCount)
		}
	}
	if state.prover == nil {
		if state.prover, err = bayergroth.NewProver(ctx, state.sources); err != nil {
			return err
		}
		state.columnB = allocateResident[byte](s.rowCount * group.PointSize)
	}
	if !state.hasColumnA && s.shuffledCount.Load() > 0 {
		err = s.recoverInputA(ctx)
		state.hasColumnA = err == nil
	}
	return err
}

func invertPermutation(permutation []uint32) []uint32 {
	inverse := make([]uint32, len(permutation))
	// Neither the context nor the callback can fail.
	_ = parallel.ForBlocks(context.Background(), len(permutation), 1<<13, func(_, start, end int) error {
		for i := start; i < end; i++ {
			inverse[permutation[i]] = uint32(i)
		}
		return nil
	})
	return inverse
}

// Prove projects the shuffle under the weights of chain, and proves it as the stage of
// operator at position. The caller must have checked that chain contains that stage.
// Every call uses fresh randomness, so it may be repeated for other chains, also after a
// cancelled call.
//
// Except at the last position, Prove passes column B of the output projection to
// publishB as soon as it exists. publishB may keep the column but not modify it. It
// runs concurrently with the rest of the proof, and Prove waits for it.
//
// The output projection is computed from the points that ShuffleColumn returned, so it
// is a public function of them. The input projection is computed backwards from it, so
// the statement is true whatever the predecessor sent or claims.
func (s *Shuffler) Prove(ctx context.Context, chain Chain, position, operator int, publishB func(column []byte) error) (input, output Projection, proof []byte, err error) {
	err = s.useSecrets(ctx, func(ctx context.Context) error {
		if err := s.checkProvable(chain, position); err != nil {
			return err
		}
		s.proofMutex.Lock()
		defer s.proofMutex.Unlock()
		if err := s.prepareProof(ctx); err != nil {
			return err
		}
		input, output, proof, err = s.provePrepared(ctx, newProjectedChain(s.pool.key, chain), position, operator, publishB)
		return err
	})
	if err != nil {
		return Projection{}, Projection{}, nil, err
	}
	return input, output, proof, nil
}

func (s *Shuffler) checkProvable(chain Chain, position int) error {
	switch {
	case s.hasFailed.Load():
		return ErrConsumed
	case s.shuffledCount.Load() != elgamal.ColumnCount:
		return ErrColumnOrder
	case chain.RowCount != s.rowCount:
		return fmt.Errorf("shuffle: the chain has %d rows, expected the shuffler's %d", chain.RowCount, s.rowCount)
	}
	return chain.checkPosition(position)
}

func (s *Shuffler) provePrepared(ctx context.Context, chain *projectedChain, position, operator int, publishB func([]byte) error) (input, output Projection, proof []byte, err error) {
	state := &s.proofState
	prover, columnB := state.prover, state.columnB
	state.prover, state.columnB = nil, nil
	defer prover.Discard()

	// One core builds the table of Y_c/2 while the others start on the projection.
	getHalfKeyTable := sync.OnceValue(func() *group.BaseTable {
		halfKey := batch.MultiplyPoint(group.HalveScalar(new(group.Scalar), batch.NewScalar(1)), chain.projectedKey)
		return group.NewBaseTable([]*group.Point{halfKey}, s.rowCount)
	})
	if position > 1 {
		go getHalfKeyTable()
	}
	if err := s.projectOutput(ctx, chain.weights, columnB); err != nil {
		return input, output, nil, err
	}

	tasks, ctx := errgroup.WithContext(ctx)
	if position < chain.Length {
		tasks.Go(func() error { return publishB(columnB) })
		output = Projection{A: s.outputHashA, B: contenthash.Sum(columnB)}
	}
	tasks.Go(func() (err error) {
		if position > 1 {
			input.A = state.inputHashA
			if input.B, err = s.recoverInputB(ctx, getHalfKeyTable()); err != nil {
				return err
			}
		}
		if err := doublePoints(ctx, state.output[1]); err != nil {
			return err
		}
		proof, err = prover.Prove(ctx, chain.newStatement(position, operator, input, output), bayergroth.Witness{
			Output: state.output,
			GetRandomizer: func(row int) *group.Scalar {
				source := int(state.sources[row])
				return &s.getRandomizers(source, source+1)[0]
			},
		})
		return err
	})
	err = tasks.Wait()
	return input, output, proof, err
}

// projectOutput writes column B of the output projection to columnB, and leaves the
// halves of its points in s.proofState.output[1].
func (s *Shuffler) projectOutput(ctx context.Context, weights *weights, columnB encodedColumn) error {
	return batch.ForEachBlock(ctx, s.rowCount, func(space *batch.Workspace, start, end int) error {
		columns, encodings := space.GetMatrices(elgamal.KeyCount), space.Buffer.Resize((end-start)*group.PointSize)
		for j, column := range columns {
			column.Load(s.getPoints(j+1, start, end), 1)
		}
		weights.projectHalves(&space.Points, columns)
		space.Points.EncodeDoubled(encodings)
		columnB.scatterRows(encodings, s.destinations[start:end])
		space.Points.Store(space.Block[:end-start])
		scatterPoints(s.proofState.output[1], space.Block[:], s.destinations[start:end])
		return nil
	})
}

// recoverInputA hashes column A of the input projection, A_i = A'_destination(i) - s_i·G,
// and copies column A of the output to s.proofState.output[0].
func (s *Shuffler) recoverInputA(ctx context.Context) error {
	state, table := &s.proofState, s.pool.key.GetBaseTable(s.rowCount).Slice(0, 1)
	err := batch.ForEachBlock(ctx, s.rowCount, func(space *batch.Workspace, start, end int) error {
		scatterPoints(state.output[0], s.getPoints(0, start, end), s.destinations[start:end])
		s.removePads(space, state.output[0], table, start, end).Encode(state.inputColumn.getRows(start, end))
		return nil
	})
	if err == nil {
		state.inputHashA = contenthash.Sum(state.inputColumn)
	}
	return err
}

// recoverInputB hashes column B of the input projection, B_i = B'_destination(i) - s_i·Y_c.
// It works on the halves that projectOutput left.
func (s *Shuffler) recoverInputB(ctx context.Context, halfKeyTable *group.BaseTable) ([32]byte, error) {
	state := &s.proofState
	err := batch.ForEachBlock(ctx, s.rowCount, func(space *batch.Workspace, start, end int) error {
		s.removePads(space, state.output[1], halfKeyTable, start, end).EncodeDoubled(state.inputColumn.getRows(start, end))
		return nil
	})
	if err != nil {
		return [32]byte{}, err
	}
	return contenthash.Sum(state.inputColumn), nil
}

// removePads returns output[destination(i)] - s_i·base for input rows i in [start, end).
func (s *Shuffler) removePads(space *batch.Workspace, output []group.CompactPoint, base *group.BaseTable, start, end int) *group.Matrix {
	// A loop of plain copies lets the cache misses overlap.
	for i, destination := range s.destinations[start:end] {
		space.Block[i] = output[destination]
	}
	space.Points.Load(space.Block[:end-start], 1)
	space.Operand.VarTimeMultiplyBases(base, s.getRandomizers(start, end))
	space.Points.Subtract(&space.Points, &space.Operand)
	return &space.Points
}

func scatterPoints(target, source []group.CompactPoint, destinations []uint32) {
	for i, destination := range destinations {
		target[destination] = source[i]
	}
}

func doublePoints(ctx context.Context, points []group.CompactPoint) error {
	return batch.ForEachBlock(ctx, len(points), func(space *batch.Workspace, start, end int) error {
		space.Points.Load(points[start:end], 1)
		space.Points.Double(&space.Points)
		space.Points.Store(points[start:end])
		return nil
	})
}

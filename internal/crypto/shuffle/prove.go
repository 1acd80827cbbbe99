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
	sources []uint32 // The input index of each output row.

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

// prepareProof fills what is missing in s.proofState.
func (s *Shuffler) prepareProof(ctx context.Context) (err error) {
	state := &s.proofState
	if state.sources == nil {
		state.sources = invertPermutation(s.destinations)
	}
	if state.prover == nil {
		if state.prover, err = bayergroth.NewProver(ctx, state.sources); err != nil {
			return err
		}
		state.columnB = allocateResident[byte](s.rowCount * group.PointSize)
	}
	return nil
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

// ProofRequest asks for the proof of the stage of Operator at Position in Chain.
type ProofRequest struct {
	Chain              Chain
	Position, Operator int
	// PublishB receives column B of the output projection as soon as it exists, except at the
	// last position. It may keep the column but not modify it.
	PublishB func(column []byte) error
	// PublishHint, if set at position 1, receives the column of a Hint. It must not keep it.
	PublishHint func(column []byte) error
}

// Proof is a proof of shuffle with its projections, which are zero or nil at the ends of the chain.
type Proof struct {
	Data                      []byte
	Input, Output             Projection
	InputPoints, OutputPoints *DecodedProjection
}

// Prove projects the shuffle under the weights of the chain, and proves it. The caller must
// have checked that the chain contains this shuffle. Every call uses fresh randomness, so it
// may be repeated for other chains, also after a cancelled call. The functions of request run
// concurrently with the rest of the proof, and Prove waits for them.
//
// The output projection is computed from the points that ShuffleColumn returned, so it is a
// public function of them. Column A of the input projection is the one that was consumed, and
// column B is computed backwards from the output projection. So the statement is true whatever
// the predecessor sent or claims.
func (s *Shuffler) Prove(ctx context.Context, request ProofRequest) (proof *Proof, err error) {
	err = s.useSecrets(ctx, func(ctx context.Context) error {
		if err := s.checkProvable(request.Chain, request.Position); err != nil {
			return err
		}
		s.proofMutex.Lock()
		defer s.proofMutex.Unlock()
		if err := s.prepareProof(ctx); err != nil {
			return err
		}
		proof, err = s.provePrepared(ctx, request)
		return err
	})
	return proof, err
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

func (s *Shuffler) provePrepared(ctx context.Context, request ProofRequest) (_ *Proof, err error) {
	state, chain, proof := &s.proofState, newProjectedChain(s.pool.key, request.Chain), new(Proof)
	prover, columnB, outputB := state.prover, state.columnB, newPointColumn(s.rowCount)
	state.prover, state.columnB = nil, nil
	defer func() {
		if prover.Discard(); err != nil || proof.OutputPoints == nil {
			outputB.Discard()
		}
	}()
	output := &DecodedProjection{[...]*pointColumn{s.outputA, outputB}}

	// One core builds the table of Y_c while the others start on the projection.
	getKeyTable := sync.OnceValue(func() *group.BaseTable {
		return group.NewBaseTable([]*group.Point{chain.projectedKey}, s.rowCount)
	})
	if request.Position > 1 || request.PublishHint != nil {
		go getKeyTable()
	}
	if err := s.projectOutput(ctx, chain.weights, columnB, outputB); err != nil {
		return nil, err
	}

	tasks, ctx := errgroup.WithContext(ctx)
	if request.Position < chain.Length {
		tasks.Go(func() error { return request.PublishB(columnB) })
		proof.Output, proof.OutputPoints = Projection{A: s.outputHashA, B: contenthash.Sum(columnB)}, output
	}
	tasks.Go(func() (err error) {
		if request.Position > 1 {
			inputB := newPointColumn(s.rowCount)
			if err := s.recoverInputB(ctx, getKeyTable(), outputB, inputB); err != nil {
				return err
			}
			proof.Input = Projection{A: s.inputHashA, B: contenthash.Sum(s.getInputBuffer())}
			proof.InputPoints = &DecodedProjection{[...]*pointColumn{s.inputA, inputB}}
		} else if request.PublishHint != nil {
			if err := s.recoverInputB(ctx, getKeyTable(), outputB, nil); err != nil {
				return err
			}
			tasks.Go(func() error { return request.PublishHint(s.getInputBuffer()) })
		}
		if err := s.doublePoints(ctx, outputB); err != nil {
			return err
		}
		proof.Data, err = prover.Prove(ctx, chain.newStatement(request.Position, request.Operator, proof.Input, proof.Output), bayergroth.Witness{
			GetOutput: output.getPoint,
			GetRandomizer: func(row int) (randomizer group.Scalar) {
				source := int(state.sources[row])
				half := &s.getHalfRandomizers(source, source+1)[0]
				return *randomizer.Add(half, half)
			},
		})
		return err
	})
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	return proof, nil
}

// projectOutput writes column B of the output projection to columnB, and the halves of its points to halves.
func (s *Shuffler) projectOutput(ctx context.Context, weights *weights, columnB encodedColumn, halves *pointColumn) error {
	return batch.ForEachBlock(ctx, s.rowCount, func(space *batch.Workspace, start, end int) error {
		columns, encodings := space.GetMatrices(elgamal.KeyCount), space.Buffer.Resize((end-start)*group.PointSize)
		for j, column := range columns {
			column.Load(s.getPoints(j+1, start, end), 1)
		}
		weights.projectHalves(&space.Points, columns)
		space.Points.EncodeDoubled(encodings)
		columnB.scatterRows(encodings, s.destinations[start:end])
		space.Points.Store(space.Block[:end-start])
		scatterPoints(halves, space.Block[:], s.destinations[start:end])
		return nil
	})
}

// recoverInputB computes column B of the input projection, B_i = B'_destination(i) - s_i·Y_c, from
// the halves of B'. It writes the encodings to the input buffer, and the points to inputB unless that is nil.
func (s *Shuffler) recoverInputB(ctx context.Context, keyTable *group.BaseTable, halves, inputB *pointColumn) error {
	encodings := s.getInputBuffer()
	return batch.ForEachBlock(ctx, s.rowCount, func(space *batch.Workspace, start, end int) error {
		// A loop of plain copies lets the cache misses overlap.
		for i, destination := range s.destinations[start:end] {
			space.Block[i] = *halves.At(int(destination))
		}
		space.Points.Load(space.Block[:end-start], 1)
		space.Operand.VarTimeMultiplyBases(keyTable, s.getHalfRandomizers(start, end))
		space.Points.Subtract(&space.Points, &space.Operand)
		space.Points.EncodeDoubled(encodings.getRows(start, end))
		if inputB != nil {
			space.Points.Double(&space.Points)
			space.Points.Store(inputB.Slice(start, end))
		}
		return nil
	})
}

func (s *Shuffler) doublePoints(ctx context.Context, points *pointColumn) error {
	return batch.ForEachBlock(ctx, s.rowCount, func(space *batch.Workspace, start, end int) error {
		space.Points.Load(points.Slice(start, end), 1)
		space.Points.Double(&space.Points)
		space.Points.Store(points.Slice(start, end))
		return nil
	})
}

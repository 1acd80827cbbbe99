package shuffle

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/bayergroth"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
)

// prepareProof does what is missing of the next proof's work that needs no chain. It requires s.proofMutex.
func (s *Shuffler) prepareProof(ctx context.Context) (err error) {
	if s.prover == nil {
		if s.prover, err = bayergroth.NewProver(ctx, s.part, s.routes.sources); err != nil {
			return err
		}
	}
	if s.isShuffled.Load() && s.outputA == nil {
		points, err := decodeColumn(ctx, s.encodedOutputA)
		if err != nil {
			return err
		}
		s.buffers.release(s.encodedOutputA)
		s.outputA, s.encodedOutputA = points, nil
	}
	return nil
}

// takeProver returns a prover that no other call gets.
func (s *Shuffler) takeProver(ctx context.Context) (prover *bayergroth.Prover, err error) {
	s.proofMutex.Lock()
	defer s.proofMutex.Unlock()
	if err := s.prepareProof(ctx); err != nil {
		return nil, err
	}
	prover, s.prover = s.prover, nil
	return prover, nil
}

// ProofRequest asks for the proof of the stage of Operator at Position in Chain.
type ProofRequest struct {
	Chain              Chain
	Position, Operator int
	// PublishB receives the range's rows of column B of the output projection as soon as they exist,
	// except at the last position. It may keep them but not modify them.
	PublishB func(column []byte) error
	// PublishHint, if set at position 1, receives the range's rows of a Hint. It must not keep them.
	PublishHint func(column []byte) error
}

// Proof is a proof of shuffle with its projections, which are zero or nil at the ends of the chain.
// Input and Output are equal in all ranges. Data is the bytes that LocateProof lists.
type Proof struct {
	Data                      []byte
	Input, Output             Projection
	InputPoints, OutputPoints *DecodedProjection
}

// Prove projects the shuffle under the weights of the chain, and proves it. The caller must
// have checked that the chain contains this shuffle. Every call uses fresh randomness, so it
// may be repeated for other chains, also after a cancelled call. The functions of request run
// concurrently with the rest of the proof, and Prove waits for them. part is that of the
// proof's own job, with the same range as the shuffle's.
//
// The output projection is computed from the points that ShuffleColumns wrote, so it is a
// public function of them. Column A of the input projection is the one that was consumed, and
// column B is computed backwards from the output projection. So the statement is true whatever
// the predecessor sent or claims.
func (s *Shuffler) Prove(ctx context.Context, part partition.Part, request ProofRequest) (proof *Proof, err error) {
	err = s.useSecrets(ctx, func(ctx context.Context) error {
		if err := s.checkProvable(part, request); err != nil {
			return err
		}
		prover, err := s.takeProver(ctx)
		if err != nil {
			return err
		}
		defer prover.Discard()
		job := &proofJob{Shuffler: s, ProofRequest: request, chain: newProjectedChain(s.pool.key, request.Chain, part)}
		proof, err = job.createProof(ctx, prover)
		return err
	})
	return proof, err
}

func (s *Shuffler) checkProvable(part partition.Part, request ProofRequest) error {
	switch {
	case !s.isShuffled.Load():
		return ErrNotShuffled
	case request.Chain.RowCount != s.part.RowCount:
		return fmt.Errorf("shuffle: the chain has %d rows, expected the shuffler's %d", request.Chain.RowCount,
			s.part.RowCount)
	case part.RowCount != s.part.RowCount || part.Index != s.part.Index || !slices.Equal(part.Bounds, s.part.Bounds):
		return fmt.Errorf("shuffle: part is range %d of %v, expected the shuffler's range %d of %v",
			part.Index, part.Partition, s.part.Index, s.part.Partition)
	}
	return request.Chain.checkPosition(request.Position)
}

// proofJob is one call of Prove.
type proofJob struct {
	*Shuffler
	ProofRequest
	chain *projectedChain // Its part makes the exchanges.
	proof Proof
	// inputB first holds the halves of column B of the output projection, in input order, which is secret.
	inputB, outputB *pointColumn
	// publications runs the functions of the request.
	publications *errgroup.Group
}

func (j *proofJob) needsInputB() bool { return j.Position > 1 || j.PublishHint != nil }

func (j *proofJob) createProof(ctx context.Context, prover *bayergroth.Prover) (_ *Proof, err error) {
	defer func() {
		if err != nil || j.proof.InputPoints == nil {
			j.inputB.Discard()
		}
		if err != nil || j.proof.OutputPoints == nil {
			j.outputB.Discard()
		}
	}()
	j.publications, ctx = errgroup.WithContext(ctx)
	j.publications.Go(func() (err error) {
		if err := j.computeProjections(ctx); err != nil {
			return err
		}
		output := &DecodedProjection{j.rows, [...]*pointColumn{j.outputA, j.outputB}}
		if j.Position < j.chain.Length {
			j.proof.OutputPoints = output
		}
		statement := j.chain.newStatement("proof", j.Position, j.Operator, j.proof.Input, j.proof.Output)
		j.proof.Data, err = prover.Prove(ctx, statement,
			bayergroth.Witness{GetOutput: output.getPoint, GetRandomizer: j.getRandomizer})
		return err
	})
	if err := j.publications.Wait(); err != nil {
		return nil, err
	}
	return new(j.proof), nil
}

func (s *Shuffler) getRandomizer(position int) (randomizer group.Scalar) {
	half := &s.getHalfRandomizers(position, position+1)[0]
	return *randomizer.Add(half, half)
}

// computeProjections computes column B of both projections. The output's exchange overlaps the input's arithmetic.
func (j *proofJob) computeProjections(ctx context.Context) error {
	// One core builds the table of Y_c while the others start on the projection.
	getKeyTable := sync.OnceValue(func() *group.BaseTable {
		return group.NewBaseTable([]*group.Point{j.chain.projectedKey}, j.rows.Count)
	})
	if j.needsInputB() {
		go getKeyTable()
	}
	packed := j.buffers.acquire()
	if err := j.projectOutput(ctx, packed); err != nil {
		j.buffers.release(packed)
		return err
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return j.deliverOutputB(ctx, packed) })
	tasks.Go(func() error { return j.recoverInputB(ctx, getKeyTable) })
	return tasks.Wait()
}

// projectOutput packs column B of the output projection, and sets j.inputB to the halves of its points.
func (j *proofJob) projectOutput(ctx context.Context, packed encodedColumn) error {
	j.inputB = newPointColumn(j.rows.Count)
	return batch.ForEachBlock(ctx, j.rows.Count, func(space *batch.Workspace, start, end int) error {
		columns, encodings := space.GetMatrices(elgamal.KeyCount), space.Buffer.Resize((end-start)*group.PointSize)
		for index, column := range columns {
			column.Load(j.getPoints(index+1, start, end), 1)
		}
		j.chain.weights.projectHalves(&space.Points, columns)
		space.Points.EncodeDoubled(encodings)
		packed.scatterRows(encodings, j.routes.slots[start:end])
		space.Points.Store(j.inputB.Slice(start, end))
		return nil
	})
}

// deliverOutputB exchanges, publishes and hashes column B of the output projection. With
// several ranges, it sets j.outputB.
func (j *proofJob) deliverOutputB(ctx context.Context, packed encodedColumn) error {
	exchanged, err := j.exchangeColumn(ctx, j.chain.part, "proof/column", packed)
	if err != nil {
		return err
	}
	column, err := j.finishColumn(ctx, exchanged)
	if err != nil {
		return err
	}
	if j.Position < j.chain.Length {
		j.publications.Go(func() error { return j.PublishB(column) })
		j.proof.Output.A = j.outputHashA
		if j.proof.Output.B, err = hashColumn(ctx, j.chain.part, "proof/output-hash", column); err != nil {
			return err
		}
	}
	if !j.isWhole() {
		j.outputB, err = decodeColumn(ctx, column)
	}
	return err
}

// recoverInputB computes column B of the input projection, B_i = B'_destination(i) - s_i·Y_c, if the
// proof or a hint needs it. With one range, it also sets j.outputB.
func (j *proofJob) recoverInputB(ctx context.Context, getKeyTable func() *group.BaseTable) error {
	if j.isWhole() {
		j.outputB = newPointColumn(j.rows.Count)
	}
	var column encodedColumn
	if j.needsInputB() {
		column = j.buffers.acquire().getRows(0, j.rows.Count)
	}
	err := batch.ForEachBlock(ctx, j.rows.Count, func(space *batch.Workspace, start, end int) error {
		space.Points.Load(j.inputB.Slice(start, end), 1)
		if j.isWhole() {
			space.Operand.Double(&space.Points)
			space.Operand.Store(space.Block[:end-start])
			scatterPoints(j.outputB, space.Block[:], j.routes.slots[start:end])
		}
		if j.needsInputB() {
			space.Operand.VarTimeMultiplyBases(getKeyTable(), j.getHalfRandomizers(start, end))
			space.Points.Subtract(&space.Points, &space.Operand)
			space.Points.EncodeDoubled(column.getRows(start, end))
		}
		if j.Position > 1 {
			space.Points.Double(&space.Points)
			space.Points.Store(j.inputB.Slice(start, end))
		}
		return nil
	})
	switch {
	case !j.needsInputB():
	case err != nil:
		j.buffers.release(column)
	case j.Position == 1:
		j.publications.Go(func() error {
			defer j.buffers.release(column)
			return j.PublishHint(column)
		})
	default:
		defer j.buffers.release(column)
		j.proof.InputPoints = &DecodedProjection{j.rows, [...]*pointColumn{j.inputA, j.inputB}}
		j.proof.Input.A = j.inputHashA
		j.proof.Input.B, err = hashColumn(ctx, j.chain.part, "proof/input-hash", column)
	}
	return err
}

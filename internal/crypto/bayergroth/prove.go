package bayergroth

import (
	"context"
	"errors"
	"fmt"
	"math/bits"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/generators"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/partition"
)

// ErrProverConsumed reports a second use of a Prover.
var ErrProverConsumed = errors.New("bayergroth: the prover's randomness is already consumed")

// Witness is what the prover needs besides the permutation. Its functions take the
// position of a row in the range, without padding, and are called concurrently.
type Witness struct {
	// GetOutput returns a point of C'.
	GetOutput func(position, column int) *group.CompactPoint
	// GetRandomizer returns the ρ that was added to a row of C.
	GetRandomizer func(position int) group.Scalar
}

// Prover holds one range's randomness and memory of exactly one proof, about 140 bytes a
// row. Two proofs with the same randomness would reveal the permutation. It is not
// safe for concurrent use.
//
// Each point and scalar of a proof is linear in the vectors, blinds and masks. So every range draws its
// own blinds and masks and computes a term from its own entries, and the proof has the sums of those terms.
type Prover struct {
	*challenges
	statement Statement
	span
	rows          partition.Rows
	permutation   []uint32 // π of each of rows.
	generators    []group.CompactPoint
	partialPoints []byte // This range's term of each point.
	// partialScalars is this range's term of each scalar.
	partialScalars [scalarCount]group.Scalar
	proof          []byte // The points, the scalars, and this range's entries of each vector.
	// gathered holds the secrets that other ranges have sent, for Discard.
	gathered [][]group.Scalar

	// vectors lists every secret vector below, for Discard.
	vectors [][]group.Scalar
	// exponents[i] is b_i, with the entries x^π(n·i+j).
	exponents                      [m][]group.Scalar
	permutationBlinds, powerBlinds [m]group.Scalar // Of cA_i and cB_i.

	hadamard            hadamardSecrets
	zero                zeroSecrets
	product             productSecrets
	multiExponentiation multiExponentiationSecrets
}

// NewProver does the part of a proof that depends on neither list, without an exchange. The output row at
// position i of part comes from input row permutation[i]. The slice must not change until the Prover is consumed.
func NewProver(ctx context.Context, part partition.Part, permutation []uint32) (*Prover, error) {
	p := &Prover{span: newSpan(part), rows: part.GetRows(part.Index), permutation: permutation}
	p.partialPoints, p.proof = make([]byte, scalarsOffset), make([]byte, locateEntry(vectorCount, p.length, 0))
	if err := p.precompute(ctx); err != nil {
		p.Discard()
		return nil, err
	}
	return p, nil
}

func (p *Prover) precompute(ctx context.Context) (err error) {
	if p.generators, err = generators.GetVector(ctx, p.End); err != nil {
		return err
	}
	p.generators = p.generators[p.Start:]
	if err := p.sumGenerators(ctx); err != nil {
		return err
	}
	for i := range m {
		p.allocateVectors(&p.exponents[i], &p.hadamard.factors[i], &p.hadamard.partialProducts[i])
	}
	p.allocateVectors(&p.product.prefixes, &p.product.terms)
	nonces := p.allocateVectors(&p.zero.leftNonce, &p.zero.rightNonce, &p.product.factorNonce, &p.product.prefixNonce, &p.multiExponentiation.nonce)
	err = forEachBlock(ctx, p.length, func(start, end int) {
		// These writes take the page faults before the proof is urgent.
		p.clearVectors(start, end)
		for vector := range vectorCount {
			clear(p.proof[locateEntry(vector, p.length, start):locateEntry(vector, p.length, end)])
		}
		for _, nonce := range nonces {
			batch.FillRandom(nonce[start:end])
		}
	})
	if err != nil {
		return err
	}
	batch.FillRandom(p.permutationBlinds[:], p.powerBlinds[:], p.hadamard.blinds[:])
	productOpenings, err := p.openProductNonces(ctx)
	if err != nil {
		return err
	}
	openings := append(append(p.openZeroNonces(), productOpenings...), p.openExponentNonce())
	if err := p.commitToVectors(ctx, group.FullScalarBits, openings); err != nil {
		return err
	}
	p.commitToMasks()
	return p.commitToPermutation(ctx)
}

// allocateVectors sets each of targets to a new secret vector, and returns those.
func (p *Prover) allocateVectors(targets ...*[]group.Scalar) [][]group.Scalar {
	for _, target := range targets {
		*target = make([]group.Scalar, p.length)
		p.vectors = append(p.vectors, *target)
	}
	return p.vectors[len(p.vectors)-len(targets):]
}

func (p *Prover) clearVectors(start, end int) {
	for _, vector := range p.vectors {
		clear(vector[start:end])
	}
}

// Discard wipes the secrets and consumes p. It may be called repeatedly.
func (p *Prover) Discard() {
	// The context is never cancelled.
	_ = forEachBlock(context.Background(), p.length, p.clearVectors)
	for _, scalars := range p.gathered {
		clear(scalars)
	}
	*p = Prover{}
}

// Prove returns this range's bytes of the proof (algorithm 8.11), which LocateProof lists.
// It consumes p, even if it fails.
func (p *Prover) Prove(ctx context.Context, statement Statement, witness Witness) ([]byte, error) {
	defer p.Discard()
	if p.proof == nil {
		return nil, ErrProverConsumed
	}
	if rows := statement.Part.GetRows(statement.Part.Index); rows != p.rows {
		return nil, fmt.Errorf("bayergroth: the statement has the rows %v, expected %v", rows, p.rows)
	}
	p.statement, p.challenges = statement, newChallenges(statement, p.proof)
	if err := p.sumPoints(ctx, pointPermutation, pointPowers); err != nil {
		return nil, err
	}
	p.hashMessage1()
	if err := p.computeExponents(ctx); err != nil {
		return nil, err
	}

	// The diagonals depend on no challenge but x, so they overlap messages 2 and 3.
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() error { return p.encryptDiagonals(taskContext, witness) })
	tasks.Go(func() error {
		if err := p.commitToVectors(taskContext, group.FullScalarBits, listOpenings(pointPowers, &p.exponents, &p.powerBlinds)); err != nil {
			return err
		}
		if err := p.sumPoints(taskContext, pointPowers, pointProduct); err != nil {
			return err
		}
		p.hashMessage2()
		if err := p.commitToProducts(taskContext); err != nil {
			return err
		}
		if err := p.sumPoints(taskContext, pointProduct, pointZeroLeftNonce); err != nil {
			return err
		}
		p.hashMessage3()
		return p.commitToZeroDiagonals(taskContext)
	})
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	if err := p.sumPoints(ctx, pointZeroLeftNonce, pointCount); err != nil {
		return nil, err
	}
	p.hashMessage4()
	return p.writeResponses(ctx)
}

// writeResponses writes the scalars and vectors, and returns this range's bytes of the proof.
func (p *Prover) writeResponses(ctx context.Context) ([]byte, error) {
	p.writeZeroScalars()
	p.writeProductScalars()
	p.writeExponentScalars()
	if err := p.sumScalars(ctx); err != nil {
		return nil, err
	}
	err := forEachBlock(ctx, p.length, func(start, end int) {
		for j := start; j < end; j++ {
			p.writeZeroEntries(j)
			p.writeProductEntries(j)
			p.writeExponentEntry(j)
		}
	})
	if err != nil {
		return nil, err
	}
	if !p.isFirst() {
		return p.proof[vectorsOffset:], nil
	}
	return p.proof, nil
}

// sumPoints writes the points [first, end) of the proof, from the terms of all ranges.
func (p *Prover) sumPoints(ctx context.Context, first, end int) error {
	step := fmt.Sprint(p.statement.Step, "/points/", first)
	sums, err := p.statement.Part.SumEncodedPoints(ctx, step,
		p.partialPoints[first*group.PointSize:end*group.PointSize])
	copy(p.proof[first*group.PointSize:], sums)
	return err
}

// sumScalars writes the scalars of the proof, from the terms of all ranges.
func (p *Prover) sumScalars(ctx context.Context) error {
	terms, err := p.statement.Part.GatherScalars(ctx, p.statement.Step+"/scalars", p.partialScalars[:]...)
	for index := range scalarCount {
		var sum group.Scalar
		for k := range terms {
			sum.Add(&sum, &terms[k][index])
		}
		copy(p.proof[scalarsOffset+index*group.ScalarSize:], sum.Bytes())
	}
	return err
}

// getSource returns π for entry j of vector i. Padding rows are fixed points of π.
func (p *Prover) getSource(i, j int) int {
	position := p.length*i + j
	if position >= p.rows.Count {
		return p.rows.GetRow(position)
	}
	return int(p.permutation[position])
}

// commitToPermutation writes cA_i = Com(a_i), where a_i has the entries π(n·i+j).
// It leaves a_i in p.hadamard.factors[i].
func (p *Prover) commitToPermutation(ctx context.Context) error {
	err := forEachBlock(ctx, p.length, func(start, end int) {
		for i := range m {
			for j := start; j < end; j++ {
				p.hadamard.factors[i][j] = *batch.NewScalar(uint64(p.getSource(i, j)))
			}
		}
	})
	if err != nil {
		return err
	}
	return p.commitToVectors(ctx, bits.Len(uint(m*p.n)), listOpenings(pointPermutation, &p.hadamard.factors, &p.permutationBlinds))
}

// computeExponents sets each x^π(row) from two tables, of the powers of x for the
// low and for the high half of the exponent's bits.
func (p *Prover) computeExponents(ctx context.Context) error {
	lowBits := bits.Len(uint(m*p.n)) / 2
	low, high := listPowers(p.x, 1<<lowBits), listPowers(computePower(p.x, 1<<lowBits), (m*p.n)>>lowBits+1)
	return forEachBlock(ctx, p.length, func(start, end int) {
		for i := range m {
			for j := start; j < end; j++ {
				source := p.getSource(i, j)
				p.exponents[i][j].Multiply(&low[source&(len(low)-1)], &high[source>>lowBits])
			}
		}
	})
}

// listOpenings returns the openings of m consecutive commitments.
func listOpenings(firstPoint int, vectors *[m][]group.Scalar, blinds *[m]group.Scalar) []opening {
	openings := make([]opening, m)
	for i := range openings {
		openings[i] = opening{firstPoint + i, vectors[i], &blinds[i]}
	}
	return openings
}

func (p *Prover) getPartialPoint(index int) *group.Point { return decodePoint(p.partialPoints, index) }

// writePoints writes this range's terms of the points from index firstPoint on.
func (p *Prover) writePoints(firstPoint int, points ...*group.Point) {
	copy(p.partialPoints[firstPoint*group.PointSize:], batch.EncodePoints(points...))
}

// writeScalar writes this range's term of the response Σ x^i·coefficients[i] at a scalar index.
func (p *Prover) writeScalar(index int, x *group.Scalar, coefficients ...group.Scalar) {
	p.partialScalars[index] = evaluatePolynomial(coefficients, x)
}

// writeEntry writes the response Σ x^i·coefficients[i] as entry j of a vector.
func (p *Prover) writeEntry(vector, j int, x *group.Scalar, coefficients ...group.Scalar) {
	response := evaluatePolynomial(coefficients, x)
	copy(p.proof[locateEntry(vector, p.length, j):], response.Bytes())
}

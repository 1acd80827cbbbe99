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
)

// ErrProverConsumed reports a second use of a Prover.
var ErrProverConsumed = errors.New("bayergroth: the prover's randomness is already consumed")

// Witness is what the prover needs besides the permutation.
type Witness struct {
	// GetOutput returns a point of C', without padding. It is called concurrently.
	GetOutput func(row, column int) *group.CompactPoint
	// GetRandomizer returns ρ of an output row. It is called concurrently.
	GetRandomizer func(row int) group.Scalar
}

// Prover holds the randomness and memory of exactly one proof, about 140 bytes a
// row. Two proofs with the same randomness would reveal the permutation. It is not
// safe for concurrent use.
type Prover struct {
	*challenges
	n           int
	permutation []uint32 // π, without padding.
	generators  []group.CompactPoint
	proof       []byte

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

// NewProver does the part of a proof that depends on neither list. Output row i
// comes from input row permutation[i]. The slice must not change until the Prover
// is consumed.
func NewProver(ctx context.Context, permutation []uint32) (*Prover, error) {
	p := &Prover{n: getVectorLength(len(permutation)), permutation: permutation, proof: make([]byte, GetProofSize(len(permutation)))}
	if err := p.precompute(ctx); err != nil {
		p.Discard()
		return nil, err
	}
	return p, nil
}

func (p *Prover) precompute(ctx context.Context) (err error) {
	if p.generators, err = generators.GetVector(ctx, p.n); err != nil {
		return err
	}
	if err := p.sumGenerators(ctx); err != nil {
		return err
	}
	for i := range m {
		p.allocateVectors(&p.exponents[i], &p.hadamard.factors[i], &p.hadamard.partialProducts[i])
	}
	p.allocateVectors(&p.product.prefixes, &p.product.terms)
	nonces := p.allocateVectors(&p.zero.leftNonce, &p.zero.rightNonce, &p.product.factorNonce, &p.product.prefixNonce, &p.multiExponentiation.nonce)
	err = forEachRange(ctx, p.n, func(start, end int) {
		// These writes take the page faults before the proof is urgent.
		p.clearVectors(start, end)
		for vector := range vectorCount {
			clear(p.proof[locateEntry(vector, p.n, start):locateEntry(vector, p.n, end)])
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
		*target = make([]group.Scalar, p.n)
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
	_ = forEachRange(context.Background(), p.n, p.clearVectors)
	*p = Prover{}
}

// Prove returns the proof (algorithm 8.11). It consumes p, even if it fails.
func (p *Prover) Prove(ctx context.Context, statement Statement, witness Witness) ([]byte, error) {
	defer p.Discard()
	if p.proof == nil {
		return nil, ErrProverConsumed
	}
	if statement.RowCount != len(p.permutation) {
		return nil, fmt.Errorf("bayergroth: RowCount is %d, expected %d", statement.RowCount, len(p.permutation))
	}
	p.challenges = newChallenges(statement, p.proof)
	p.hashMessage1()
	if err := p.computeExponents(ctx); err != nil {
		return nil, err
	}

	// The diagonals depend on no challenge but x, so they overlap messages 2 and 3.
	tasks, taskContext := errgroup.WithContext(ctx)
	tasks.Go(func() error { return p.encryptDiagonals(taskContext, statement.Key, witness) })
	tasks.Go(func() error {
		if err := p.commitToVectors(taskContext, group.FullScalarBits, listOpenings(pointPowers, &p.exponents, &p.powerBlinds)); err != nil {
			return err
		}
		p.hashMessage2()
		if err := p.commitToProducts(taskContext); err != nil {
			return err
		}
		p.hashMessage3()
		return p.commitToZeroDiagonals(taskContext)
	})
	if err := tasks.Wait(); err != nil {
		return nil, err
	}
	p.hashMessage4()

	p.writeZeroScalars()
	p.writeProductScalars()
	p.writeExponentScalars()
	err := forEachRange(ctx, p.n, func(start, end int) {
		for j := start; j < end; j++ {
			p.writeZeroEntries(j)
			p.writeProductEntries(j)
			p.writeExponentEntry(j)
		}
	})
	if err != nil {
		return nil, err
	}
	return p.proof, nil
}

// getSource returns π(n·i + j). Padding rows are fixed points of π.
func (p *Prover) getSource(i, j int) int {
	row := p.n*i + j
	if row >= len(p.permutation) {
		return row
	}
	return int(p.permutation[row])
}

// commitToPermutation writes cA_i = Com(a_i), where a_i has the entries π(n·i+j).
// It leaves a_i in p.hadamard.factors[i].
func (p *Prover) commitToPermutation(ctx context.Context) error {
	err := forEachRange(ctx, p.n, func(start, end int) {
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
	return forEachRange(ctx, p.n, func(start, end int) {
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

func (p *Prover) writePoints(firstPoint int, points ...*group.Point) {
	copy(p.proof[firstPoint*group.PointSize:], batch.EncodePoints(points...))
}

// writeScalar writes the response Σ x^i·coefficients[i] at a scalar index.
func (p *Prover) writeScalar(index int, x *group.Scalar, coefficients ...group.Scalar) {
	response := evaluatePolynomial(coefficients, x)
	copy(p.proof[scalarsOffset+index*group.ScalarSize:], response.Bytes())
}

// writeEntry writes the response Σ x^i·coefficients[i] as entry j of a vector.
func (p *Prover) writeEntry(vector, j int, x *group.Scalar, coefficients ...group.Scalar) {
	response := evaluatePolynomial(coefficients, x)
	copy(p.proof[locateEntry(vector, p.n, j):], response.Bytes())
}

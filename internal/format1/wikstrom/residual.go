package wikstrom

import (
	"cmp"
	"context"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/generators"
	"petrel.example/petrel/internal/crypto/group"
)

// residual is the left side minus the right side of the weighted sums of
// S3 + β S1 and of S4, as far as their terms have been evaluated.
type residual struct {
	commitment   group.Point
	reencryption [elgamal.ColumnCount]group.Point
}

// addGeneratorTerms adds the remaining terms of (S3) + β (S1) for all proofs,
// in one multi-scalar multiplication: Σ_i (Σ_proofs α (s'_i + βc)) H_i.
func (r *residual) addGeneratorTerms(ctx context.Context, proofs []*pendingProof) error {
	if len(proofs) == 0 {
		return nil
	}
	vector, err := generators.GetVector(ctx, proofs[0].rowCount)
	if err != nil {
		return err
	}
	var constant group.Scalar // Σ_proofs αβc
	for _, proof := range proofs {
		addProduct(&constant, &proof.proofWeight, new(group.Scalar).Multiply(&proof.sumWeight, proof.challenge))
	}
	sums, err := varTimeSumChunks(ctx, len(vector), sumShape{1, group.FullScalarBits},
		func(space *workspace, start, end int) ([]group.Scalar, error) {
			scalars := space.scalars[:end-start]
			for i := range scalars {
				scalars[i] = constant
			}
			for _, proof := range proofs {
				if err := proof.addRowResponses(space, scalars, start); err != nil {
					return nil, err
				}
			}
			space.points.Load(vector[start:end], 1)
			return scalars, nil
		})
	if err == nil {
		r.commitment.Add(&r.commitment, sums[0])
	}
	return err
}

// addListTerms adds the terms of (S4) in one list L, in one multi-scalar
// multiplication: α Σ s'_i L_i of the proof whose output it is (producer), and
// -αc Σ u_i L_i of the proof whose input it is (consumer). Either may be nil.
func (r *residual) addListTerms(ctx context.Context, list *elgamal.List, producer, consumer *pendingProof) error {
	if producer == nil && consumer == nil {
		return nil
	}
	// The result is sumFactor Σ (α s'_i + rowFactor u_i) L_i. Without a producer,
	// -αc stays outside the sum, which halves the length of the scalars.
	scalarBits, rowFactor, sumFactor := group.FullScalarBits, new(group.Scalar), batch.NewScalar(1)
	if consumer != nil {
		rowFactor.Multiply(&consumer.proofWeight, consumer.challenge).Negate(rowFactor)
	}
	if producer == nil {
		scalarBits, rowFactor, sumFactor = group.ShortScalarBits, sumFactor, rowFactor
	}
	sums, err := varTimeSumChunks(ctx, cmp.Or(producer, consumer).rowCount, sumShape{elgamal.ColumnCount, scalarBits},
		func(space *workspace, start, end int) ([]group.Scalar, error) {
			scalars := space.scalars[:end-start]
			clear(scalars)
			if consumer != nil {
				for i := range scalars {
					challenge := consumer.rowSeed.DeriveWeight(start + i)
					scalars[i].Multiply(rowFactor, &challenge)
				}
			}
			if producer != nil {
				if err := producer.addRowResponses(space, scalars, start); err != nil {
					return nil, err
				}
			}
			return scalars, list.ReadRows(&space.points, &space.buffer, start, end)
		})
	for column, sum := range sums {
		r.reencryption[column].Add(&r.reencryption[column], batch.MultiplyPoint(sumFactor, sum))
	}
	return err
}

// checkEquations returns nil if a residual that holds all terms is zero.
func (r *residual) checkEquations() error {
	// (S3) + β (S1)
	if !batch.IsIdentity(&r.commitment) {
		return ErrCommitmentEquation
	}
	// (S4), in each column.
	for column := range r.reencryption {
		if !batch.IsIdentity(&r.reencryption[column]) {
			return ErrReencryptionEquation
		}
	}
	return nil
}

// addProduct adds left·right to sum.
func addProduct(sum, left, right *group.Scalar) {
	var product group.Scalar
	sum.Add(sum, product.Multiply(left, right))
}

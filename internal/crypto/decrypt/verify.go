package decrypt

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/gtank/ristretto255"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
)

// The causes of an InvalidShareError.
var (
	ErrInvalidEncoding = batch.ErrInvalidEncoding
	ErrKeyEquation     = errors.New("key equation D1 does not hold")
	ErrShareEquation   = errors.New("share equation D2 does not hold")
)

// Share is one operator's decryption share.
type Share struct {
	Operator int
	// Data may block until bytes arrive. A blocked read must return when the
	// caller cancels the context.
	Data io.ReaderAt
	// SkipsProofs checks only the encodings. A wrong share then gives wrong plaintexts, which
	// fail their check row and blame nobody. The shares of a check row are always verified.
	SkipsProofs bool
}

// InvalidShareError says that an operator's share is invalid. No other error of
// this package blames anybody.
type InvalidShareError struct {
	Operator int
	Segment  int // From 0.
	Cause    error
}

func (e *InvalidShareError) Error() string {
	return fmt.Sprintf("decryption share of operator %d is invalid in segment %d: %v", e.Operator, e.Segment, e.Cause)
}

func (e *InvalidShareError) Unwrap() error { return e.Cause }

// ShareReadError wraps an error from the Data of an operator's share.
type ShareReadError struct {
	Operator int
	Cause    error
}

func (e *ShareReadError) Error() string {
	return fmt.Sprintf("decryption share of operator %d: %v", e.Operator, e.Cause)
}

func (e *ShareReadError) Unwrap() error { return e.Cause }

// VerifySliceShare checks one share of slice.
func (c *Committee) VerifySliceShare(ctx context.Context, slice Slice, list *elgamal.Columns, share Share) error {
	if err := slice.checkList(list); err != nil {
		return err
	}
	return c.verifySegments(ctx, slice.newLayout(list), share)
}

func (c *Committee) verifySegments(ctx context.Context, rows *layout, share Share) error {
	if err := c.checkOperator(share.Operator); err != nil {
		return err
	}
	return rows.forEachSegment(ctx, func(segment *segment) error { return c.verifySegment(segment, share) })
}

func (c *Committee) verifySegment(segment *segment, share Share) error {
	if err := segment.readFirstColumn(); err != nil {
		return err
	}
	elements, elementsSize := &segment.result, segment.getElementsSize()
	data, err := segment.buffer.Read(share.Data, segment.getOffset(), elementsSize+proofSize)
	if err != nil {
		return &ShareReadError{Operator: share.Operator, Cause: err}
	}
	if elements.Decode(data[:elementsSize], elgamal.KeyCount) != nil {
		err = ErrInvalidEncoding
	} else {
		err = c.checkProof(segment, share.Operator, elements, data[:elementsSize], data[elementsSize:])
	}
	if err != nil {
		return &InvalidShareError{Operator: share.Operator, Segment: segment.index, Cause: err}
	}
	return nil
}

func (c *Committee) checkProof(segment *segment, operator int, elements *group.Matrix, encodings, proof []byte) error {
	noncePoints, err := batch.DecodePoints(proof[:noncePointsSize])
	if err != nil {
		return err
	}
	response, err := ristretto255.NewScalar().SetCanonicalBytes(proof[noncePointsSize:])
	if err != nil {
		return ErrInvalidEncoding
	}
	publicShares := c.getPublicShares[operator-1]()
	challenger := segment.newChallenger(operator, publicShares, encodings)
	challenge := challenger.deriveChallenge(proof[:noncePointsSize])
	scalars := []*group.Scalar{response} // s, -c f_1, ..., -c f_9.
	for j := range challenger.columnWeights {
		scalar := ristretto255.NewScalar().Multiply(challenge, &challenger.columnWeights[j])
		scalars = append(scalars, scalar.Negate(scalar))
	}

	// (D1) sG - c Σ f_j X_j = T_1
	points := append([]*group.Point{ristretto255.NewGeneratorElement()}, publicShares...)
	if ristretto255.NewIdentityElement().VarTimeMultiScalarMult(scalars, points).Equal(noncePoints[0]) != 1 {
		return ErrKeyEquation
	}
	// (D2) s Σ e_i A_i - c Σ f_j Σ e_i D_ij = T_2
	segment.rows.JoinColumns(&segment.firstColumn, elements)
	points = segment.rows.VarTimeSumRows(challenger.rowWeights)
	if ristretto255.NewIdentityElement().VarTimeMultiScalarMult(scalars, points).Equal(noncePoints[1]) != 1 {
		return ErrShareEquation
	}
	return nil
}

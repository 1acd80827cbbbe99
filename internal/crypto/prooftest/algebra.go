package prooftest

import (
	"encoding/binary"
	"slices"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/group"
)

var (
	zero, one, two = batch.NewScalar(0), batch.NewScalar(1), batch.NewScalar(2)
	minusOne       = new(group.Scalar).Negate(one)

	chainGenerator = batch.HashToPoint("petrel/v1/generator/chain")
)

func multiplyScalars(left, right *group.Scalar) *group.Scalar {
	return new(group.Scalar).Multiply(left, right)
}

func addProduct(sum, left, right *group.Scalar) { sum.Add(sum, multiplyScalars(left, right)) }

func addMultiple(sum *group.Point, scalar *group.Scalar, point *group.Point) *group.Point {
	return batch.AddPoints(sum, batch.MultiplyPoint(scalar, point))
}

func deriveRowGenerator(index int) *group.Point {
	return batch.HashToPoint(string(binary.BigEndian.AppendUint64([]byte("petrel/v1/generator/row"), uint64(index))))
}

// vector is a sequence of scalars. No function modifies a scalar in one.
type vector = []*group.Scalar

// tabulate returns getEntry(0) to getEntry(count-1).
func tabulate[T any](count int, getEntry func(index int) T) []T {
	entries := make([]T, count)
	for i := range entries {
		entries[i] = getEntry(i)
	}
	return entries
}

func drawVector(length int) vector {
	return tabulate(length, func(int) *group.Scalar { return &batch.DrawScalars(1)[0] })
}

// listPrefixProducts returns the product of factors[:j+1] for each j.
func listPrefixProducts(factors vector) vector {
	product := one
	return tabulate(len(factors), func(j int) *group.Scalar {
		product = multiplyScalars(product, factors[j])
		return product
	})
}

// listPowers returns x^0 to x^(count-1).
func listPowers(x *group.Scalar, count int) vector {
	return listPrefixProducts(append(vector{one}, slices.Repeat(vector{x}, count-1)...))
}

func computeInnerProduct(left, right vector) *group.Scalar {
	sum := new(group.Scalar)
	for j := range left {
		addProduct(sum, left[j], right[j])
	}
	return sum
}

func multiplyEntries(left, right vector) vector {
	return tabulate(len(left), func(j int) *group.Scalar { return multiplyScalars(left[j], right[j]) })
}

// combineVectors returns Σ coefficients[i]·vectors[i].
func combineVectors(coefficients vector, vectors ...vector) vector {
	return tabulate(len(vectors[0]), func(j int) *group.Scalar {
		return computeInnerProduct(coefficients, tabulate(len(vectors), func(i int) *group.Scalar { return vectors[i][j] }))
	})
}

// combinePoints returns Σ coefficients[i]·points[i].
func combinePoints(coefficients vector, points ...*group.Point) *group.Point {
	return new(group.Point).VarTimeMultiScalarMult(coefficients, points)
}

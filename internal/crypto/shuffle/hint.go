package shuffle

import (
	"context"
	"fmt"
	"sync/atomic"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/bayergroth"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/fiatshamir"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/msm"
	"petrel.example/petrel/internal/platform/parallel"
)

// The first stage claims that Σ x_i·(A_i, P_i) = E, where P_i = Σ c_j·B_ij projects row i of
// the first list. Checking that takes a sum of all ten columns, and neither x nor c is known
// early. This file moves most of that work before the cutoff. The verifier draws secret
// 128-bit weights w_i, and sums each row as it arrives: W = Σ w_i·(A_i, B_i1, ..., B_i9).
// The first shuffler later sends a hint H_i, which should be P_i, and the verifier checks
//
//	(W1) Σ (x_i + w_i)·(A_i, H_i) = E + proj(W).
//
// If every H_i is P_i, that is the claim. Otherwise it fixes the value of Σ w_i·(H_i - P_i),
// and holds with probability at most 2^-128, because H, x and E do not depend on w.
// Every weight must stay secret: with one w_i, a prover can solve (W1) for H_i, whatever E is.

// InputSumRowCount is the number of terms from which AddTerms is efficient.
const InputSumRowCount = 2048

// InputTerm is one row of a first list. Its weight is derived from Key.
type InputTerm struct {
	Key          [32]byte
	Row          []byte
	IsSubtracted bool
}

// InputSummer computes W from rows in any order. It is not safe for concurrent use.
type InputSummer struct {
	seed *fiatshamir.Seed // Secret.
	sums []*group.Point
}

// NewInputSummer returns an empty sum with fresh weights.
func NewInputSummer() *InputSummer { return NewInputSummerFromSeed(fiatshamir.NewRandomSeed()) }

// NewInputSummerFromSeed returns an empty partial sum. seed must be secret, uniform, and for one first list only.
func NewInputSummerFromSeed(seed [32]byte) *InputSummer {
	return &InputSummer{seed: new(fiatshamir.Seed(seed)), sums: newIdentityRow()}
}

func newIdentityRow() (row []*group.Point) {
	for range elgamal.ColumnCount {
		row = append(row, batch.AddPoints())
	}
	return row
}

func addRow(sums, row []*group.Point) {
	for column, sum := range sums {
		sum.Add(sum, row[column])
	}
}

// AddTerms adds or subtracts each row, times its weight. After an error, the sum is unchanged.
// Its time and its memory accesses do not depend on the weights.
func (s *InputSummer) AddTerms(ctx context.Context, terms []InputTerm) error {
	partialSums := make([][]*group.Point, parallel.CountBlocks(len(terms), 2*InputSumRowCount))
	err := batch.ForEachTask(ctx, len(partialSums), func(space *batch.Workspace, task int) (err error) {
		partialSums[task], err = s.sumTerms(space, terms[task*len(terms)/len(partialSums):(task+1)*len(terms)/len(partialSums)])
		return err
	})
	if err != nil {
		return err
	}
	for _, partial := range partialSums {
		addRow(s.sums, partial)
	}
	return nil
}

func (s *InputSummer) sumTerms(space *batch.Workspace, terms []InputTerm) ([]*group.Point, error) {
	sum := group.NewConstantTimeSum(elgamal.ColumnCount)
	for len(terms) > 0 {
		// The terms of a block have one sign.
		isSubtracted, count, rows := terms[0].IsSubtracted, 0, space.Buffer.Resize(len(space.Scalars)*elgamal.RowSize)
		for ; count < min(len(terms), len(space.Scalars)) && terms[count].IsSubtracted == isSubtracted; count++ {
			copy(rows[count*elgamal.RowSize:], terms[count].Row[:elgamal.RowSize])
			space.Scalars[count] = s.seed.DeriveKeyedWeight(terms[count].Key)
		}
		if err := space.Points.Decode(rows[:count*elgamal.RowSize], elgamal.ColumnCount); err != nil {
			sum.Finish() // This wipes it.
			return nil, err
		}
		sum.AddRows(&space.Points, space.Scalars[:count], isSubtracted)
		terms = terms[count:]
	}
	return sum.Finish(), nil
}

// InputSumData is a partial sum on its way to a range. It is secret.
type InputSumData struct {
	Seed [32]byte
	Sums []byte // The encoding of a row, or nil for the identity.
}

// Export consumes s.
func (s *InputSummer) Export() InputSumData {
	data := InputSumData{Seed: *s.seed, Sums: batch.EncodePoints(s.sums...)}
	clear(s.seed[:])
	*s = InputSummer{}
	return data
}

// NewInputSum restores one range's term of W. All ranges have the same seed, and each must restore it at most
// once. getKey returns the key of each of the range's rows of the first list, and is called
// concurrently. The keys must be distinct, and each must be a hash that binds its row.
func NewInputSum(data InputSumData, getKey func(row int) [32]byte) (*InputSum, error) {
	sums, err := newIdentityRow(), error(nil)
	if len(data.Sums) > 0 {
		sums, err = batch.DecodePoints(data.Sums)
	}
	if err != nil || len(sums) != elgamal.ColumnCount {
		return nil, fmt.Errorf("shuffle: Sums has %d bytes that are not the encoding of a row", len(data.Sums))
	}
	return &InputSum{seed: new(fiatshamir.Seed(data.Seed)), sums: sums, getKey: getKey}, nil
}

// InputSum is one range's term of W, with the weights. It checks one hint only, because that
// check branches on the weights.
type InputSum struct {
	seed   *fiatshamir.Seed
	sums   []*group.Point
	getKey func(row int) [32]byte
	isUsed atomic.Bool
}

// Hint is an untrusted column B of the projection of the first list, with the sum that checks it.
type Hint struct {
	// Column must have all of the range's rows, so that no byte of it can depend on the timing of the check.
	Column *elgamal.Columns
	Sum    *InputSum
}

// isProvedByHint reports whether (W1) holds for the input claim on first. If not, the claim may still be true.
// Every range must hold its hint and its bytes of the proof. All get the same result.
func (c *projectedChain) isProvedByHint(
	ctx context.Context, first *elgamal.Columns, claim *bayergroth.Claim, hint *Hint,
) (bool, error) {
	isUsable := hint.Column.CheckShape(c.RowCount, 1) == nil && first.CheckShape(c.RowCount, elgamal.ColumnCount) == nil
	isFirstUse := hint.Sum.isUsed.CompareAndSwap(false, true)
	if isFirstUse {
		defer clear(hint.Sum.seed[:])
	}
	if isUsable, err := c.part.IsTrueInAll(ctx, "hint/usable", isUsable && isFirstUse); !isUsable {
		return false, err
	}
	getWeights := func(weights []group.Scalar, start int) {
		claim.GetWeights(weights, start)
		for i := range weights {
			secret := hint.Sum.seed.DeriveKeyedWeight(hint.Sum.getKey(start + i))
			weights[i].Add(&weights[i], &secret)
		}
	}
	columns := []msm.ColumnReader{newColumnReader(first, 0), newColumnReader(hint.Column, 0)}
	sums, err := msm.VarTimeSumColumns(ctx, columns, c.part.ListRows(c.part.Index), group.FullScalarBits, getWeights)
	if isDecoded, err := c.part.IsTrueInAll(ctx, "hint/decoded", err == nil); !isDecoded {
		return false, err
	}
	// (W1) Σ (x_i + w_i)·(A_i, H_i) - proj(W) = E
	for column, projected := range c.weights.projectRow(hint.Sum.sums) {
		sums[column].Subtract(sums[column], projected)
	}
	sums, err = c.part.SumPoints(ctx, "hint/sums", sums)
	return err == nil && claim.IsSatisfiedBy(bayergroth.Ciphertext(sums)), err
}

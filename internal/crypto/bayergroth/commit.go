package bayergroth

import (
	"context"
	"sync"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/generators"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/msm"
	"petrel.example/petrel/internal/crypto/partition"
)

// opening is the content of the commitment Com(values; blind) at a point index of the proof.
type opening struct {
	point  int
	values []group.Scalar // The entries of the range.
	blind  *group.Scalar
}

// commitToVectors writes the commitments of openings, whose values are below 2^valueBits.
func (p *Prover) commitToVectors(ctx context.Context, valueBits int, openings []opening) error {
	sums, err := msm.VarTimeAccumulate(ctx, len(openings), p.length,
		[]msm.Shape{{ColumnCount: 1, ScalarBits: valueBits}},
		func(space *batch.Workspace, accumulators []*group.Accumulator, job, start, end int) error {
			space.Points.Load(p.generators[start:end], 1)
			accumulators[0].VarTimeAdd(&space.Points, openings[job].values[start:end])
			return nil
		})
	if err != nil {
		return err
	}
	blinds := make([]group.Scalar, len(openings))
	defer clear(blinds)
	for i := range openings {
		blinds[i] = *openings[i].blind
	}
	var blindTerms group.Matrix
	defer blindTerms.Wipe()
	blindTerms.VarTimeMultiplyBases(getCommitmentTable().Slice(0, 1), blinds)
	for i, point := range blindTerms.GetPoints() {
		p.writePoints(openings[i].point, point.Add(point, sums[i][0]))
	}
	return nil
}

// commitToScalars writes Com(values[k]; blinds[k]) from index firstPoint on.
func (p *Prover) commitToScalars(firstPoint int, values, blinds []group.Scalar) {
	var commitments, valueTerms group.Matrix
	defer valueTerms.Wipe()
	commitments.VarTimeMultiplyBases(getCommitmentTable().Slice(0, 1), blinds)
	valueTerms.VarTimeMultiplyBases(getCommitmentTable().Slice(1, 2), values)
	commitments.Add(&commitments, &valueTerms)
	commitments.Encode(p.partialPoints[firstPoint*group.PointSize:][:len(values)*group.PointSize])
}

// getCommitmentTable returns the table of H and H_0.
var getCommitmentTable = sync.OnceValue(func() *group.BaseTable {
	const expectedUseCount = 64
	// GetVector fails only when its context is cancelled.
	vector, _ := generators.GetVector(context.Background(), 1)
	var first group.Matrix
	first.Load(vector, 1)
	return group.NewBaseTable([]*group.Point{generators.H, first.GetPoints()[0]}, expectedUseCount)
})

// PrecomputeConstants derives the generators of part and the prover's tables ahead of time,
// and reserves the memory of its sums. It is optional. Finished work survives cancellation.
func PrecomputeConstants(ctx context.Context, part partition.Part) error {
	getCommitmentTable()
	getInterpolationMatrix()
	s := newSpan(part)
	msm.Reserve(ctx, s.length, ColumnCount)
	_, err := generators.GetVector(ctx, s.End)
	return err
}

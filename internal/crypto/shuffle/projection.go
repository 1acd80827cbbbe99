package shuffle

import (
	"context"
	"math/big"
	"slices"

	"petrel.example/petrel/internal/crypto/batch"
	"petrel.example/petrel/internal/crypto/bayergroth"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/elgamal"
	"petrel.example/petrel/internal/crypto/group"
	"petrel.example/petrel/internal/crypto/msm"
	"petrel.example/petrel/internal/crypto/partition"
	"petrel.example/petrel/internal/platform/blockpool"
)

// weights holds c_1 = 2 and c_j = 2·w_j, for hashed 128-bit integers w_2 to w_9.
// They are even because encoding the double of a known point needs no square root.
type weights struct {
	scalars [elgamal.KeyCount]*group.Scalar // c_j
	halves  [elgamal.KeyCount]*big.Int      // c_j / 2
}

func deriveWeights(chain Chain) *weights {
	seed := chain.startHash("petrel/v2/projection").DeriveSeed("weights")
	w := new(weights)
	for index := range elgamal.KeyCount {
		half := *batch.NewScalar(1)
		if index > 0 {
			half = seed.DeriveWeight(index + 1)
		}
		encoding := half.Bytes()
		slices.Reverse(encoding)
		w.scalars[index], w.halves[index] = new(group.Scalar).Add(&half, &half), new(big.Int).SetBytes(encoding)
	}
	return w
}

// projectRow returns (A, Σ c_j·B_j).
func (w *weights) projectRow(row []*group.Point) bayergroth.Ciphertext {
	return bayergroth.Ciphertext{row[0], new(group.Point).VarTimeMultiScalarMult(w.scalars[:], row[1:])}
}

// projectHalves sets halves to Σ (c_j/2)·B_j, given the columns B_1 to B_9 of some rows.
func (w *weights) projectHalves(halves *group.Matrix, columns []*group.Matrix) {
	halves.VarTimeCombine(w.halves[:], columns)
}

// Project returns the projection of a list under the weights of chain. It decides
// which of two neighbours that name different projections is wrong. A list that does
// not decode gives an *elgamal.InvalidRowError.
func Project(ctx context.Context, chain Chain, list *elgamal.Columns) (Projection, error) {
	if err := list.CheckShape(chain.RowCount, elgamal.ColumnCount); err != nil {
		return Projection{}, err
	}
	weights := deriveWeights(chain)
	columnA, columnB := newEncodedColumn(chain.RowCount), newEncodedColumn(chain.RowCount)
	err := batch.ForEachBlock(ctx, chain.RowCount, func(space *batch.Workspace, start, end int) error {
		columns := space.GetMatrices(elgamal.ColumnCount)
		for j, column := range columns {
			if err := list.ReadRows(column, &space.Buffer, start, end, j, j+1); err != nil {
				return err
			}
		}
		columns[0].Encode(columnA.getRows(start, end))
		weights.projectHalves(&space.Points, columns[1:])
		space.Points.EncodeDoubled(columnB.getRows(start, end))
		return nil
	})
	if err != nil {
		return Projection{}, err
	}
	return Projection{A: contenthash.Sum(columnA), B: contenthash.Sum(columnB)}, nil
}

// encodedColumn holds one encoded point for each row.
type encodedColumn []byte

func newEncodedColumn(rowCount int) encodedColumn { return make([]byte, rowCount*group.PointSize) }

func (c encodedColumn) getRows(start, end int) []byte {
	return c[start*group.PointSize : end*group.PointSize]
}

func (c encodedColumn) getRow(index int) *[group.PointSize]byte {
	return (*[group.PointSize]byte)(c[index*group.PointSize:])
}

// scatterRows copies row i of source to row destinations[i] of c.
func (c encodedColumn) scatterRows(source encodedColumn, destinations []uint32) {
	for i, destination := range destinations {
		*c.getRow(int(destination)) = *source.getRow(i)
	}
}

// pointColumn holds one decoded point for each row.
type pointColumn = blockpool.Array[group.CompactPoint]

func newPointColumn(rowCount int) *pointColumn {
	return blockpool.NewArray[group.CompactPoint](rowCount)
}

// scatterPoints copies source[i] to row destinations[i] of target.
func scatterPoints(target *pointColumn, source []group.CompactPoint, destinations []uint32) {
	for i, destination := range destinations {
		*target.At(int(destination)) = source[i]
	}
}

// DecodedProjection holds one range's points of a projection. It is immutable and public.
type DecodedProjection struct {
	rows    partition.Rows
	columns [bayergroth.ColumnCount]*pointColumn
}

func (p *DecodedProjection) getPoint(position, column int) *group.CompactPoint {
	return p.columns[column].At(position)
}

func (p *DecodedProjection) listColumns() (readers []msm.ColumnReader) {
	for _, column := range p.columns {
		readers = append(readers, func(points *group.Matrix, _ *batch.Buffer, start, end int) error {
			first, _ := p.rows.FindPosition(start)
			points.LoadEach(end-start, 1, func(index int) *group.CompactPoint { return column.At(first + index) })
			return nil
		})
	}
	return readers
}

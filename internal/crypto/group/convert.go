package group

import (
	"petrel.example/petrel/internal/crypto/field"
	"petrel.example/petrel/internal/platform/blockpool"
)

// SetPoints sets m from library points. It encodes each, so it is not for bulk data.
func (m *Matrix) SetPoints(points []*Point, columnCount int) {
	data := make([]byte, 0, len(points)*PointSize)
	for _, point := range points {
		data = append(data, point.Bytes()...)
	}
	if err := m.Decode(data, columnCount); err != nil {
		panic(err)
	}
}

// GetPoints returns m as library points. It decodes each, so it is not for bulk data.
func (m *Matrix) GetPoints() []*Point {
	points := make([]*Point, m.rowCount*m.columnCount)
	data := make([]byte, len(points)*PointSize)
	m.Encode(data)
	for i := range points {
		var err error
		if points[i], err = new(Point).SetCanonicalBytes(data[i*PointSize:][:PointSize]); err != nil {
			panic("group: Encode produced an invalid encoding")
		}
	}
	return points
}

// CompactPoint is a decoded point in 64 bytes without pointers, for keeping many
// points in memory. Only Store produces valid values: the zero value is not a
// point. It is opaque because its coordinates must never leave the process.
type CompactPoint struct{ x, y [32]byte }

// BlockPointCount is the number of compact points in one block of package blockpool.
const BlockPointCount = blockpool.BlockSize / (2 * PointSize)

// Store writes the points of m to out, which must have exactly that length.
func (m *Matrix) Store(out []CompactPoint) {
	requireEqual("len(out)", len(out), m.rowCount*m.columnCount)
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	packs := w.normalizeMatrix(m).packs
	var x, y field.Words
	var indices [laneCount]int
	for i := range packs {
		packs[i].x.GetWords(&x)
		packs[i].y.GetWords(&y)
		for lane, index := range m.listIndices(i, &indices) {
			x.PutBytes(lane, out[index].x[:])
			y.PutBytes(lane, out[index].y[:])
		}
	}
}

// Load sets m to len(points)/columnCount rows of points that Store wrote.
func (m *Matrix) Load(points []CompactPoint, columnCount int) {
	m.LoadEach(countRows(len(points), columnCount), columnCount, func(index int) *CompactPoint { return &points[index] })
}

// LoadEach is Load for points that are not contiguous. index is in row-major order.
func (m *Matrix) LoadEach(rowCount, columnCount int, getPoint func(index int) *CompactPoint) {
	defer field.ClearVectorState()
	m.setShape(rowCount, columnCount, true)
	var indices [laneCount]int
	for i := range m.packs {
		x, y := field.Words{}, field.Words{{1, 1, 1, 1, 1, 1, 1, 1}} // Unused lanes get the identity.
		for lane, index := range m.listIndices(i, &indices) {
			point := getPoint(index)
			x.SetBytes(lane, point.x[:])
			y.SetBytes(lane, point.y[:])
		}
		m.packs[i].x.SetWords(&x)
		m.packs[i].y.SetWords(&y)
		m.packs[i].completeAffine()
	}
}

// CompactIdentity is the identity. It must not be modified.
var CompactIdentity = &CompactPoint{y: [32]byte{1}}

package group

import "petrel.example/petrel/internal/crypto/field"

// inverseSqrtAMinusD is INVSQRT_A_MINUS_D of RFC 9496.
var inverseSqrtAMinusD = field.NewConstant("54469307008909316920995813868745141605393597292927456921205312896311721017578")

// Encode writes the canonical encodings of m to out, which must have exactly that
// length. It follows RFC 9496, section 4.3.2, with one exponentiation per point.
func (m *Matrix) Encode(out []byte) {
	requireEqual("len(out)", len(out), m.rowCount*m.columnCount*PointSize)
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	// u1 and u2 of each chain live in x and y of a temporary pack.
	saved := resizeBuffer(&w.packs, field.ChainCount)
	for start := 0; start < len(m.packs); start += field.ChainCount {
		packs := m.packs[start:min(start+field.ChainCount, len(m.packs))]
		for i := range packs {
			p, u1, u2 := &packs[i], &saved[i].x, &saved[i].y
			u2.Multiply(&p.x, &p.y)
			field.AddAndSubtract(&w.a, &w.b, &p.z, &p.y) // [2], [2]
			u1.Multiply(&w.a, &w.b)
			w.a.Square(u2)
			w.roots[i].Multiply(u1, &w.a)
		}
		w.inverter.InvertSqrt(w.roots[:len(packs)])
		for i := range packs {
			w.finishEncoding(&w.roots[i], &packs[i], &saved[i].x, &saved[i].y)
			m.writeEncodings(out, start+i, &w.roots[i])
		}
	}
}

// finishEncoding replaces s = ±1/sqrt(u1 * u2^2) by the encoding of p, up to sign.
func (w *workspace) finishEncoding(s *field.Element, p *pack, u1, u2 *field.Element) {
	first, second, zInverse, x, y, denominator := &w.a, &w.b, &w.c, &w.d, &w.e, &w.f
	first.Multiply(s, u1)
	second.Multiply(s, u2)
	zInverse.Multiply(first, &p.t)
	x.Multiply(&p.y, field.SqrtMinusOne)
	zInverse.Multiply(zInverse, second)
	y.Multiply(&p.x, field.SqrtMinusOne)
	w.g.Multiply(&p.t, zInverse)
	denominator.Multiply(first, inverseSqrtAMinusD)

	isRotated := w.g.IsNegative()
	x.Select(x, &p.x, isRotated)
	y.Select(y, &p.y, isRotated)
	denominator.Select(denominator, second, isRotated)

	w.g.Multiply(x, zInverse)
	y.NegateIf(y, w.g.IsNegative())
	y.Subtract(&p.z, y) // [2]
	s.Multiply(denominator, y)
}

// writeEncodings writes |s| to the positions in out of the points of one pack.
func (m *Matrix) writeEncodings(out []byte, packIndex int, s *field.Element) {
	var encodings field.Words
	var indices [laneCount]int
	s.Absolute(s)
	s.GetWords(&encodings)
	for lane, index := range m.listIndices(packIndex, &indices) {
		encodings.PutBytes(lane, out[index*PointSize:])
	}
}

// EncodeDoubled is Encode for 2m, and is several times faster for large matrices.
//
// For 2p = (e/g, h/f), the radicand of Encode is (a-d) times a known square, so
// one inversion, shared by many points, replaces the square root.
func (m *Matrix) EncodeDoubled(out []byte) {
	m.encodeWithoutRoots(out, func(w *workspace, i int, double *jacobiPack) {
		w.startDoubling(&m.packs[i])
		double.e = w.e
		double.f = w.f
		double.g = w.g
		double.h = w.h
	}, nil)
}

// jacobiPack is the point (e/g, h/f), with f^2 - h^2 = (a-d)*e^2, z = f*g and t = e*h.
// The magnitudes of e, f, g and h are at most 3, 4, 2 and 2.
type jacobiPack struct{ e, f, g, h, z, t field.Element }

// encodeWithoutRoots encodes a matrix with the shape of m, for which setPack sets e, f, g and h
// of pack i. Unless affine is nil, it receives the points with z = 1.
func (m *Matrix) encodeWithoutRoots(out []byte, setPack func(w *workspace, i int, p *jacobiPack), affine []pack) {
	requireEqual("len(out)", len(out), m.rowCount*m.columnCount*PointSize)
	w := acquireWorkspace()
	defer releaseWorkspace(w)
	for start := 0; start < len(m.packs); start += inversionPackCount {
		packs := resizeBuffer(&w.jacobiPacks, min(inversionPackCount, len(m.packs)-start))
		// A denominator is zero exactly for the identity. Its inverse is then
		// zero too, which gives the identity's encoding, 0.
		inverses := w.invertAll(len(packs), func(i int, denominator *field.Element) {
			p := &packs[i]
			setPack(w, start+i, p)
			p.t.Multiply(&p.e, &p.h)
			p.z.Multiply(&p.f, &p.g)
			denominator.Multiply(&p.t, &p.z)
		})
		for i := range packs {
			if affine != nil {
				w.setAffineFromJacobi(&affine[start+i], &packs[i], &inverses[i])
			}
			w.finishJacobiEncoding(&inverses[i], &packs[i])
			m.writeEncodings(out, start+i, &inverses[i])
		}
	}
}

// finishJacobiEncoding replaces s = 1/(p.z * p.t) by the encoding of p, up to
// sign. It overwrites p.
func (w *workspace) finishJacobiEncoding(s *field.Element, p *jacobiPack) {
	zInverse, tInverse, factor := &w.a, &w.b, &w.c
	zInverse.Multiply(&p.t, s)
	tInverse.Multiply(&p.z, s)
	w.d.Multiply(&p.t, zInverse)
	p.g.Multiply(&p.g, field.SqrtMinusOne)

	// If x*y is negative, rotate: (e, h, f) = (h, -e, g*sqrt(-1)).
	isRotated := w.d.IsNegative()
	w.e.Subtract(field.Zero, &p.e)
	p.e.Select(&p.h, &p.e, isRotated) // [3]
	p.h.Select(&w.e, &p.h, isRotated) // [3]
	p.f.Select(&p.g, &p.f, isRotated) // [4]
	factor.Select(field.SqrtMinusOne, inverseSqrtAMinusD, isRotated)

	// If x = e*f/z is negative, negate y.
	w.d.Multiply(&p.e, &p.f)
	factor.Multiply(factor, tInverse)
	w.d.Multiply(&w.d, zInverse)
	p.h.NegateIf(&p.h, w.d.IsNegative())

	// s = (f - h) * factor * h / t
	factor.Multiply(factor, &p.h)
	p.f.Subtract(&p.f, &p.h) // [7]
	s.Multiply(&p.f, factor)
}

package group

import "petrel.example/petrel/internal/crypto/field"

// Encoding a point (x, y) takes a square root of 1 - y^2. This file tracks that root
// through an addition, so that the sum needs no exponentiation. With k^2 = -1 - d,
// write the point as (e/g, h/f), where
//
//	f^2 - h^2 = k^2 * e^2,  and so  g^2 = f^2 + d * e^2.
//
// startDoubling gives this form for a double, and an encoding gives it for its point.
// The two quadrics are a Jacobi intersection: (k*e, h, g)/f are the elliptic functions
// (sn, cn, dn) for the parameter d/(1+d). Their addition theorems give
//
//	e3 = e1*f1*g2*h2 + e2*f2*g1*h1,      g3 = f1*f2*g1*g2 + d*e1*e2*h1*h2,
//	h3 = f1*f2*h1*h2 - k^2*e1*e2*g1*g2,  f3 = (f1*f2)^2 + d*k^2*(e1*e2)^2.
//
// They are complete: -d is not a square, so neither f3 nor g3 is ever zero.

// AddDoubledAndEncode sets m = decoded + 2*halves, and writes the encodings of m to out.
// decoded must be the result of Decode(encodings). m may be halves, and out may be encodings.
// It is several times faster than Add and Encode, and leaves m in the form that Store needs.
func (m *Matrix) AddDoubledAndEncode(out []byte, decoded *Matrix, encodings []byte, halves *Matrix) {
	decoded.requireSameShape(halves)
	requireEqual("len(encodings)", len(encodings), len(out))
	m.setShape(halves.rowCount, halves.columnCount, true)
	m.encodeWithoutRoots(out, func(w *workspace, i int, sum *jacobiPack) {
		var words field.Words
		m.readEncodings(&words, encodings, i)
		w.setJacobiFromEncodings(sum, &words, &decoded.packs[i].x)
		w.startDoubling(&halves.packs[i])
		w.addJacobi(sum)
	}, m.packs)
}

// setJacobiFromEncodings sets p to the points with the encodings s and the affine coordinates x.
// As y = (1 - s^2)/(1 + s^2), the square root of 1 - y^2 is 2s/(1 + s^2).
func (w *workspace) setJacobiFromEncodings(p *jacobiPack, encodings *field.Words, x *field.Element) {
	s, scale := &w.a, &w.b
	s.SetWords(encodings)
	// Only the identity has s = 0 or x = 0. It becomes (0/1, 1/1).
	isIdentity := encodings.Equal(new(field.Words))
	scale.Select(field.One, x, isIdentity)
	p.g.Add(s, s) // [2]
	p.g.Multiply(&p.g, inverseSqrtAMinusD)
	s.Square(s)
	p.e.Multiply(&p.g, x)
	field.AddAndSubtractProduct(&p.f, &p.h, scale, scale, s, 0) // x*(1 + s^2) [2], x*(1 - s^2) [2]
	p.g.Select(field.One, &p.g, isIdentity)
}

// addJacobi adds the result of startDoubling to p, whose e, f, g and h have magnitudes of at most 2.
func (w *workspace) addJacobi(p *jacobiPack) {
	w.a.Multiply(&p.e, &p.f)
	w.b.Multiply(&w.g, &w.h)
	w.c.Multiply(&w.e, &w.f)
	w.d.Multiply(&p.g, &p.h)
	e, f, g, h := &w.e, &w.f, &w.g, &w.h // e1*e2 and so on.
	e.Multiply(e, &p.e)
	f.Multiply(f, &p.f)
	g.Multiply(g, &p.g)
	h.Multiply(h, &p.h)
	p.e.Multiply(&w.a, &w.b)
	w.c.Multiply(&w.c, &w.d)
	dE, minusKKE := &w.a, e
	dE.Multiply(e, curveD)
	p.f.Square(f)
	p.g.Multiply(f, g)
	p.h.Multiply(f, h)
	minusKKE.Add(e, dE) // -k^2 = 1 + d [2]
	h.Multiply(dE, h)
	g.Multiply(minusKKE, g)
	f.Multiply(dE, minusKKE)
	p.e.Add(&p.e, &w.c)   // [2]
	p.g.Add(&p.g, h)      // [2]
	p.h.Add(&p.h, g)      // [2]
	p.f.Subtract(&p.f, f) // [2]
}

// setAffineFromJacobi sets r to p, given inverse = 1/(p.z * p.t), or 0 for the identity.
func (w *workspace) setAffineFromJacobi(r *pack, p *jacobiPack, inverse *field.Element) {
	zInverse := &w.a
	zInverse.Multiply(&p.t, inverse)
	r.y.Multiply(&p.g, &p.h)
	r.x.Multiply(&p.e, &p.f)
	r.y.Multiply(&r.y, zInverse)
	r.x.Multiply(&r.x, zInverse)
	r.y.Select(field.One, &r.y, inverse.IsZero())
	r.completeAffine()
}

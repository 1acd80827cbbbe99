package group

import (
	"unsafe"

	"petrel.example/petrel/internal/crypto/field"
)

// This file has the formulas for the curve -x^2 + y^2 = 1 + d*x^2*y^2 from
// RFC 8032, section 5.1.4. They are complete: the identity and equal operands
// need no special case. Numbers in brackets are magnitudes other than 1.

var (
	curveD        = field.NewConstant("37095705934669439343138083508754565189542113879843219016388785533085940283555")
	curveInverseD = field.NewConstant("29203323570479832313932222820853031755424015489030106335172286495629888845891")
	fieldTwo      = field.NewConstant("2")
	curveTwiceD   = field.NewConstant("16295367250680780974490674513165176452449235426866156013048779062215315747161")
)

// pack holds one point in each lane, in extended coordinates: the point is
// (x/z, y/z), and x*y = z*t.
type pack struct{ x, y, z, t field.Element }

// affineAddend is the second operand of an addition, for points with z = 1.
type affineAddend struct {
	sum, difference field.Element // y+x [2] and y-x [2]
	product         field.Element // 2*d*t
}

// addend is the second operand of an addition.
type addend struct {
	affineAddend
	z field.Element
}

const (
	packElementCount   = 4
	affineElementCount = 3
)

func (p *pack) asRecord() []field.Element         { return unsafe.Slice(&p.x, packElementCount) }
func (q *addend) asRecord() []field.Element       { return unsafe.Slice(&q.sum, packElementCount) }
func (q *affineAddend) asRecord() []field.Element { return unsafe.Slice(&q.sum, affineElementCount) }

var identity = &pack{y: *field.One, z: *field.One}

func (p *pack) copyLane(lane int, source *pack, sourceLane int) {
	for i := range packElementCount {
		p.asRecord()[i].CopyLane(lane, &source.asRecord()[i], sourceLane)
	}
}

// completeAffine sets z and t from the affine coordinates in x and y.
func (p *pack) completeAffine() {
	p.z = *field.One
	p.t.Multiply(&p.x, &p.y)
}

// varTimeSetAddend sets p to q = (2x, 2y, 2, 2t), negated if signBit is 1. The limbs of
// (y+x) ± (y-x) cancel exactly, so p.x and p.y have magnitude 2. Use p only as the
// first operand of an addition, whose largest product is then [4] * [2].
func (p *pack) varTimeSetAddend(q *affineAddend, signBit uint32) {
	field.AddAndSubtract(&p.y, &p.x, &q.sum, &q.difference)
	p.z = *fieldTwo
	p.t.Multiply(&q.product, curveInverseD)
	if signBit == 1 {
		p.x.Subtract(field.Zero, &p.x)
		p.t.Subtract(field.Zero, &p.t)
	}
}

func (q *affineAddend) setPack(p *pack) {
	field.AddAndSubtract(&q.sum, &q.difference, &p.y, &p.x)
	q.product.Multiply(&p.t, curveTwiceD)
}

func (q *addend) setPack(p *pack) {
	q.affineAddend.setPack(p)
	q.z = p.z
}

// addAffine is addSigned for an affine q, with seven multiplications.
func (w *workspace) addAffine(r, p *pack, q *affineAddend, isNegative field.Mask) {
	w.startAffineAddition(p, &p.z, q, isNegative)
	w.storeExtended(r)
}

// addSigned sets r = p - q in the lanes of isNegative, and r = p + q in the
// others, with eight multiplications.
func (w *workspace) addSigned(r, p *pack, q *addend, isNegative field.Mask) {
	w.startAddition(p, q, isNegative)
	w.storeExtended(r)
}

// addPacks sets r = p + q with nine multiplications.
func (w *workspace) addPacks(r, p, q *pack) {
	w.d.Multiply(&p.z, &q.z)
	w.affineOperand.setPack(q)
	w.startAffineAddition(p, &w.d, &w.affineOperand, 0)
	w.storeExtended(r)
}

// startAddition sets w.e, w.f, w.g and w.h so that the result of addSigned is (e/g, h/f).
func (w *workspace) startAddition(p *pack, q *addend, isNegative field.Mask) {
	w.d.Multiply(&p.z, &q.z)
	w.startAffineAddition(p, &w.d, &q.affineAddend, isNegative)
}

// startAffineAddition is startAddition, given zProduct = p.z * q.z. It computes p - q as -(-p + q):
// negating p negates its x and t, and negating the result negates e.
func (w *workspace) startAffineAddition(p *pack, zProduct *field.Element, q *affineAddend, isNegative field.Mask) {
	field.AddAndSubtractSigned(&w.b, &w.a, &p.y, &p.x, isNegative)                     // [2], [2]
	field.AddAndSubtractFromDouble(&w.g, &w.f, zProduct, &p.t, &q.product, isNegative) // [3], [3]
	w.b.Multiply(&w.b, &q.sum)
	field.AddAndSubtractProduct(&w.h, &w.e, &w.b, &w.a, &q.difference, isNegative) // [2], [2]
}

// storeProjective sets r = (w.e/w.g, w.h/w.f), except for r.t, which a doubling does not read.
func (w *workspace) storeProjective(r *pack) {
	r.z.Multiply(&w.f, &w.g)
	r.y.Multiply(&w.h, &w.g)
	r.x.Multiply(&w.e, &w.f)
}

// storeExtended sets r = (w.e/w.g, w.h/w.f).
func (w *workspace) storeExtended(r *pack) {
	w.storeProjective(r)
	r.t.Multiply(&w.e, &w.h)
}

// startDoubling sets w.e, w.f, w.g and w.h so that 2p = (e/g, h/f).
func (w *workspace) startDoubling(p *pack) {
	w.e.Add(&p.x, &p.y) // [2]
	w.a.Square(&p.x)
	w.b.Square(&p.y)
	w.c.Square(&p.z)
	w.e.Square(&w.e)
	field.AddAndSubtract(&w.h, &w.g, &w.b, &w.a) // [2], [2]
	w.c.Add(&w.c, &w.c)                          // [2]
	w.f.Subtract(&w.c, &w.g)                     // [4]
	w.e.Subtract(&w.e, &w.h)                     // [3]
}

// doublePack sets r = 2^count * p, for count >= 1.
func (w *workspace) doublePack(r, p *pack, count int) {
	for range count {
		w.startDoubling(p)
		w.storeProjective(r)
		p = r
	}
	r.t.Multiply(&w.e, &w.h)
}

// normalizePacks sets out[i] to packs[i] scaled to z = 1. out may alias packs.
func (w *workspace) normalizePacks(out, packs []pack) {
	inverses := w.invertAll(len(packs), func(i int, z *field.Element) { *z = packs[i].z })
	for i := range packs {
		out[i].x.Multiply(&packs[i].x, &inverses[i])
		out[i].y.Multiply(&packs[i].y, &inverses[i])
		out[i].completeAffine()
	}
}

package group

import "petrel.example/petrel/internal/crypto/field"

// This file maps points to the short Weierstrass form of Curve25519. There, additions of affine points
// that share an inversion take five multiplications and a squaring each, and a point has two coordinates.
// With A = 486662, the maps of RFC 7748, section 4.1, are
//
//	u = (1 + y)/(1 - y),  v = sqrt(-A-2)*u/x,  and  x = sqrt(-A-2)*u/v,  y = (u - 1)/(u + 1).
//
// A field.Pair holds (u + A/3, v), with magnitudes of at most 2 and 1. The identity has no affine form.
// It becomes u = v = 0, the point of order two, which is the same element of ristretto255.
//
// The addition is not complete: it fails for equal and for opposite operands.

var (
	montgomeryThirdA = field.NewConstant("19298681539552699237261830834781317975544997444273427339909597334652188435537")
	montgomeryScale  = field.NewConstant("6853475219497561581579357271197624642482790079785650197046958215289687604742")
)

// convertToWeierstrass passes each of packs to store, in w's memory.
func (w *workspace) convertToWeierstrass(packs []pack, store func(index int, point *field.Pair)) {
	inverses := w.invertAll(len(packs), func(i int, denominator *field.Element) {
		denominator.Subtract(&packs[i].z, &packs[i].y)
		denominator.Multiply(denominator, &packs[i].x)
	})
	for i := range packs {
		p, u, v := &packs[i], &w.pair[0], &w.pair[1]
		w.a.Add(&p.z, &p.y) // [2]
		v.Multiply(&p.z, montgomeryScale)
		w.a.Multiply(&w.a, &inverses[i])
		u.Multiply(&w.a, &p.x)
		v.Multiply(&w.a, v)
		u.Add(u, montgomeryThirdA) // [2]
		store(i, &w.pair)
	}
}

// setFromWeierstrass sets r to p, whose order must not be 2 or 4.
func (w *workspace) setFromWeierstrass(r *pack, p *field.Pair) {
	w.a.Subtract(&p[0], montgomeryThirdA) // u [3]
	w.e.Multiply(&w.a, montgomeryScale)
	field.AddAndSubtract(&w.f, &w.h, &w.a, field.One) // [4], [4]
	w.g = p[1]
	w.storeExtended(r)
}

const (
	// maxBatchPackCount is the number of packs that amortize an inversion. Their state takes 330 kB.
	maxBatchPackCount = 256
	// interleavedPackCount is the number of additions that advance together, because one alone is bound by latency.
	interleavedPackCount = 4
)

// pendingAddition is the addition of (x2, y2) to (x1, y1), while it awaits the inversion of its batch.
type pendingAddition struct {
	point field.Pair // (x1, y1), and in the end the sum.
	// difference is x1 - x2 [4], and y1 - y2 [2] times the x1 - x2 of each earlier addition.
	difference field.Pair
}

// affineAdder adds public points in batches. It has no pointers, so it is aligned.
type affineAdder struct {
	// products[i] is that of x1 - x2 over the unfinished additions whose index has parity i, or its inverse.
	products          field.Pair
	slopes, distances [interleavedPackCount]field.Element
	inverter          field.VarTimeInverter
	additions         [maxBatchPackCount]pendingAddition
}

// packAddition is eight additions of a point to a bucket.
type packAddition struct {
	points, buckets field.ShortIndices
	isNegative      field.Mask
}

// addBatch makes additions to distinct buckets, with one inversion. It returns false if a denominator is zero.
func (a *affineAdder) addBatch(buckets, points field.PairTable, batch []packAddition) bool {
	a.products = field.Pair{*field.One, *field.One}
	pending := a.additions[:len(batch)]
	for start := 0; start < len(batch); start += interleavedPackCount {
		end := min(start+interleavedPackCount, len(batch))
		for i := start; i < end; i++ {
			buckets.Gather(&pending[i].point, &batch[i].buckets)
			points.SubtractRecords(&pending[i].difference, &pending[i].point, &batch[i].points, batch[i].isNegative)
		}
		for i := start; i < end; i++ {
			difference, product := &pending[i].difference, &a.products[i&1]
			difference[1].Multiply(&difference[1], product)
			product.Multiply(product, &difference[0])
		}
	}
	if !a.inverter.Invert(&a.products) {
		return false
	}
	for end, start := len(batch), 0; end > 0; end = start {
		start = (end - 1) / interleavedPackCount * interleavedPackCount
		a.finishAdditions(pending[start:end])
		for i := end - 1; i >= start; i-- {
			buckets.Scatter(&pending[i].point, &batch[i].buckets)
		}
	}
	return true
}

// finishAdditions completes the last unfinished additions, of which the first has an even index.
func (a *affineAdder) finishAdditions(pending []pendingAddition) {
	slopes, distances := a.slopes[:len(pending)], a.distances[:len(pending)]
	for i := len(pending) - 1; i >= 0; i-- {
		inverse := &a.products[i&1]
		slopes[i].Multiply(&pending[i].difference[1], inverse)
		inverse.Multiply(inverse, &pending[i].difference[0])
	}
	// x3 = slope^2 - x1 - x2
	for i := len(pending) - 1; i >= 0; i-- {
		pending[i].point[0].SquareAndSubtract(&distances[i], &slopes[i], &pending[i].difference[0]) // distances [3]
	}
	// y3 = slope*(x1 - x3) - y1
	for i := len(pending) - 1; i >= 0; i-- {
		pending[i].point[1].MultiplyAndSubtract(&slopes[i], &distances[i])
	}
}

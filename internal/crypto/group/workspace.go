package group

import (
	"slices"

	"petrel.example/petrel/internal/crypto/field"
	"petrel.example/petrel/internal/platform/parallel"
)

// inversionPackCount is the number of packs that share one inversion: enough to
// amortize it, and few enough to stay in the L2 cache.
const inversionPackCount = 256

// workspace holds the temporaries of one operation.
type workspace struct {
	*registers
	denominators, inverses []field.Element
	packs                  []pack
	jacobiPacks            []jacobiPack
	addends                []addend
	affineAddends          []affineAddend
	biased                 []biasedScalar
	combSchedules          []combSchedule
	combs                  []comb
	normalized             Matrix
	records                field.Table
}

// registers is a separate allocation without pointers, so that it is aligned.
type registers struct {
	a, b, c, d, e, f, g, h field.Element
	affineOperand          affineAddend
	operand                addend
	first, second          pack
	pair                   field.Pair
	roots                  [field.ChainCount]field.Element
	inverter               field.Inverter
}

var workspacePool = parallel.Pool{New: func() any { return &workspace{registers: new(registers)} }}

func acquireWorkspace() *workspace { return workspacePool.Get().(*workspace) }

// releaseWorkspace wipes w, because its points and scalars may be secret.
func releaseWorkspace(w *workspace) {
	*w.registers = registers{}
	resizeBuffer(&w.denominators, 0)
	resizeBuffer(&w.inverses, 0)
	resizeBuffer(&w.packs, 0)
	resizeBuffer(&w.jacobiPacks, 0)
	resizeBuffer(&w.addends, 0)
	resizeBuffer(&w.affineAddends, 0)
	resizeBuffer(&w.biased, 0)
	resizeBuffer(&w.combSchedules, 0)
	resizeBuffer(&w.combs, 0)
	w.normalized.Wipe()
	w.records.Resize(0, packElementCount)
	field.ClearVectorState()
	workspacePool.Put(w)
}

// resizeBuffer sets the length of *buffer and returns it. A change of length wipes
// the contents, so no secret stays in the spare capacity or in a replaced array.
func resizeBuffer[T any](buffer *[]T, length int) []T {
	if length != len(*buffer) {
		clear(*buffer)
	}
	return resizePublic(buffer, length)
}

// resizePublic is resizeBuffer without the wiping.
func resizePublic[Slice ~[]T, T any](buffer *Slice, length int) Slice {
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
	return *buffer
}

// invertAll returns the inverses of count denominators, with 0 for 0.
func (w *workspace) invertAll(count int, setDenominator func(i int, z *field.Element)) []field.Element {
	for i := range resizeBuffer(&w.denominators, count) {
		setDenominator(i, &w.denominators[i])
	}
	w.inverter.InvertAll(resizeBuffer(&w.inverses, count), w.denominators)
	return w.inverses
}

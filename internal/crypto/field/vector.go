//go:build goexperiment.simd && amd64 && !go1.28

package field

import (
	"simd/archsimd"
	"unsafe"
)

// This file has what the AVX-512 and AVX2 kernels share. simd/archsimd is
// experimental, so the build constraint admits only the tested versions of Go.
// The kernels load and store through pointer conversions, because the package's
// functions for that differ between those versions.

const (
	hasVectorKernels = true

	limbBits = 51
	limbMask = 1<<limbBits - 1
)

var currentPlatform = platform{
	hasAVX512:        archsimd.X86.AVX512(),
	hasAVX2AndFMA:    archsimd.X86.AVX2() && archsimd.X86.FMA(),
	hasVectorKernels: true,
}

func clearVectorState() { archsimd.ClearAVXUpperBits() }

// fillVector repeats values over the lanes of vector. It runs on any CPU.
func fillVector[Lane, Vector any](vector *Vector, values ...Lane) {
	lanes := unsafe.Slice((*Lane)(unsafe.Pointer(vector)), unsafe.Sizeof(*vector)/unsafe.Sizeof(values[0]))
	for i := range lanes {
		lanes[i] = values[i%len(values)]
	}
}

func copyLaneVector(z *Element, lane int, source *Element, sourceLane int) {
	for i := range limbCount {
		z.lines[i][lane] = source.lines[i][sourceLane]
	}
}

func asTail(record *pairRecord) *archsimd.Int64x2 {
	return (*archsimd.Int64x2)(unsafe.Pointer(&record.tail))
}

func joinTails(low, high *pairRecord) archsimd.Int64x4 {
	// The low half of this load is the end of the head.
	return (*archsimd.Int64x4)(unsafe.Pointer(&high.head[LaneCount-2])).SetLo(*asTail(low))
}

//go:build goexperiment.simd && amd64 && go1.27 && !go1.28

package field

// These operations have different names in Go 1.26 and 1.27.

func roundToInteger(x float64x4) float64x4 { return x.Round() }

func joinLowPairs(x, y uint64x4) uint64x4  { return x.ConcatPermute128Scalars(0, 2, y) }
func joinHighPairs(x, y uint64x4) uint64x4 { return x.ConcatPermute128Scalars(1, 3, y) }

package verify

import "petrel.example/petrel/internal/crypto/field"

// GetKernelName returns the implementation of the group arithmetic that this program
// uses: "avx512", "avx2" or "portable". A build without GOEXPERIMENT=simd has only the
// portable kernel, which needs four to five times the CPU time of avx512.
func GetKernelName() string { return field.GetKernelName() }

package group

import "unsafe"

// prefetchPackCount is the number of packs that are brought into the cache at once. An addition
// is too long for the CPU to overlap its cache misses with the next, so sums take them in bursts.
const prefetchPackCount = 64

// readCacheLines stands in for a prefetch instruction, which Go lacks. Its result only
// keeps the compiler from removing the reads.
//
//go:noinline
func readCacheLines[T any](values []T) (checksum byte) {
	const cacheLineSize = 64
	data := unsafe.Slice((*byte)(unsafe.Pointer(&values[0])), len(values)*int(unsafe.Sizeof(values[0])))
	for offset := 0; offset < len(data); offset += cacheLineSize {
		checksum += data[offset]
	}
	return checksum
}

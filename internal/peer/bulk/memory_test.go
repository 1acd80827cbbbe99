package bulk

import (
	"runtime/debug"
	"testing"
)

func TestMappedMemoryLowersTheRuntimeLimit(t *testing.T) {
	const limit, reservedSize = 1 << 40, 8 * segmentSize
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limit))
	store, err := NewStore(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	// A round that has outgrown the cache reserves 0 bytes.
	for _, size := range []int64{reservedSize, 0} {
		if err := store.Reserve(t.Context(), nil, size); err != nil || debug.SetMemoryLimit(-1) != limit-size {
			t.Errorf("limit %d and error %v after reserving %d bytes, expected %d", debug.SetMemoryLimit(-1), err, size, limit-size)
		}
	}
}

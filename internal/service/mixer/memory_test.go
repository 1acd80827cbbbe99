package mixer

import (
	"runtime/debug"
	"testing"

	"petrel.example/petrel/internal/crypto/elgamal"
)

func TestCachesFollowTheMemoryLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	m := &Worker{WorkerConfig: WorkerConfig{MaxCachedRowCount: elgamal.MaxCachedRowCount}}
	for _, test := range []struct {
		limitMiB, rowCount             int
		hasFullCache, hasLastListCache bool
	}{
		{1024, 60_000, true, true},
		{1024, 200_000, false, true},
		{900, 200_000, false, false},
		{7168, 2_000_000, false, true},
		{5120, 2_000_000, false, false},
	} {
		debug.SetMemoryLimit(int64(test.limitMiB) << 20)
		if full, last := m.hasFullCache(test.rowCount), hasLastListCache(test.rowCount); full != test.hasFullCache || last != test.hasLastListCache {
			t.Errorf("got %t and %t, expected %+v", full, last, test)
		}
	}
}

func TestMaxRowCountFollowsTheMemoryLimit(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	for limitMiB, expected := range map[int64]int{240: 26_214, 640: 104_857, 7372: 3_046_113, 1 << 40: 1 << 24} {
		debug.SetMemoryLimit(limitMiB << 20)
		if actual := GetMaxRowCount(); actual != expected {
			t.Errorf("limit of %d MiB: %d rows, expected %d", limitMiB, actual, expected)
		}
	}
}

// Package sample selects the slow tests that "go test -short" runs.
package sample

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"testing"
)

const (
	// interval is the number of tests for each one that -short runs.
	interval = 6
	// seedVariable is no flag, because only the packages that import this one would accept that.
	seedVariable = "PETREL_SAMPLE_SEED"
)

// SkipUnlessSelected skips t under -short, unless the seed selects its name.
func SkipUnlessSelected(t *testing.T) {
	t.Helper()
	hash := sha256.Sum256([]byte(cmp.Or(os.Getenv(seedVariable), "1") + t.Name()))
	if testing.Short() && binary.BigEndian.Uint64(hash[:])%interval != 0 {
		t.Skip("is not in the sample of " + seedVariable)
	}
}

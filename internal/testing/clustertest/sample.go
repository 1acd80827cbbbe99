package clustertest

import (
	"crypto/sha256"
	"encoding/binary"
	"flag"
	"fmt"
	"testing"
)

// sampleInterval is the number of tests for each one that -short runs.
const sampleInterval = 6

var sampleSeed = flag.Uint64("sample-seed", 1, "selects the tests with a cluster that -short runs")

// SkipUnlessSampled skips t under -short, unless -sample-seed selects its name.
func SkipUnlessSampled(t *testing.T) {
	t.Helper()
	hash := sha256.Sum256(fmt.Append(nil, *sampleSeed, t.Name()))
	if testing.Short() && binary.BigEndian.Uint64(hash[:])%sampleInterval != 0 {
		t.Skip("is not in the sample of -sample-seed")
	}
}

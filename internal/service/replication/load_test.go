package replication

import (
	"slices"
	"testing"
)

func TestDownloadsAreSpreadBySizeAndWeight(t *testing.T) {
	var loads loadCounts[string]
	keys, weights := []string{"small", "large"}, []int{1, 3}
	var indexes []int
	var releases []func()
	for _, size := range []int{600, 100, 100, 100, 100} {
		index, release := loads.acquire(keys, size, func(index int) int { return weights[index] })
		indexes, releases = append(indexes, index), append(releases, release)
	}
	if expected := []int{1, 0, 0, 1, 1}; !slices.Equal(indexes, expected) {
		t.Errorf("indexes %v, expected %v", indexes, expected)
	}
	for _, release := range releases {
		release()
	}
	if len(loads.sizes) > 0 {
		t.Errorf("sizes %v remain after all releases", loads.sizes)
	}
}

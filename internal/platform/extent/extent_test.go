package extent

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

const offsetCount = 40

func drawExtent(t *rapid.T) Extent {
	return Extent{rapid.Int64Range(0, offsetCount).Draw(t, "start"), rapid.Int64Range(0, offsetCount).Draw(t, "end")}
}

func buildMask(e Extent) uint64 { return (1<<e.GetSize() - 1) << e.Start }

func drawSet(t *rapid.T) (set Set, mask uint64) {
	for range rapid.IntRange(0, 6).Draw(t, "count") {
		e := drawExtent(t)
		e.End = min(e.End, e.Start+8)
		set, mask = set.Add(e), mask|buildMask(e)
	}
	return set, mask
}

func checkSet(t *rapid.T, actual Set, mask uint64) {
	var expected Set
	for offset := range int64(offsetCount) {
		if mask>>offset&1 == 0 {
			continue
		} else if offset == 0 || mask>>(offset-1)&1 == 0 {
			expected = append(expected, Extent{Start: offset})
		}
		expected[len(expected)-1].End = offset + 1
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("the set is %v, expected %v", actual, expected)
	}
}

func TestSetsAgreeWithBitMasks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, firstMask := drawSet(t)
		second, secondMask := drawSet(t)
		checkSet(t, first, firstMask)
		checkSet(t, first.Intersect(second), firstMask&secondMask)
		checkSet(t, first.Subtract(second), firstMask&^secondMask)
		if e := drawExtent(t); first.Contains(e) != (buildMask(e)&^firstMask == 0) {
			t.Fatalf("%v.Contains(%v) is %t", first, e, first.Contains(e))
		}
	})
}

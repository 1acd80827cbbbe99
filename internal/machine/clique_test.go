package machine

import (
	"math/rand/v2"
	"testing"
)

// drawLinks returns the peers that each of operatorCount operators reaches, itself included.
func drawLinks(random *rand.Rand, operatorCount, cutCount int) []OperatorSet {
	links := make([]OperatorSet, operatorCount+1)
	for operator := range links {
		links[operator] = 1<<operatorCount - 1
	}
	for range cutCount {
		ends := random.Perm(operatorCount)
		links[ends[0]+1].Remove(ends[1] + 1)
	}
	return links
}

func isClique(links []OperatorSet, members OperatorSet) bool {
	for operator := range members.All() {
		if members&^links[operator] != 0 {
			return false
		}
	}
	return true
}

func findClique(links []OperatorSet) OperatorSet {
	return FindLargestClique(links[0], func(operator, peer int) bool { return links[operator].Contains(peer) })
}

func TestLargestCliqueMatchesExhaustiveSearch(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		links, expected := drawLinks(random, 9, random.IntN(30)), 0
		for subset := range OperatorSet(1 << 9) {
			if isClique(links, subset) {
				expected = max(expected, subset.Len())
			}
		}
		if actual := findClique(links); actual.Len() != expected || !isClique(links, actual) {
			t.Fatalf("links %09b: result %09b, expected a clique of %d", links[1:], actual, expected)
		}
	}
}

func TestCliqueSearchEndsForLargestRoster(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for cutCount := range 300 {
		links := drawLinks(random, 63, cutCount)
		if actual := findClique(links); actual.Len() < max(2, 63-cutCount) || !isClique(links, actual) {
			t.Fatalf("%d cuts: result %b is too small or no clique", cutCount, actual)
		}
	}
}

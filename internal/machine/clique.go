package machine

import "petrel.example/petrel/protocol"

// maxCliqueBranchCount bounds the time of FindLargestClique, which is exponential in the worst case.
// With 19 candidates, no graph needs more branches.
const maxCliqueBranchCount = 1024

// FindLargestClique returns a largest subset of candidates in which canReach holds for every ordered
// pair of different operators. With more than 19 candidates, it may return a smaller such subset.
func FindLargestClique(candidates OperatorSet, canReach func(operator, peer int) bool) OperatorSet {
	var search cliqueSearch
	for operator := range candidates.All() {
		for peer := range candidates.All() {
			if operator != peer && !canReach(operator, peer) {
				search.brokenLinks[operator].Add(peer)
				search.brokenLinks[peer].Add(operator)
			}
		}
	}
	search.visitSubsets(candidates)
	return search.largest
}

type cliqueSearch struct {
	brokenLinks [protocol.MaxOperatorCount + 1]OperatorSet // By roster index.
	largest     OperatorSet
	branchCount int
}

// visitSubsets takes the operator with the most broken links, and drops either it or their other ends.
func (s *cliqueSearch) visitSubsets(candidates OperatorSet) {
	if candidates.Len() <= s.largest.Len() {
		return
	}
	worst, worstCount := 0, 0
	for operator := range candidates.All() {
		if count := (s.brokenLinks[operator] & candidates).Len(); count > worstCount {
			worst, worstCount = operator, count
		}
	}
	if worstCount == 0 {
		s.largest = candidates
		return
	}
	others := candidates
	others.Remove(worst)
	s.visitSubsets(others)
	// The two ends of an isolated broken link are equivalent.
	if worstCount > 1 && s.branchCount < maxCliqueBranchCount {
		s.branchCount++
		s.visitSubsets(candidates &^ s.brokenLinks[worst])
	}
}

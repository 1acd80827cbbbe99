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

// FindSlowOperators returns a smallest subset of candidates without which no candidate
// reports itself or another one as slow.
func FindSlowOperators(candidates OperatorSet, getReport func(operator int) OperatorSet) OperatorSet {
	fast := candidates
	for operator := range candidates.All() {
		if getReport(operator).Contains(operator) {
			fast.Remove(operator)
		}
	}
	return candidates &^ FindLargestClique(fast, func(operator, peer int) bool { return !getReport(operator).Contains(peer) })
}

// GetFailureMargin returns how many of readyCount connected operators may fail, if slowCount of
// them are slow. It is negative only without a quorum, because slow operators may still finish a round.
func GetFailureMargin(readyCount, slowCount, quorum int) int {
	return min(readyCount-quorum, max(readyCount-slowCount-quorum, 0))
}

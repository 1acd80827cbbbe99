package pool

import "testing"

// A round opens its proposed input set before the decision, and the decided one can be larger.
func TestSmallProposalGivesALargeInputSetNoWeightsThatExceedAWorker(t *testing.T) {
	const round, maxRowCount = 7, 100_000
	layout, _ := NewLocalLayouts(t.Context(), Endpoint{Weight: 1}, Endpoint{Weight: 1})
	balanced, nominal := NewWeights([]int{255, 51}), layout.GetNominalWeights()
	layout.SetBalance(Balance{Weights: balanced, MaxRowCount: maxRowCount})
	// The first proposal can still be decided after a second one.
	for _, rowCount := range []int{maxRowCount, maxRowCount + 1, maxRowCount} {
		expected := balanced
		if rowCount > maxRowCount {
			expected = nominal
		}
		if actual := layout.FixWeights(round, rowCount); actual != expected {
			t.Errorf("%d rows have the weights %v, expected %v", rowCount, actual.List(), expected.List())
		}
		layout.SetBalance(Balance{})
		if announced := layout.Announce().GetWeights(round, rowCount); announced != expected {
			t.Errorf("peers get the weights %v for %d rows, expected %v", announced.List(), rowCount, expected.List())
		}
	}
}

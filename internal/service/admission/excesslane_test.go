package admission

import (
	"testing"

	"petrel.example/petrel/internal/machine/intake"
)

func TestResumedLaneBeyondTheTipQuotaIsReplaced(t *testing.T) {
	c, laneCount := newCluster(t, 3), intake.GetMaxTipCount(3)
	excessSubmissions := encodeAll(c.network.GenerateSubmissions(1, 1))
	var frames [][]byte
	for range laneCount {
		frames = append(frames, encodeFrame(c.network.NewBatch(1, c.network.GenerateSubmissions(1, 1))))
	}
	for operator := 1; operator <= 3; operator++ {
		c.getNode(operator).stop()
	}
	// Each runs alone. After a loss of data, operator 1 opens its lane before the last earlier one has returned.
	for operator, heldCount := range map[int]int{1: laneCount - 1, 2: laneCount, 3: laneCount} {
		c.startNode(operator)
		for _, frame := range frames[:heldCount] {
			c.getNode(operator).ReceiveFrame(operator%3+1, frame)
		}
		c.waitUntil("the operator holds its lanes", func() bool { return c.countBatched(operator, 1) == heldCount })
		if operator == 1 {
			c.waitUntil("a new lane", func() bool {
				return c.getNode(1).Submit(t.Context(), excessSubmissions)[0].Problem != nil && c.countBatched(1, 1) > heldCount
			})
		}
		c.getNode(operator).stop()
	}
	for operator := 1; operator <= 3; operator++ {
		c.startNode(operator)
	}
	c.waitUntil("a receipt", func() bool { return c.submitNew().Problem == nil })

	if problem := c.getNode(1).Submit(t.Context(), excessSubmissions)[0].Problem; problem != nil {
		t.Errorf("the submission in the excess lane got %v, expected a receipt", problem)
	}
}

// Peers can disagree on which lane exceeds the quota, so an earlier receipt does not show that the next quorum acks the lane.
func TestBackedUpLaneBeyondTheTipQuotaIsReplacedAfterAReceipt(t *testing.T) {
	c, laneCount := newCluster(t, 3), intake.GetMaxTipCount(3)
	c.waitUntil("a receipt", func() bool { return c.submitNew().Problem == nil })
	for range laneCount {
		c.getNode(1).ReceiveFrame(2, encodeFrame(c.network.NewBatch(1, c.network.GenerateSubmissions(1, 1))))
	}
	c.waitUntil("a receipt in a resumed lane", func() bool { return c.submitNew().Problem == nil && !c.getNode(1).findLane(1).isNew })
	laneID := c.getNode(1).findLane(1).id
	c.getNode(2).stop()
	c.getNode(3).stop()
	c.waitUntil("another lane", func() bool { return c.submitNew().Problem != nil && c.getNode(1).findLane(1).id != laneID })
}

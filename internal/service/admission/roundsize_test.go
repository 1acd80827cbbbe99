package admission

import (
	"testing"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/machine/intake"
)

// Round 2 takes the late submissions of label 1 and those of label 2, but not the earlier ones of label 1.
func TestRoundStaysWithinMaxRowCount(t *testing.T) {
	const maxRowCount = 3
	c := newCluster(t, 3)
	c.getNode(1).health.Store(&Health{HasQuorum: true, MaxRowCount: maxRowCount})
	onTime := c.network.GenerateSubmissions(1, maxRowCount+1)
	c.checkSubmit(1, codeReceipt, onTime[:maxRowCount]...)
	c.checkSubmit(1, wire.CodeOverloaded, onTime[maxRowCount])
	c.checkSubmit(1, codeReceipt, onTime[0])

	c.elapsed.Add(int64(c.network.RoundDuration))
	for index := 1; index <= 3; index++ {
		c.getNode(index).runStep(func(m *intake.Machine) { m.StopAcks(1) })
	}
	c.checkSubmit(1, codeReceipt, onTime[maxRowCount])
	c.checkSubmit(1, codeReceipt, c.network.GenerateSubmissions(2, maxRowCount-1)...)
	for label := uint64(1); label <= 2; label++ {
		c.checkSubmit(1, wire.CodeOverloaded, c.network.GenerateSubmissions(label, 1)...)
	}
}

func TestRestartedEntryCountsTheLateSubmissionsOfTheNextRound(t *testing.T) {
	const maxRowCount, lateCount = 5, 3
	c := newCluster(t, 3)
	c.checkSubmit(1, codeReceipt, c.network.GenerateSubmissions(1, maxRowCount)...)
	c.closeRound(1)
	c.checkSubmit(1, codeReceipt, c.network.GenerateSubmissions(1, lateCount)...)
	c.getNode(1).runStep(func(m *intake.Machine) { m.Forget(1) })
	c.restartNode(1)
	c.getNode(1).health.Store(&Health{HasQuorum: true, MaxRowCount: maxRowCount})
	counts := c.submitAll(t.Context(), 1, c.network.GenerateSubmissions(2, maxRowCount))
	if counts[codeReceipt] != maxRowCount-lateCount {
		t.Errorf("results %v, expected %d receipts", counts, maxRowCount-lateCount)
	}
}

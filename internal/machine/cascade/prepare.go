package cascade

import (
	"slices"
	"time"
)

const (
	// warmUpLead is how long before cutoff the bulk connections are warmed up.
	warmUpLead = 3 * time.Second
	// Outside these sizes, TCP's slow start takes a negligible part of a round.
	minWarmedRowCount = 8192
	maxWarmedRowCount = 200_000
)

// preparation is the work done for the next round before its cutoff.
type preparation struct {
	preparedRowCount int
	warmedRound      uint64
}

// Prepare uses idle time before cutoff. rowCount is the open round's size so far.
func (c *Cascade) Prepare(rowCount int) {
	c.sampleClockOffsets()
	if rowCount == 0 || c.findActiveRound() != nil {
		c.preparedRowCount = 0
		return
	}
	if growth := rowCount - c.preparedRowCount; growth != 0 {
		// The margin covers the submissions that arrive before the next call.
		c.env.Start(Precompute{rowCount + min(2*max(growth, 0), rowCount/4)})
		c.preparedRowCount = rowCount
	}
	open := c.env.Network.OpenRound(c.env.Wall)
	needsWarmUp := rowCount >= minWarmedRowCount && rowCount <= maxWarmedRowCount
	// A warm-up that started later would compete with the round for the link.
	remaining := c.env.Network.Cutoff(open).Sub(c.env.Wall)
	if needsWarmUp && open != c.warmedRound && remaining < warmUpLead && remaining >= warmUpLead/2 {
		c.warmedRound = open
		c.env.Start(WarmUp{slices.DeleteFunc(c.listPredecessors(c.listShortRing(open)), c.peers.IsSuspected)})
	}
}

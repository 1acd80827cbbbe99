package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
)

const precomputeInterval = time.Second

// preparation is the work done for the open round before its cutoff.
type preparation struct {
	rowCount, precomputedRowCount int
	nextPrecomputeAt              time.Duration
}

// Prepare uses idle time before cutoff. rowCount is the open round's size so far.
func (c *Cascade) Prepare(rowCount int) {
	p := &c.preparation
	p.rowCount = rowCount
	c.meter.SetOpenRowCount(rowCount)
	if c.env.Uptime < p.nextPrecomputeAt {
		return
	}
	p.nextPrecomputeAt = c.env.Uptime + precomputeInterval
	c.topology.sampleClockOffsets()
	if active := c.findActiveRound(); rowCount == 0 || active != nil {
		p.precomputedRowCount = 0
		c.prepareWaitingRound(active)
	} else if growth := rowCount - p.precomputedRowCount; growth != 0 {
		// The margin covers the submissions that arrive before the next call.
		c.env.Start(job.Precompute{RowCount: rowCount + min(2*max(growth, 0), rowCount/4)})
		p.precomputedRowCount = rowCount
	}
}

// prepareWaitingRound uses the cascade's idle time for the round after active, which may be nil. It starts once
// the cascade is under way, so that the first hop of active competes with nothing.
func (c *Cascade) prepareWaitingRound(active *round) {
	if active == nil || active.attempt.Last == nil {
		return
	}
	for _, r := range c.rounds {
		if r.number > active.number && r.input.RowCount > 0 {
			c.env.Start(job.Precompute{RowCount: r.input.RowCount, IsDuringRound: true})
			return
		}
	}
}

// warmUpPredecessors prepares the connections on which lists will arrive, also after one exclusion.
func (c *Cascade) warmUpPredecessors(round uint64) {
	listSenders := func(ring []int, count int) []int {
		peers := slices.DeleteFunc(recordlog.ListPredecessors(ring, c.env.Self), func(peer int) bool {
			return c.peers.IsSuspected(peer) || c.IsStraggler(peer)
		})
		return peers[:min(count, len(peers))]
	}
	var peers []int
	shortRing, rosterRing := c.topology.listShortRing(round), recordlog.ListRosterRing(c.env, round)
	for _, peer := range slices.Concat(listSenders(shortRing, 2), listSenders(rosterRing, 1)) {
		if len(peers) == 0 || !slices.Contains(peers, peer) &&
			c.topology.getRoundTrip(c.env.Self, peer) > roundTripTolerance {
			peers = append(peers, peer)
		}
	}
	c.env.Start(job.WarmUp{Peers: peers})
}

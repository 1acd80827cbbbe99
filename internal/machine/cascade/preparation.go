package cascade

import (
	"slices"
	"time"

	"petrel.example/petrel/internal/machine/cascade/job"
)

const (
	// Below minProbedRowCount, no slow link or processor delays a round much. Above
	// maxProbedRowCount, intake is too busy before the cutoff for a fair measurement.
	minProbedRowCount = 8192
	maxProbedRowCount = 200_000

	// measuredRowCount takes about 50 ms on eight cores, and so outlasts the burst that a CPU quota permits.
	measuredRowCount = 60_000

	precomputeInterval = time.Second

	// Each step starts at its lead before the cutoff, or as soon as the round is large enough, but not after its minimum lead.
	speedLead, minSpeedLead   = 5 * time.Second, time.Second
	probeLead, minProbeLead   = 4 * time.Second, probeTimeout - 500*time.Millisecond
	warmUpLead, minWarmUpLead = 2 * time.Second, time.Second
)

// preparation is the work done for the open round before its cutoff.
type preparation struct {
	rowCount, previousRowCount int // Of the open round so far, and of the last published one with rows.
	precomputedRowCount        int
	nextPrecomputeAt           time.Duration
	// These are the latest rounds for which each step has run.
	measuredRound, probedRound, warmedRound uint64
}

func isProbedSize(rowCount int) bool {
	return rowCount >= minProbedRowCount && rowCount <= maxProbedRowCount
}

// getExpectedRowCount also uses the peers' reports, because a slow operator holds few rows before the cutoff.
func (c *Cascade) getExpectedRowCount() int {
	return max(c.preparation.rowCount, c.preparation.previousRowCount, c.stragglers.reportedRowCount)
}

// Prepare uses idle time before cutoff. rowCount is the open round's size so far.
func (c *Cascade) Prepare(rowCount int) {
	p := &c.preparation
	if p.rowCount = rowCount; c.env.Uptime < p.nextPrecomputeAt {
		return
	}
	p.nextPrecomputeAt = c.env.Uptime + precomputeInterval
	c.topology.sampleClockOffsets()
	if rowCount == 0 || c.findActiveRound() != nil {
		p.precomputedRowCount = 0
	} else if growth := rowCount - p.precomputedRowCount; growth != 0 {
		// The margin covers the submissions that arrive before the next call.
		c.env.Start(job.Precompute{RowCount: rowCount + min(2*max(growth, 0), rowCount/4)})
		p.precomputedRowCount = rowCount
	}
}

// prepareCutoff measures processors and links, so that a slow operator is left out before it has
// delayed a round. An operator that counts as slow is measured before every cutoff, so that it can return.
func (c *Cascade) prepareCutoff() {
	p, open := &c.preparation, c.env.Network.OpenRound(c.env.Wall)
	c.stragglers.speeds[c.env.Self].RowCount = max(p.rowCount, p.previousRowCount)
	rowCount, remaining := c.getExpectedRowCount(), c.env.Network.Cutoff(open).Sub(c.env.Wall)
	isUseful := rowCount >= minProbedRowCount && p.rowCount <= maxProbedRowCount && c.findActiveRound() == nil
	takeStep := func(latestRound *uint64, lead, minLead time.Duration, isRequired bool) bool {
		isDue := *latestRound != open && remaining <= lead && (isRequired || isUseful && remaining > minLead)
		if isDue {
			*latestRound = open
		}
		return isDue
	}
	isSlow := c.stragglers.hasSlowProcessor(c.env.Self, max(rowCount, maxProbedRowCount))
	c.stragglers.reportRunningMeasurement()
	if takeStep(&p.measuredRound, speedLead, minSpeedLead, isSlow) {
		c.stragglers.startMeasurement()
	}
	hasSlowDownlink := c.stragglers.hasSlowDownlink(c.env.Self, rowCount)
	if takeStep(&p.probedRound, probeLead, minProbeLead, hasSlowDownlink || c.stragglers.probes.slowPeers != 0) {
		if hasSlowDownlink {
			c.stragglers.probes.start(max(rowCount, minProbedRowCount), true)
		} else {
			c.stragglers.probes.start(rowCount, isUseful && remaining > minProbeLead)
		}
	}
	awaitsLinkRate := c.stragglers.probes.linkRate == 0 && c.stragglers.probes.running.pending != 0
	if !awaitsLinkRate && takeStep(&p.warmedRound, warmUpLead, minWarmUpLead, false) {
		if isSlow { // One sample can be disturbed.
			c.stragglers.startMeasurement()
		}
		c.warmUpPredecessors(open)
	}
}

// warmUpPredecessors prepares the connections on which lists will arrive, also after one exclusion.
// A slow link needs no warm-up.
func (c *Cascade) warmUpPredecessors(round uint64) {
	listSenders := func(ring []int, count int) []int {
		peers := slices.DeleteFunc(listPredecessors(ring, c.env.Self), func(peer int) bool { return c.peers.IsSuspected(peer) || c.IsStraggler(peer) })
		return peers[:min(count, len(peers))]
	}
	var peers []int
	for _, peer := range slices.Concat(listSenders(c.topology.listShortRing(round), 2), listSenders(listRosterRing(c.env, round), 1)) {
		if len(peers) == 0 || !slices.Contains(peers, peer) && c.topology.getRoundTrip(c.env.Self, peer) > roundTripTolerance {
			peers = append(peers, peer)
		}
	}
	if c.stragglers.probes.linkRate > defaultLinkRate {
		c.env.Start(job.WarmUp{Peers: peers})
	}
}

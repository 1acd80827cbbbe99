package cascade

import (
	"time"

	"petrel.example/petrel/internal/machine"
)

// An operator that needs longer than these times for one list would, in a bare quorum, use
// much of the 180 s that a round may take.
const (
	maxListDecodeTime  = 2 * time.Second
	maxListReceiveTime = 10 * time.Second
)

// SetUndialablePeers reports the peers that send heartbeats, but accept no connection for batches or files.
func (c *Cascade) SetUndialablePeers(peers machine.OperatorSet) { c.undialable = peers }

// listBlockedPeers returns the peers that can serve no list of a round of rowCount rows. Unlike a late probe, a failed dial
// is conclusive on slow processors and links too. If a quorum is undialable, the fault is this operator's.
func (h *host) listBlockedPeers(rowCount int) machine.OperatorSet {
	if !isProbedSize(rowCount) || h.undialable.Len() > getMaxFaultCount(h.env) {
		return 0
	}
	return h.undialable
}

// GetSlowOperators returns the peers that have failed their latest probe, and this operator if
// its latest measurements are too slow for a round of the expected size.
func (c *Cascade) GetSlowOperators() machine.OperatorSet {
	slow, own, rowCount := c.stragglers.probes.slowPeers, c.stragglers.speeds[c.env.Self], time.Duration(c.getExpectedRowCount())
	if rowCount*own.DecodeTime > maxListDecodeTime || rowCount*own.ReceiveTime > maxListReceiveTime {
		slow.Add(c.env.Self)
	}
	return slow
}

// GetNextProbedCutoff returns the first cutoff whose probes have not started.
func (c *Cascade) GetNextProbedCutoff() time.Time {
	return c.env.Network.Cutoff(c.env.Network.OpenRound(c.env.Wall.Add(probeLead)))
}

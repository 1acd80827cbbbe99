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

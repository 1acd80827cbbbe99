package liveness

import (
	"slices"
	"time"

	"petrel.example/petrel/protocol"
)

const (
	// maxClockTolerance covers the one-way delay of a heartbeat between continents.
	maxClockTolerance = 200 * time.Millisecond
	// maxClockOffset is a third of the time that a round may take. In a bare quorum,
	// the slowest clock delays every round by its offset.
	maxClockOffset = time.Minute
)

// IsClockWrong reports whether the local clock is far from those of most peers that are heard.
func (d *Detector) IsClockWrong() bool {
	heardCount, distantCount := 0, 0
	for operator := range d.peers {
		if d.isHeard(operator) {
			heardCount++
			if d.peers[operator].clockOffset.Abs() > maxClockOffset {
				distantCount++
			}
		}
	}
	return 2*distantCount > heardCount
}

// GetClosedRound returns the last round whose cutoff has passed on a quorum of
// clocks. Only current reports count, so clocks that jump ahead at different times
// never add up to a quorum. The result is 0 while fewer than a quorum are heard.
func (d *Detector) GetClosedRound() uint64 { return d.closedRound }

func (d *Detector) getClosedRoundAt(clock time.Time) uint64 {
	return max(d.env.Network.OpenRound(clock), 1) - 1
}

// estimateClosedRound returns the last cutoff that the clock of the peer operator has
// passed. A report is one message delay old on arrival, so a clock that seems only that
// far behind counts as equal to the local one. Operators whose clocks agree therefore
// seal at the cutoff itself, and never earlier than the tolerance before a quorum's.
func (d *Detector) estimateClosedRound(operator int) uint64 {
	state := &d.peers[operator]
	clock := state.clock.Add(d.env.Uptime - state.reportedAt)
	if lag := d.env.Wall.Sub(clock); lag > 0 && lag <= min(maxClockTolerance, d.env.Network.RoundDuration/16) {
		clock = d.env.Wall
	}
	return d.getClosedRoundAt(clock)
}

func (d *Detector) updateClosedRound() {
	rounds := append(make([]uint64, 0, protocol.MaxOperatorCount), d.ownRound)
	heardCount := 0
	for operator := range d.peers {
		if !d.isHeard(operator) {
			continue
		}
		heardCount++
		if d.env.Uptime-d.peers[operator].reportedAt <= d.timeout {
			rounds = append(rounds, d.estimateClosedRound(operator))
		}
	}
	slices.Sort(rounds)
	getHighest := func(rank int) uint64 {
		if rank > len(rounds) {
			return 0
		}
		return rounds[len(rounds)-rank]
	}
	d.closedRound = getHighest(d.env.Quorum())

	// A quorum of reports can be one honest clock that has stepped, confirmed by every
	// malicious operator. All other operators are then up, so every peer is heard, or is
	// still connecting. The round then also needs one more report, or steady time, which
	// no step moves. With a peer down, a step that all clocks take together is followed.
	if heardCount == d.env.OperatorCount()-1 || d.env.Uptime < startupGrace+minTimeout {
		steadyRound := d.getClosedRoundAt(d.env.StartTime.Add(d.env.Monotonic))
		d.closedRound = min(d.closedRound, max(getHighest(d.env.Quorum()+1), steadyRound))
	}
}

package cascade

import (
	"math"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/cascade/recordlog"
)

const (
	unknownRoundTrip     = time.Hour
	clockOffsetsInterval = 5 * time.Second
	// Round trips that differ by less count as equal, so that noise does not reorder the ring.
	roundTripTolerance = 25 * time.Millisecond
)

// ClockOffsets holds, by roster index from 0, each operator's clock minus the
// sender's, less the message delay. The two values of a pair add up to minus their
// round trip time.
type ClockOffsets struct{ Offsets []time.Duration }

// MessageKind implements machine.Message.
func (ClockOffsets) MessageKind() string { return "cascade/clock-offsets" }

// topology is what this operator knows of the round trip times between all operators.
type topology struct {
	env            *machine.Env
	peers          Peers
	offsets        map[int][]time.Duration // By sender.
	sampledOffsets []time.Duration         // The highest, so least delayed, since the last message.
	nextOffsetsAt  time.Duration
}

func newTopology(env *machine.Env, peers Peers) topology {
	return topology{env: env, peers: peers, offsets: map[int][]time.Duration{}, nextOffsetsAt: clockOffsetsInterval}
}

func (t *topology) setOffsets(sender int, offsets []time.Duration) {
	if len(offsets) == t.env.OperatorCount() {
		t.offsets[sender] = offsets
	}
}

func (t *topology) sampleClockOffsets() {
	if t.sampledOffsets == nil {
		t.sampledOffsets = slices.Repeat([]time.Duration{math.MinInt64}, t.env.OperatorCount())
	}
	for i := range t.sampledOffsets {
		t.sampledOffsets[i] = max(t.sampledOffsets[i], t.peers.GetClockOffset(i+1))
	}
	if t.env.Uptime >= t.nextOffsetsAt {
		t.env.Broadcast(ClockOffsets{t.sampledOffsets})
		t.offsets[t.env.Self], t.sampledOffsets, t.nextOffsetsAt = t.sampledOffsets, nil, t.env.Uptime+clockOffsetsInterval
	}
}

func (t *topology) getRoundTrip(a, b int) time.Duration {
	if t.offsets[a] == nil || t.offsets[b] == nil || t.peers.IsSuspected(a) || t.peers.IsSuspected(b) {
		return unknownRoundTrip
	}
	return min(max(-t.offsets[a][b-1]-t.offsets[b][a-1], 0), unknownRoundTrip)
}

// getQuorumRoundTrip returns the round trip time within which a quorum can be reached, or 0 if that is unknown.
func (t *topology) getQuorumRoundTrip() time.Duration {
	var roundTrips []time.Duration
	for peer := range t.offsets {
		if roundTrip := t.getRoundTrip(t.env.Self, peer); peer != t.env.Self && roundTrip < unknownRoundTrip {
			roundTrips = append(roundTrips, roundTrip)
		}
	}
	if slices.Sort(roundTrips); len(roundTrips) < t.env.Quorum()-1 {
		return 0
	}
	return roundTrips[t.env.Quorum()-2]
}

// listShortRing goes from each operator to its nearest remaining one, so that a list enters each region once.
func (t *topology) listShortRing(number uint64) []int {
	ring := recordlog.ListRosterRing(t.env, number)
	for i := 1; i < len(ring); i++ {
		shortest := unknownRoundTrip
		for _, operator := range ring[i:] {
			shortest = min(shortest, t.getRoundTrip(ring[i-1], operator))
		}
		next := i + slices.IndexFunc(ring[i:], func(operator int) bool {
			return t.getRoundTrip(ring[i-1], operator) <= shortest+roundTripTolerance
		})
		operator := ring[next]
		copy(ring[i+1:], ring[i:next])
		ring[i] = operator
	}
	return ring
}

// signRingOrder returns a better order than the roster's if this operator leads the round, and otherwise nil.
func (t *topology) signRingOrder(number uint64) *recordlog.RingOrder {
	ring := t.listShortRing(number)
	if ring[0] != t.env.Self || slices.Equal(ring, recordlog.ListRosterRing(t.env, number)) {
		return nil
	}
	order := new(recordlog.RingOrder)
	for _, operator := range ring {
		order.Operators = append(order.Operators, byte(operator))
	}
	order.Signature = t.env.Keys.Sign(order.Statement(number))
	return order
}

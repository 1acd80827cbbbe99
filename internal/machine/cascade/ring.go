package cascade

import (
	"crypto/sha256"
	"math"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/protocol"
)

const (
	clockOffsetsInterval = 5 * time.Second
	// Round trips that differ by less count as equal, so that noise does not reorder the ring.
	roundTripTolerance = 25 * time.Millisecond
	// stageEpochsPerEpoch leaves room for both rings in Stage.Epoch.
	stageEpochsPerEpoch = 2
)

// ClockOffsets holds, by roster index from 0, each operator's clock minus the
// sender's, less the message delay. The two values of a pair add up to minus their
// round trip time.
type ClockOffsets struct{ Offsets []time.Duration }

// MessageKind implements machine.Message.
func (ClockOffsets) MessageKind() string { return "cascade/clock-offsets" }

// RingOrder is the order of operators that a round's first leader chooses for
// epoch 0. Any order is safe. Without one, or without that leader, the roster's counts.
type RingOrder struct {
	Operators []byte
	Signature protocol.Signature
}

// Statement returns what the leader signs.
func (o RingOrder) Statement(round uint64) protocol.Statement {
	return protocol.Statement{Type: protocol.TypeRingOrder, Round: round, Digest: sha256.Sum256(o.Operators)}
}

// topology is what this operator knows of the round trip times between all operators.
type topology struct {
	offsets        map[int][]time.Duration // By sender.
	sampledOffsets []time.Duration         // The highest, so least delayed, since the last message.
	nextOffsetsAt  time.Duration
}

func (c *Cascade) sampleClockOffsets() {
	if c.sampledOffsets == nil {
		c.sampledOffsets = slices.Repeat([]time.Duration{math.MinInt64}, c.env.OperatorCount())
	}
	for i := range c.sampledOffsets {
		c.sampledOffsets[i] = max(c.sampledOffsets[i], c.peers.GetClockOffset(i+1))
	}
	if c.env.Uptime >= c.nextOffsetsAt {
		c.env.Broadcast(ClockOffsets{c.sampledOffsets})
		c.offsets[c.env.Self], c.sampledOffsets, c.nextOffsetsAt = c.sampledOffsets, nil, c.env.Uptime+clockOffsetsInterval
	}
}

func (c *Cascade) getRoundTrip(a, b int) time.Duration {
	if c.offsets[a] == nil || c.offsets[b] == nil || c.peers.IsSuspected(a) || c.peers.IsSuspected(b) {
		return time.Hour
	}
	return min(max(-c.offsets[a][b-1]-c.offsets[b][a-1], 0), time.Hour)
}

// listRosterRing returns all operators in roster order, from the round's first
// leader on. It starts because it knows the input set first.
func (c *Cascade) listRosterRing(number uint64) []int {
	ring := make([]int, c.env.OperatorCount())
	for i := range ring {
		ring[i] = agreement.GetLeader(number, uint64(i), len(ring))
	}
	return ring
}

// listShortRing goes from each operator to its nearest remaining one, so that a list enters each region once.
func (c *Cascade) listShortRing(number uint64) []int {
	ring := c.listRosterRing(number)
	for i := 1; i < len(ring); i++ {
		shortest := time.Hour
		for _, operator := range ring[i:] {
			shortest = min(shortest, c.getRoundTrip(ring[i-1], operator))
		}
		next := i + slices.IndexFunc(ring[i:], func(operator int) bool { return c.getRoundTrip(ring[i-1], operator) <= shortest+roundTripTolerance })
		operator := ring[next]
		copy(ring[i+1:], ring[i:next])
		ring[i] = operator
	}
	return ring
}

// proposeRing announces a better order than the roster's, if this operator leads the round.
func (r *round) proposeRing() {
	if r.ring[0] != r.env.Self || r.leaderRing != nil {
		return
	}
	if ring := r.listShortRing(r.number); !slices.Equal(ring, r.ring) {
		var order RingOrder
		for _, operator := range ring {
			order.Operators = append(order.Operators, byte(operator))
		}
		order.Signature = r.env.Keys.Sign(order.Statement(r.number))
		r.announceRecord(Record{Ring: &order}, nil)
	}
}

// isWellFormedRing reports whether order is the leader's, starts with it, and has each operator once.
func (r *round) isWellFormedRing(order RingOrder) bool {
	leader := r.ring[0]
	return len(order.Operators) == len(r.ring) && int(order.Operators[0]) == leader && order.Signature.Operator == leader &&
		!slices.ContainsFunc(r.ring, func(operator int) bool { return !slices.Contains(order.Operators, byte(operator)) })
}

func (r *round) addRingOrder(order RingOrder) {
	var ring []int
	for _, operator := range order.Operators {
		ring = append(ring, int(operator))
	}
	if r.leaderRing != nil { // Two orders are an equivocation, which every peer can check.
		r.countAccusation(0, ring[0], ring[0])
	}
	r.leaderRing, r.attempt.order = ring, nil
}

// updateRing selects the ring of a new attempt, and returns the Epoch of its stages. That is
// odd for the leader's ring, which then shares no path with the roster's. Otherwise a late
// RingOrder and an exclusion could lead back to a stage whose secrets have been replaced.
func (r *round) updateRing() (stageEpoch uint64) {
	if r.ring = r.listRosterRing(r.number); r.leaderRing != nil && r.epoch == 0 && !r.excluded.Contains(r.ring[0]) {
		r.ring = r.leaderRing
		return 1
	}
	return stageEpochsPerEpoch * r.epoch
}

// listPredecessors returns all peers, nearest first, going backward on ring.
func (c *Cascade) listPredecessors(ring []int) []int {
	index := slices.Index(ring, c.env.Self)
	peers := slices.Concat(ring[index+1:], ring[:index])
	slices.Reverse(peers)
	return peers
}

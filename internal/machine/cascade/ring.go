package cascade

import (
	"crypto/sha256"
	"math"
	"slices"
	"time"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/protocol"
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

// isWellFormed reports whether o is signed by the first operator of rosterRing, starts with it, and has each operator once.
func (o RingOrder) isWellFormed(rosterRing []int) bool {
	leader := rosterRing[0]
	return len(o.Operators) == len(rosterRing) && int(o.Operators[0]) == leader && o.Signature.Operator == leader &&
		!slices.ContainsFunc(rosterRing, func(operator int) bool { return !slices.Contains(o.Operators, byte(operator)) })
}

// ringID says which ring an attempt follows. Stages carry it, so two rings share no path. Otherwise
// a late RingOrder and an exclusion could lead back to a stage whose secrets have been replaced.
type ringID struct {
	epoch        uint64
	isLeaderRing bool
}

// encode returns the value of Stage.Epoch.
func (id ringID) encode() uint64 {
	if id.isLeaderRing {
		return 2*id.epoch + 1
	}
	return 2 * id.epoch
}

func decodeRingID(stageEpoch uint64) ringID { return ringID{stageEpoch / 2, stageEpoch%2 == 1} }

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

// listRosterRing returns all operators in roster order, from the round's first
// leader on. It starts because it knows the input set first.
func listRosterRing(env *machine.Env, number uint64) []int {
	ring := make([]int, env.OperatorCount())
	for i := range ring {
		ring[i] = agreement.GetLeader(number, uint64(i), len(ring))
	}
	return ring
}

// listShortRing goes from each operator to its nearest remaining one, so that a list enters each region once.
func (t *topology) listShortRing(number uint64) []int {
	ring := listRosterRing(t.env, number)
	for i := 1; i < len(ring); i++ {
		shortest := unknownRoundTrip
		for _, operator := range ring[i:] {
			shortest = min(shortest, t.getRoundTrip(ring[i-1], operator))
		}
		next := i + slices.IndexFunc(ring[i:], func(operator int) bool { return t.getRoundTrip(ring[i-1], operator) <= shortest+roundTripTolerance })
		operator := ring[next]
		copy(ring[i+1:], ring[i:next])
		ring[i] = operator
	}
	return ring
}

// signRingOrder returns a better order than the roster's if this operator leads the round, and otherwise nil.
func (t *topology) signRingOrder(number uint64) *RingOrder {
	ring := t.listShortRing(number)
	if ring[0] != t.env.Self || slices.Equal(ring, listRosterRing(t.env, number)) {
		return nil
	}
	order := new(RingOrder)
	for _, operator := range ring {
		order.Operators = append(order.Operators, byte(operator))
	}
	order.Signature = t.env.Keys.Sign(order.Statement(number))
	return order
}

// listPredecessors returns the other operators, nearest first, going backward on ring from operator.
func listPredecessors(ring []int, operator int) []int {
	index := slices.Index(ring, operator)
	peers := slices.Concat(ring[index+1:], ring[:index])
	slices.Reverse(peers)
	return peers
}

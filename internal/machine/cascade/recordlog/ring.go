package recordlog

import (
	"crypto/sha256"
	"slices"

	"petrel.example/petrel/internal/machine"
	"petrel.example/petrel/internal/machine/agreement"
	"petrel.example/petrel/protocol"
)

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

// isWellFormed reports whether o is signed by the first operator of rosterRing, starts with it, and has each
// operator once.
func (o RingOrder) isWellFormed(rosterRing []int) bool {
	leader := rosterRing[0]
	return len(o.Operators) == len(rosterRing) && int(o.Operators[0]) == leader && o.Signature.Operator == leader &&
		!slices.ContainsFunc(rosterRing, func(operator int) bool { return !slices.Contains(o.Operators, byte(operator)) })
}

// RingID says which ring an attempt follows. Stages carry it, so two rings share no path. Otherwise
// a late RingOrder and an exclusion could lead back to a stage whose secrets have been replaced.
type RingID struct {
	Epoch        uint64
	isLeaderRing bool
}

// Encode returns the value of Stage.Epoch.
func (id RingID) Encode() uint64 {
	if id.isLeaderRing {
		return 2*id.Epoch + 1
	}
	return 2 * id.Epoch
}

func decodeRingID(stageEpoch uint64) RingID { return RingID{stageEpoch / 2, stageEpoch%2 == 1} }

// ListRosterRing returns all operators in roster order, from the round's first
// leader on. It starts because it knows the input set first.
func ListRosterRing(env *machine.Env, number uint64) []int {
	ring := make([]int, env.OperatorCount())
	for i := range ring {
		ring[i] = agreement.GetLeader(number, uint64(i), len(ring))
	}
	return ring
}

// ListPredecessors returns the other operators, nearest first, going backward on ring from operator.
func ListPredecessors(ring []int, operator int) []int {
	index := slices.Index(ring, operator)
	peers := slices.Concat(ring[index+1:], ring[:index])
	slices.Reverse(peers)
	return peers
}

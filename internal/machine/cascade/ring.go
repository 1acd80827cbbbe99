package cascade

import (
	"slices"

	"petrel.example/petrel/internal/machine/agreement"
)

// listRing returns all operators in the order in which they shuffle in a round.
// The round's first leader starts, because it knows the input set first.
func (c *Cascade) listRing(number uint64) []int {
	ring := make([]int, c.env.OperatorCount())
	for i := range ring {
		ring[i] = c.getNeighbor(agreement.GetLeader(number, 0, len(ring)), i)
	}
	return ring
}

// listPredecessors returns all peers, nearest first, going backward on ring.
func (c *Cascade) listPredecessors(ring []int) []int {
	index := slices.Index(ring, c.env.Self)
	peers := slices.Concat(ring[index+1:], ring[:index])
	slices.Reverse(peers)
	return peers
}

package verify

import (
	"fmt"

	"petrel.example/petrel/protocol"
)

// HeaderChain checks that signed headers, from any operators and in any order,
// belong to one chain. It keeps two hashes a round.
type HeaderChain struct {
	network *protocol.Network
	links   map[uint64]headerLink
}

type headerLink struct{ hash, previous protocol.Hash }

// NewHeaderChain returns a chain without headers.
func NewHeaderChain(network *protocol.Network) *HeaderChain {
	// Round 1 links to the zero hash.
	return &HeaderChain{network, map[uint64]headerLink{0: {}}}
}

// AddHeader verifies header, and compares it with the headers already added for
// its round and the two adjacent ones. It returns nil or a *Failure of
// ClassHeader or ClassFork.
func (c *HeaderChain) AddHeader(header protocol.SignedHeader) error {
	location := Location{Round: header.Round, Stage: StagePublication}
	if err := verifyHeader(c.network, header); err != nil {
		return location.newFailure(ClassHeader, "%w", err)
	}
	if known, isKnown := c.links[header.Round]; isKnown && known.hash != header.HeaderHash {
		return location.newFailure(ClassFork, "two signed headers, %s and %s", known.hash, header.HeaderHash)
	}
	if previous, isKnown := c.links[header.Round-1]; isKnown && previous.hash != header.Previous {
		return location.newFailure(ClassFork, "previous_header_hash is %s, expected %s", header.Previous, previous.hash)
	}
	if next, isKnown := c.links[header.Round+1]; isKnown && next.previous != header.HeaderHash {
		return location.newFailure(ClassFork, "header_hash is %s, but the next round follows %s", header.HeaderHash, next.previous)
	}
	c.links[header.Round] = headerLink{header.HeaderHash, header.Previous}
	return nil
}

func verifyHeader(network *protocol.Network, header protocol.SignedHeader) error {
	if header.NetworkID != network.ID {
		return fmt.Errorf("%w: the header is for network %s", protocol.ErrWrongNetwork, header.NetworkID)
	}
	return header.Verify(network)
}

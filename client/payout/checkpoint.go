package payout

import (
	"errors"
	"fmt"
	"maps"

	"petrel.example/petrel/client"
	"petrel.example/petrel/protocol"
)

// ErrAbandoned means that Abandon has given up the network that Run was to follow.
var ErrAbandoned = errors.New("the network is abandoned")

const checkpointVersion = 1

// Checkpoint says which rounds a store has consumed. Store it as JSON, which has the
// same form in the TypeScript package.
type Checkpoint struct {
	Version int `json:"version"`
	// Sequence counts the commits.
	Sequence uint64 `json:"sequence"`
	// NetworkID is the network of the next round. It is zero if no network is chosen yet.
	NetworkID protocol.Hash `json:"network_id,omitzero"`
	// Header is the last consumed round of that network, or nil before its round 1.
	Header *protocol.SignedHeader `json:"header,omitempty"`
	// Closed holds the networks of which no further round is ever consumed.
	Closed map[protocol.Hash]Closure `json:"closed,omitempty"`
}

// Closure says how a network was closed.
type Closure struct {
	LastRound   uint64        `json:"last_round"` // The last consumed round, or 0.
	IsAbandoned bool          `json:"is_abandoned,omitempty"`
	Successor   protocol.Hash `json:"successor,omitzero"`
}

// IsDecided reports whether no later settlement can publish a submission with label.
// Only the rounds label and label+1 can.
func (c Checkpoint) IsDecided(networkID protocol.Hash, label uint64) bool {
	return c.isClosed(networkID) || label < c.getLastRound(networkID)
}

func (c Checkpoint) isClosed(networkID protocol.Hash) bool {
	_, isClosed := c.Closed[networkID]
	return isClosed
}

// getLastRound returns the last consumed round of a network that is not closed, or 0.
func (c Checkpoint) getLastRound(networkID protocol.Hash) uint64 {
	if c.Header == nil || networkID != c.NetworkID {
		return 0
	}
	return c.Header.Round
}

func (c Checkpoint) checkVersion() error {
	if c.Version > checkpointVersion {
		return fmt.Errorf("%w: the checkpoint has version %d, expected at most %d", protocol.ErrUnsupportedVersion, c.Version, checkpointVersion)
	}
	return nil
}

// createNext returns a copy of c for the next commit.
func (c Checkpoint) createNext() Checkpoint {
	closed := map[protocol.Hash]Closure{}
	maps.Copy(closed, c.Closed)
	return Checkpoint{checkpointVersion, c.Sequence + 1, c.NetworkID, c.Header, closed}
}

func (c *Checkpoint) closeNetwork(networkID protocol.Hash, closure Closure) {
	if closure.Successor == networkID || c.isClosed(closure.Successor) {
		closure.Successor = protocol.Hash{} // Its rounds are paid or refunded already.
	}
	closure.LastRound = c.getLastRound(networkID)
	if c.Closed[networkID] = closure; networkID == c.NetworkID {
		c.NetworkID, c.Header = closure.Successor, nil
	}
}

// selectNetwork returns the network that a worker with the network file of networkID
// follows next. It is zero if that network and its successors have all ended.
func (c Checkpoint) selectNetwork(networkID protocol.Hash) (protocol.Hash, error) {
	for ; c.isClosed(networkID); networkID = c.Closed[networkID].Successor {
		if closure := c.Closed[networkID]; closure.IsAbandoned {
			return networkID, fmt.Errorf("%w: %s was given up after round %d, so pass the file of another network", ErrAbandoned, networkID, closure.LastRound)
		}
	}
	if !c.NetworkID.IsZero() && c.NetworkID != networkID {
		return networkID, fmt.Errorf("%w: the checkpoint is in network %s, so pass that network's file", protocol.ErrWrongNetwork, c.NetworkID)
	}
	return networkID, nil
}

// appendRound returns the checkpoint after header, which must continue the chain of c.
// known holds at least the amendments up to that round.
func (c Checkpoint) appendRound(header protocol.SignedHeader, known *protocol.Configuration) (Checkpoint, error) {
	if c.Header != nil {
		if err := client.CheckHeaderLink(*c.Header, header); err != nil {
			return c, err
		}
	}
	configuration, err := protocol.VerifyConfiguration(known.Network(), known.Amendments(header.Round), header.Header)
	if err != nil {
		return c, errOtherAmendments
	}
	next := c.createNext()
	next.NetworkID, next.Header = header.NetworkID, &header
	if settings := configuration.LatestSettings(); settings.IsAfterFinalRound(header.Round) {
		next.closeNetwork(header.NetworkID, Closure{Successor: settings.Successor})
	}
	return next, nil
}

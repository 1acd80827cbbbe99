package payout

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/protocol"
)

// ErrAbandoned means that Abandon has given up the network that Run was to follow.
var ErrAbandoned = errors.New("the network is abandoned")

// A checkpoint gets stagedCheckpointVersion with its first staged round, and keeps it. Workers of release 0.4.0
// refuse that version. They would refund the paid charges that StagingStore.RecordInputs has not reached.
const firstCheckpointVersion, stagedCheckpointVersion = 1, 2

// Checkpoint says which rounds a store has consumed. Store it as JSON, which has the
// same form in the TypeScript package.
type Checkpoint struct {
	Version int `json:"version"`
	// Sequence counts the commits, except those that only change StartedAfter, or only refund after a staged round.
	Sequence uint64 `json:"sequence"`
	// NetworkID is the network of the next round. It is zero if no network is chosen yet.
	NetworkID protocol.Hash `json:"network_id,omitzero"`
	// Header is the last consumed round of that network, or nil before its round 1.
	Header *protocol.SignedHeader `json:"header,omitempty"`
	// Closed holds the networks of which no further round is ever consumed.
	Closed map[protocol.Hash]Closure `json:"closed,omitempty"`
	// StartedAfter holds the round of Options.After, or 0, for each network that no handover led to.
	// It is 2^53-1 for an abandoned network that can precede the one of Options.After.
	StartedAfter map[protocol.Hash]uint64 `json:"started_after,omitempty"`
	// Exceptions lists the rounds that were consumed only because Options named them.
	Exceptions []Exception `json:"exceptions,omitempty"`
	// NoHandover is a period in which the consumed rounds rule out a submission to a successor of NetworkID.
	NoHandover Period `json:"no_handover,omitzero"`
	// Recorded holds, for each network, the consumed rounds whose paid inputs the store knows.
	Recorded map[protocol.Hash]RecordedRounds `json:"recorded,omitempty"`
}

// Period is a half-open interval, in milliseconds since the Unix epoch.
type Period struct {
	Start int64 `json:"start"`
	End   int64 `json:"end"`
}

// Exception records how a round was consumed that would otherwise have stopped Run.
type Exception struct {
	NetworkID protocol.Hash `json:"network_id"`
	Round     uint64        `json:"round"`
	Kind      ExceptionKind `json:"kind"`
}

// ExceptionKind names the option behind an Exception.
type ExceptionKind string

// The kinds for Options.SkipRounds, Options.PayUnchargedRounds and Options.PayPrunedRounds.
const (
	ExceptionSkipped       ExceptionKind = "skipped"
	ExceptionPaidUncharged ExceptionKind = "paid_uncharged"
	ExceptionPaidPruned    ExceptionKind = "paid_pruned"
)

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

// CheckReachable returns protocol.ErrWrongNetwork if a network that takes submissions at the
// time now is neither the checkpoint's nor a successor of it, so that no worker settles its charges.
func (c Checkpoint) CheckReachable(networkID protocol.Hash, now time.Time) error {
	if c.Header == nil || networkID == c.NetworkID || now.UnixMilli() < c.NoHandover.Start || now.UnixMilli() >= c.NoHandover.End {
		return nil
	}
	return fmt.Errorf("%w: the store follows network %s, which has not handed over to %s", protocol.ErrWrongNetwork, c.NetworkID, networkID)
}

func (c Checkpoint) clone() Checkpoint {
	c.Header, c.Exceptions = cloneHeader(c.Header), slices.Clone(c.Exceptions)
	c.Closed, c.StartedAfter, c.Recorded = maps.Clone(c.Closed), maps.Clone(c.StartedAfter), maps.Clone(c.Recorded)
	return c
}

func cloneHeader(header *protocol.SignedHeader) *protocol.SignedHeader {
	if header == nil {
		return nil
	}
	clone := *header
	clone.Signatures = slices.Clone(header.Signatures)
	return &clone
}

func (c *Checkpoint) addException(header protocol.Header, kind ExceptionKind) {
	c.Exceptions = append(slices.Clip(c.Exceptions), Exception{header.NetworkID, header.Round, kind})
}

// startNetwork chooses the network of a checkpoint that has none, and drops any other pending start. after may be nil.
func (c *Checkpoint) startNetwork(networkID protocol.Hash, after *protocol.SignedHeader) {
	c.NetworkID, c.Header = networkID, after
	c.setStartedAfter(networkID, c.getLastRound(networkID))
	maps.DeleteFunc(c.StartedAfter, func(id protocol.Hash, _ uint64) bool { return id != networkID && !c.isClosed(id) })
}

// getPendingStart returns the recorded Options.After if the store has consumed no round since. Otherwise round is 0.
func (c Checkpoint) getPendingStart() (networkID protocol.Hash, round uint64) {
	for id, round := range c.StartedAfter {
		if c.NetworkID.IsZero() && round > 0 && !c.isClosed(id) {
			return id, round
		}
	}
	return protocol.Hash{}, 0
}

func (c *Checkpoint) setStartedAfter(networkID protocol.Hash, round uint64) {
	startedAfter := map[protocol.Hash]uint64{}
	maps.Copy(startedAfter, c.StartedAfter)
	startedAfter[networkID] = round
	c.StartedAfter = startedAfter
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

// getLastConsumedRound is getLastRound for a network that can be closed.
func (c Checkpoint) getLastConsumedRound(networkID protocol.Hash) uint64 {
	return max(c.getLastRound(networkID), c.Closed[networkID].LastRound)
}

// isCurrent reports whether no other process has consumed a round or closed a network since c, which can have the
// header of Options.After. The sequence alone does not show that, because a restored store counts it a second time.
func (c Checkpoint) isCurrent(stored Checkpoint) bool {
	return stored.Sequence == c.Sequence && maps.Equal(stored.Closed, c.Closed) &&
		(stored.Header == nil || c.Header != nil && stored.Header.HeaderHash == c.Header.HeaderHash)
}

func (c Checkpoint) checkVersion() error {
	if c.Version > stagedCheckpointVersion {
		return fmt.Errorf("%w: the checkpoint has version %d, expected at most %d", protocol.ErrUnsupportedVersion, c.Version, stagedCheckpointVersion)
	}
	return nil
}

// createNext returns a copy of c for the next commit.
func (c Checkpoint) createNext() Checkpoint {
	closed := map[protocol.Hash]Closure{}
	maps.Copy(closed, c.Closed)
	c.Version, c.Sequence, c.Closed = max(c.Version, firstCheckpointVersion), c.Sequence+1, closed
	return c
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
	c.recordRound(header.Header)
	return c.advanceTo(header, known)
}

// advanceTo is appendRound without the check of the chain.
func (c Checkpoint) advanceTo(header protocol.SignedHeader, known *protocol.Configuration) (Checkpoint, error) {
	configuration, err := protocol.VerifyConfiguration(known.Network(), known.Amendments(header.Round), header.Header)
	if err != nil {
		return c, errOtherAmendments
	}
	next := c.createNext()
	next.NetworkID, next.Header, next.NoHandover = header.NetworkID, &header, Period{}
	if settings := configuration.LatestSettings(); settings.IsAfterFinalRound(header.Round) {
		next.closeNetwork(header.NetworkID, Closure{Successor: settings.Successor})
	} else if settings.Successor.IsZero() {
		// A later amendment has a final round after this period, and a label is signed at most one round early.
		next.NoHandover = Period{known.Network().Cutoff(header.Round).UnixMilli(), known.Network().Cutoff(header.Round + protocol.AmendmentDelay).UnixMilli()}
	}
	return next, nil
}

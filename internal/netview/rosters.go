package netview

import (
	"errors"
	"fmt"
	"slices"

	"petrel.example/petrel/protocol"
)

// ErrSupersededHeader marks a header that is too old to prove the network's present configuration.
var ErrSupersededHeader = errors.New("the header precedes a known roster change")

// knownRosters is the network with the roster changes that a View has verified, and its signature caches.
type knownRosters struct {
	network  *protocol.Network
	verifier protocol.Verifier
}

// Network returns the network file, which knows the verified roster changes.
func (v *View) Network() *protocol.Network { return v.rosters.Load().network }

// GetVerifier returns a caching verifier of Network.
func (v *View) GetVerifier() protocol.Verifier { return v.rosters.Load().verifier }

// FindRoster returns the operators that sign for round, which can also be a label.
func (v *View) FindRoster(round uint64) *protocol.Network { return v.Network().ForRound(round) }

// IsRosterDetermined reports whether the verified headers rule out an unknown roster change up to label.
func (v *View) IsRosterDetermined(label uint64) bool {
	return label <= v.configuredRound.Load()+protocol.KeyDelay
}

// AdoptRosters verifies changes, which start with the network's first, and keeps those that are new.
// If they conflict with the known ones, the error is a *ForkError, which Headers keeps.
func (v *View) AdoptRosters(changes []protocol.RosterChange) error {
	if len(changes) == 0 {
		return nil
	}
	v.rosterMutex.Lock()
	defer v.rosterMutex.Unlock()
	network, err := v.Network().ExtendRosters(changes)
	if err != nil || network == v.Network() {
		return v.recordRosterFork(err)
	}
	v.setNetwork(network)
	if v.OnRosterChange != nil {
		v.recordRosterFork(v.OnRosterChange(network)) // Any other failure to store them is no fault of changes.
	}
	return nil
}

func (v *View) setNetwork(network *protocol.Network) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.rosters.Store(&knownRosters{network, protocol.NewCachingVerifier(network)})
	schedule := v.Configuration().Keys()
	for _, change := range network.ListRosterChanges() {
		v.Headers.AddHeader(change.Header)
		schedule = schedule.FollowHeader(change.Header.Header) // A retired roster's key must encrypt no later label.
	}
	v.configuration.Store(v.Configuration().WithNetwork(network).WithKeys(schedule))
}

// ConvertRosterFork returns a *ForkError for a *protocol.RosterForkError, and any other err unchanged.
func ConvertRosterFork(err error) error {
	if conflict, isConflict := errors.AsType[*protocol.RosterForkError](err); isConflict {
		return &ForkError{conflict.First, conflict.Second}
	}
	return err
}

// recordRosterFork is ConvertRosterFork, and logs a fork.
func (v *View) recordRosterFork(err error) error {
	err = ConvertRosterFork(err)
	if fork, isFork := err.(*ForkError); isFork {
		v.Headers.recordFork(fork)
	}
	return err
}

// ParseManifest is protocol.ParseManifest, and adopts the manifest's roster changes.
func (v *View) ParseManifest(text []byte) (protocol.Manifest, error) {
	manifest, err := protocol.ParseManifest(v.Network(), text)
	if err != nil {
		return manifest, v.recordRosterFork(err)
	}
	return manifest, v.AdoptRosters(manifest.Rosters)
}

// adoptFinalHeader makes the verified header the proof of a known change, if it is the last one of its roster.
// A client that restarts with that proof takes no amendment from the retired roster.
func (v *View) adoptFinalHeader(header protocol.SignedHeader) {
	if header.NextRosterID.IsZero() || header.Round+1 != header.NextKeyFirstLabel {
		return
	}
	changes := slices.Clone(v.Network().ListRosterChangesUpTo(header.NextKeyFirstLabel))
	if last := len(changes) - 1; last >= 0 && !changes[last].IsFinal() {
		changes[last].Header = header
		v.AdoptRosters(changes) // It fails for another change than the last, and logs a fork.
	}
}

// CheckNextRoster returns protocol.ErrWrongRoster if header names a next roster that v does not know.
func (v *View) CheckNextRoster(header protocol.Header) error {
	if FindRosterByID(v.Network(), header.NextRosterID) == nil {
		return fmt.Errorf("%w: the change to the next roster %s is missing", protocol.ErrWrongRoster, header.NextRosterID)
	}
	return nil
}

// CheckNotSuperseded returns ErrSupersededHeader if the verified header is older than the proof of the newest
// roster, is another header of that proof's round, or is by an earlier roster than another verified header.
// Whoever has the keys of a retired roster can sign such a header, with any amendments and any next key.
func (v *View) CheckNotSuperseded(header protocol.Header) error {
	minRound := v.FindRoster(v.Headers.GetLatestRound()).GetFirstLabel()
	if changes := v.Network().ListRosterChanges(); len(changes) > 0 && header != changes[len(changes)-1].Header.Header {
		minRound = max(minRound, changes[len(changes)-1].Header.Round+1)
	}
	if header.Round < minRound {
		return fmt.Errorf("%w: round %d, expected at least %d", ErrSupersededHeader, header.Round, minRound)
	}
	return nil
}

// FindRosterByID returns the view of network for the roster_id of a header or a status, or nil if it knows none.
func FindRosterByID(network *protocol.Network, rosterID protocol.Hash) *protocol.Network {
	if rosterID.IsZero() {
		return network.ForRound(1)
	}
	for _, change := range network.ListRosterChanges() {
		if change.Header.NextRosterID == rosterID {
			return network.ForRound(change.GetFirstLabel())
		}
	}
	return nil
}

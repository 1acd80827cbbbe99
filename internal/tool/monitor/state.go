package monitor

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/gofrs/flock"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/internal/tool/audit"
	"petrel.example/petrel/protocol"
)

// The entries of the state directory. Each network also has a subdirectory, named by
// its ID, with networkFile and one file ROUND.json for each header.
const (
	stateFile   = "monitor.json"
	lockFile    = "monitor.lock"
	forkFile    = "fork.json"
	networkFile = "network.json"
)

const (
	stateVersion       = 1
	maxConcurrentSyncs = 64
	maxStateSize       = 64 << 20
	// maxFirstRoundLead is how many rounds Options.FirstRound can be after the open round, for a slow clock.
	maxFirstRoundLead = 1
)

// savedState is the content of stateFile.
type savedState struct {
	Version    int                `json:"version"`
	Networks   []*followedNetwork `json:"networks"` // Each is the successor of the one before.
	EventTimes eventTimes         `json:"event_times"`
}

// stateDirectory is a locked state directory.
type stateDirectory struct {
	path      string
	lock      *flock.Flock
	savedText []byte // The content of stateFile.
}

func lockStateDirectory(path string) (*stateDirectory, error) {
	if err := durable.MakeDirectory(path, 0o755); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(path, lockFile))
	if isLocked, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !isLocked {
		return nil, fmt.Errorf("%s is in use by another monitor", path)
	}
	durable.RemoveLeftoverFiles(path) // A file that remains is harmless.
	return &stateDirectory{path: path, lock: lock}, nil
}

// loadState restores m.state and m.fork, and applies Options.FirstRound to network.
func (m *Monitor) loadState(network *protocol.Network) (err error) {
	if m.fork, err = m.directory.readFork(); err != nil {
		return err
	}
	firstRound := max(m.options.FirstRound, 1)
	// The state keeps FirstRound, so a round of another network would end all verification.
	if openRound := network.OpenRound(time.Now()); firstRound > openRound+maxFirstRoundLead {
		return fmt.Errorf("cannot start at round %d: the open round of network %s is %d", firstRound, network.ID,
			openRound)
	}
	if m.state, err = m.directory.readState(); errors.Is(err, fs.ErrNotExist) ||
		(err == nil && m.options.FirstRound != 0 && m.isNextNetwork(network)) {
		m.state = savedState{Version: stateVersion, EventTimes: m.state.EventTimes}
		m.appendNetwork(network, firstRound)
		return m.directory.writeNetwork(network)
	} else if err != nil {
		return err
	}
	index := slices.IndexFunc(m.state.Networks, func(n *followedNetwork) bool { return n.ID == network.ID })
	if m.isNextNetwork(network) {
		m.awaitedNetwork, m.options.Client.Successors = network, append(slices.Clip(m.options.Client.Successors),
			network)
	} else if index < 0 {
		return fmt.Errorf("%w: %s belongs to network %s", protocol.ErrWrongNetwork, m.directory.path,
			m.state.Networks[0].ID)
	} else if n := m.state.Networks[index]; m.options.FirstRound != 0 {
		m.state.Networks = m.state.Networks[index:]
		n.setFirstRound(firstRound)
	}
	for _, n := range m.state.Networks {
		file := network
		if n.ID != network.ID {
			if file, err = m.directory.readNetwork(n.ID); err != nil {
				return err
			}
		}
		n.client, n.latestRound = client.New(file, m.options.Client), n.getLastSavedRound()
		if err := n.client.AdoptAmendments(&n.Amendments); err != nil {
			return fmt.Errorf("%s is damaged: %w", filepath.Join(m.directory.path, stateFile), err)
		}
		durable.RemoveLeftoverFiles(m.directory.getNetworkPath(n.ID, ""))
	}
	return nil
}

// isNextNetwork reports whether the last network of the state is the predecessor of network.
func (m *Monitor) isNextNetwork(network *protocol.Network) bool {
	return m.state.Networks[len(m.state.Networks)-1].ID == network.Predecessor
}

// setFirstRound gives up the rounds before firstRound. If an earlier run has
// given up any later one, verification starts again at firstRound.
func (n *followedNetwork) setFirstRound(firstRound uint64) {
	if n.NextRound > n.NextHeader { // Release 0.3.0 did not save FirstRound.
		n.FirstRound = n.NextRound
	}
	if firstRound < max(n.FirstRound, n.FirstHeader) || firstRound > n.NextRound {
		n.NextRound = firstRound
	}
	if n.FirstRound = firstRound; firstRound < n.FirstHeader {
		n.FirstHeader, n.NextHeader = firstRound, firstRound
	}
	maps.DeleteFunc(n.FailedRounds, func(round uint64, _ roundFailure) bool {
		return round < firstRound || round >= n.NextRound
	})
}

func (m *Monitor) appendNetwork(network *protocol.Network, firstRound uint64) {
	m.state.Networks = append(m.state.Networks,
		&followedNetwork{ID: network.ID, client: client.New(network, m.options.Client),
			FirstHeader: firstRound, NextHeader: firstRound, NextRound: firstRound, FailedRounds: map[uint64]roundFailure{}})
}

// readJSON returns the text that it has decoded into target.
func (d *stateDirectory) readJSON(name string, target any) ([]byte, error) {
	path := filepath.Join(d.path, name)
	text, err := textfile.ReadFile(path, maxStateSize)
	if err != nil {
		return nil, err
	} else if err := textfile.DecodeJSON(text, target); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return text, nil
}

func (d *stateDirectory) readState() (state savedState, err error) {
	if d.savedText, err = d.readJSON(stateFile, &state); err != nil {
		return state, err
	}
	isDamaged := func(n *followedNetwork) bool {
		return n == nil || n.FirstHeader == 0 || min(n.NextHeader, n.NextRound) < n.FirstHeader ||
			n.FailedRounds == nil || n.ReportedAmendmentCount < 0
	}
	if state.Version != stateVersion || len(state.Networks) == 0 || slices.ContainsFunc(state.Networks, isDamaged) {
		return state, fmt.Errorf("%s is not a monitor's state of version %d", filepath.Join(d.path, stateFile),
			stateVersion)
	}
	return state, nil
}

// writeState writes nothing if state is unchanged.
func (d *stateDirectory) writeState(state savedState) error {
	text, err := json.Marshal(state)
	if err != nil || bytes.Equal(text, d.savedText) {
		return err
	}
	if err = durable.WriteFile(filepath.Join(d.path, stateFile), text, 0o644); err == nil {
		d.savedText = text
	}
	return markLocalFailure(err)
}

// readFork returns nil if no fork is saved.
func (d *stateDirectory) readFork() (*client.ForkError, error) {
	var event Event
	if _, err := d.readJSON(forkFile, &event); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	} else if len(event.Headers) != 2 {
		return nil, fmt.Errorf("%s has %d headers, expected 2", filepath.Join(d.path, forkFile), len(event.Headers))
	}
	return &client.ForkError{First: event.Headers[0], Second: event.Headers[1]}, nil
}

func (d *stateDirectory) writeFork(event Event) error {
	text, err := json.Marshal(event)
	if err != nil {
		return err
	}
	return markLocalFailure(durable.WriteFile(filepath.Join(d.path, forkFile), append(text, '\n'), 0o644))
}

func (d *stateDirectory) getNetworkPath(networkID protocol.Hash, name string) string {
	return filepath.Join(d.path, networkID.String(), name)
}

func (d *stateDirectory) getHeaderPath(networkID protocol.Hash, round uint64) string {
	return d.getNetworkPath(networkID, fmt.Sprint(round, ".json"))
}

func (d *stateDirectory) readNetwork(networkID protocol.Hash) (*protocol.Network, error) {
	path := d.getNetworkPath(networkID, networkFile)
	network, err := protocol.LoadNetwork(path)
	if err == nil && network.ID != networkID {
		return nil, fmt.Errorf("%w: %s holds network %s", protocol.ErrWrongNetwork, path, network.ID)
	}
	return network, err
}

func (d *stateDirectory) writeNetwork(network *protocol.Network) error {
	if err := durable.MakeDirectory(d.getNetworkPath(network.ID, ""), 0o755); err != nil {
		return markLocalFailure(err)
	}
	return markLocalFailure(durable.WriteFile(d.getNetworkPath(network.ID, networkFile), network.Encode(), 0o644))
}

// readHeader verifies the saved header, so that a damaged file is never taken for a fork.
func (d *stateDirectory) readHeader(network *protocol.Network, round uint64) (protocol.SignedHeader, error) {
	path := d.getHeaderPath(network.ID, round)
	header, err := audit.ReadHeader(network, path)
	if err == nil && header.Round != round {
		err = fmt.Errorf("%s holds the header of round %d", path, header.Round)
	}
	return header, markLocalFailure(err)
}

// writeHeaders syncs headers together. The state refers to none of them before it returns.
func (d *stateDirectory) writeHeaders(networkID protocol.Hash, headers []protocol.SignedHeader) error {
	paths := []string{d.getNetworkPath(networkID, "")}
	for _, header := range headers {
		path := d.getHeaderPath(networkID, header.Round)
		if err := durable.WriteUnsynced(path, header.Encode(), 0o644); err != nil {
			return markLocalFailure(err)
		}
		paths = append(paths, path)
	}
	for chunk := range slices.Chunk(paths, maxConcurrentSyncs) {
		if err := durable.SyncPaths(chunk...); err != nil {
			return markLocalFailure(err)
		}
	}
	return nil
}

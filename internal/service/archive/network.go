package archive

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/protocol"
)

// These entries of the data directory hold its network's ID. The second one moves with a second disk.
const (
	networkName       = "network"
	roundsNetworkName = RoundsName + "/.network"
)

// readNetworkID returns the ID in the entry name of the data directory, or zero if that is unreadable.
func readNetworkID(directory, name string) (id protocol.Hash) {
	readEnvelope(filepath.Join(directory, name), &id)
	return id
}

// readRoundsNetworkID returns the ID of the network to which the rounds in the data
// directory belong, or zero if nothing readable says so.
func readRoundsNetworkID(directory string) protocol.Hash {
	if id := readNetworkID(directory, roundsNetworkName); !id.IsZero() {
		return id
	}
	// The entry is damaged, or a release before 0.4.0 wrote none. Each round's header has the ID too.
	rounds, _ := os.ReadDir(filepath.Join(directory, RoundsName))
	for _, round := range rounds {
		var stored record
		path := filepath.Join(directory, RoundsName, round.Name())
		if readEnvelope(filepath.Join(path, recordName), &stored) == nil {
			return stored.Round.NetworkID
		} else if id := readHeaderNetworkID(path); !id.IsZero() {
			return id
		}
	}
	return protocol.Hash{}
}

// readHeaderNetworkID returns the ID in the header file of a round's directory, or zero.
func readHeaderNetworkID(roundDirectory string) protocol.Hash {
	text, _ := os.ReadFile(filepath.Join(roundDirectory, protocol.HeaderFile))
	header, err := protocol.ParseSignedHeader(text)
	if err != nil || header.Header.Hash() != header.HeaderHash {
		return protocol.Hash{}
	}
	return header.NetworkID
}

// CheckNetwork refuses a data directory that belongs to another network than networkID, or whose rounds do.
func CheckNetwork(directory string, networkID protocol.Hash) error {
	checkID := func(path string, id protocol.Hash, advice string) error {
		if id.IsZero() || id == networkID {
			return nil
		}
		return fmt.Errorf("%w: %s belongs to network %s, but network.json is network %s; each network needs its own %s", protocol.ErrWrongNetwork, path, id, networkID, advice)
	}
	roundsID := readRoundsNetworkID(directory)
	return cmp.Or(
		checkID(directory, cmp.Or(readNetworkID(directory, networkName), roundsID), "operator directory"),
		checkID(filepath.Join(directory, RoundsName), roundsID, "directory of rounds"),
	)
}

// RecordNetwork marks an existing data directory as belonging to networkID, unless CheckNetwork
// fails. It also marks the directory of rounds, but does not create it: that may become a link.
func RecordNetwork(directory string, networkID protocol.Hash) error {
	err := CheckNetwork(directory, networkID)
	if err == nil && readNetworkID(directory, networkName).IsZero() {
		err = writeEnvelope(filepath.Join(directory, networkName), networkID, durable.WriteFile)
	}
	if _, statErr := os.Stat(filepath.Join(directory, RoundsName)); err == nil && statErr == nil && readNetworkID(directory, roundsNetworkName).IsZero() {
		err = writeEnvelope(filepath.Join(directory, roundsNetworkName), networkID, durable.WriteFile)
	}
	return err
}

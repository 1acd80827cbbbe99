package archive

import (
	"fmt"
	"os"
	"path/filepath"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/protocol"
)

// networkName is the entry of the data directory that holds its network's ID.
const networkName = "network"

// readNetworkID returns the ID of the network to which the data directory belongs,
// or zero if nothing readable says so.
func readNetworkID(directory string) (id protocol.Hash) {
	if readEnvelope(filepath.Join(directory, networkName), &id) == nil {
		return id
	}
	// The entry is damaged, or release 0.1.0 wrote none. Each round's header has the ID too.
	rounds, _ := os.ReadDir(filepath.Join(directory, RoundsName))
	for _, round := range rounds {
		var stored record
		if readEnvelope(filepath.Join(directory, RoundsName, round.Name(), recordName), &stored) == nil {
			return stored.Round.NetworkID
		}
	}
	return protocol.Hash{}
}

// CheckNetwork refuses a data directory that belongs to another network than networkID.
func CheckNetwork(directory string, networkID protocol.Hash) error {
	if id := readNetworkID(directory); !id.IsZero() && id != networkID {
		return fmt.Errorf("%w: %s belongs to network %s, but network.json is network %s; each network needs its own operator directory",
			protocol.ErrWrongNetwork, directory, id, networkID)
	}
	return nil
}

// RecordNetwork marks an existing data directory as belonging to networkID.
func RecordNetwork(directory string, networkID protocol.Hash) error {
	var id protocol.Hash
	if readEnvelope(filepath.Join(directory, networkName), &id) == nil {
		return CheckNetwork(directory, networkID)
	}
	return writeEnvelope(filepath.Join(directory, networkName), networkID, durable.WriteFile)
}

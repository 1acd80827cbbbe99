package ceremony

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/store"
	"petrel.example/petrel/protocol"
)

// recordName is the file that exists in an operator's directory from the start
// of key generation until network.json is written.
const recordName = "ceremony.json"

// record is all that key generation keeps across a restart. It holds no secret.
type record struct {
	Version  int           `json:"version"`
	SignedID protocol.Hash `json:"signed_network_id,omitzero"`
}

// loadParticipant returns a participant with the keys and the saved state in directory.
func loadParticipant(directory *operatordir.Directory, proposal *protocol.NetworkProposal) (*participant, error) {
	shareKey, err := directory.ReadShareKey()
	if err != nil {
		return nil, err
	}
	p, err := newParticipant(proposal, directory.IdentityKey, shareKey)
	if err != nil {
		return nil, err
	}
	if installed, err := directory.LoadNetwork(); err == nil {
		p.signedID = installed.ID
		if err := p.adoptNetwork(installed); err != nil {
			return nil, fmt.Errorf("%w: its %w; each network needs a new operator directory", ErrProposalMismatch, err)
		}
		return p, removeRecord(directory)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}

	path := directory.GetPath(recordName)
	if p.signedID, err = readSignedID(path); err != nil {
		return nil, err
	}
	p.saveSignedID = func(id protocol.Hash) error { return writeSignedID(path, id) }
	// Writing now detects an unwritable directory before the other operators deal.
	return p, p.saveSignedID(p.signedID)
}

// CheckProposalAge is CheckGenesisTime, unless the operator in directory has signed the network already.
func CheckProposalAge(directory *operatordir.Directory, proposal *protocol.NetworkProposal, now time.Time) error {
	if _, err := os.Stat(directory.GetPath(operatordir.NetworkName)); err == nil {
		return nil
	}
	if signedID, err := readSignedID(directory.GetPath(recordName)); err != nil || !signedID.IsZero() {
		return err
	}
	return CheckGenesisTime(proposal.Parameters, now)
}

// readSignedID returns the network ID in the record at path, or zero if there is none.
func readSignedID(path string) (protocol.Hash, error) {
	text, err := textfile.ReadFile(path, 1024)
	if errors.Is(err, fs.ErrNotExist) {
		return protocol.Hash{}, nil
	} else if err != nil {
		return protocol.Hash{}, err
	}
	var saved record
	if err := textfile.DecodeJSON(text, &saved); err != nil {
		return protocol.Hash{}, fmt.Errorf("%s: %w", path, err)
	}
	if saved.Version != protocol.FormatVersion {
		return protocol.Hash{}, fmt.Errorf("%s: %w %d", path, protocol.ErrUnsupportedVersion, saved.Version)
	}
	return saved.SignedID, nil
}

func writeSignedID(path string, id protocol.Hash) error {
	text, err := json.Marshal(record{protocol.FormatVersion, id})
	if err == nil {
		err = durable.WriteFile(path, text, 0o644)
	}
	if err != nil {
		return fmt.Errorf("operator directory is not writable: %w", err)
	}
	return nil
}

// installNetwork creates data/ and then network.json. An empty data/ asserts that
// the operator has signed nothing in the network, which holds only while
// network.json is absent, so a finished directory never gets here again.
func installNetwork(directory *operatordir.Directory, network *protocol.Network) error {
	dataPath := directory.GetPath(operatordir.DataName)
	if err := archive.CheckNetwork(dataPath, network.ID); err != nil {
		return err
	}
	if err := store.Create(dataPath); err != nil {
		return err
	}
	if err := durable.CreateFile(directory.GetPath(operatordir.NetworkName), network.Encode(), 0o644); err != nil {
		return err
	}
	// Until network.json exists, a rerun can end with another network ID.
	if err := archive.RecordNetwork(dataPath, network.ID); err != nil {
		return err
	}
	return removeRecord(directory)
}

func removeRecord(directory *operatordir.Directory) error {
	return os.RemoveAll(directory.GetPath(recordName)) // Unlike Remove, it accepts a missing file.
}

// Package operatordir creates and reads an operator's directory: its two keys,
// config.toml and the public operator.json. It does the same for a worker's directory.
package operatordir

import (
	"cmp"
	"crypto/ecdh"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

// The names in an operator's directory.
const (
	ConfigName       = "config.toml"
	IdentityKeyName  = "identity.key"
	ShareKeyName     = "share.key"
	OperatorName     = "operator.json"
	NetworkName      = "network.json"
	SuccessorName    = "successor.json"
	PredecessorsName = "predecessors"
	RostersName      = "rosters.json"
	WorkersName      = "workers.json"
	DataName         = "data"
)

// maxFileSize bounds config.toml and operator.json, in bytes.
const maxFileSize = 64 << 10

// Directory is an initialized operator directory.
type Directory struct {
	Path        string
	Config      Config
	IdentityKey ed25519.PrivateKey
}

// Open reads the configuration and the identity key in the directory at path.
// It erases the temporary copies of keys that killed commands have left.
func Open(path string) (*Directory, error) { return OpenWithKey(path, nil) }

// OpenConfig is Open without the identity key, which may need a passphrase.
func OpenConfig(path string) (*Directory, error) {
	d := &Directory{Path: path}
	text, err := textfile.ReadFile(d.GetPath(ConfigName), maxFileSize)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; create an operator directory with \"petrel operator init\"", err)
	} else if err != nil {
		return nil, err
	}
	if d.Config, err = parseConfig(text); err != nil {
		return nil, fmt.Errorf("%s: %w", d.GetPath(ConfigName), err)
	}
	return d, nil
}

// OpenWithKey is Open with identityKey, unless that is nil, in place of the key in the directory.
func OpenWithKey(path string, identityKey ed25519.PrivateKey) (*Directory, error) {
	d, err := OpenConfig(path)
	if err != nil {
		return nil, err
	}
	d.IdentityKey = identityKey
	// A read-only directory must still open. The erasure of share.key reports what remains.
	_ = keyfile.EraseLeftovers(d.GetPath(IdentityKeyName), d.GetPath(ShareKeyName))
	if identityKey != nil {
		return d, nil
	}
	if d.IdentityKey, err = keyfile.ReadSigningKey(d.GetSecretPath(IdentityKeyName), keyfile.Identity); err != nil {
		return nil, err
	}
	return d, nil
}

// GetPath resolves name against the directory. An absolute name is returned unchanged.
func (d *Directory) GetPath(name string) string {
	if filepath.IsAbs(name) {
		return name
	}
	return filepath.Join(d.Path, name)
}

// GetSecretPath is GetPath, except that a file that the directory lacks can be the
// systemd credential of that name.
func (d *Directory) GetSecretPath(name string) string {
	if _, err := os.Stat(d.GetPath(name)); errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(keyfile.FindCredential(name), d.GetPath(name))
	}
	return d.GetPath(name)
}

// GetPublicKey returns the public half of the identity key.
func (d *Directory) GetPublicKey() protocol.PublicKey {
	return protocol.PublicKey(d.IdentityKey.Public().(ed25519.PublicKey))
}

// ReadShareKey reads share.key. The error is fs.ErrNotExist after a network has
// ended and the key has been destroyed.
func (d *Directory) ReadShareKey() (*ecdh.PrivateKey, error) {
	return keyfile.ReadShareKey(d.GetSecretPath(ShareKeyName))
}

// GetPeerOverrides returns the overrides of config.toml, with flagEntries
// (INDEX=HOST:PORT) taking precedence.
func (d *Directory) GetPeerOverrides(flagEntries []string) (map[int]string, error) {
	return ParsePeerOverrides(slices.Concat(d.Config.Peers, flagEntries))
}

// LoadNetwork reads and verifies network.json. The error is fs.ErrNotExist before
// key generation has finished.
func (d *Directory) LoadNetwork() (*protocol.Network, error) {
	network, err := protocol.LoadNetwork(d.GetPath(NetworkName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w; run \"petrel operator dkg\", or copy the file from another operator if the network exists", err)
	}
	return network, err
}

// SaveSuccessor replaces successor.json, which the operator serves to clients.
func (d *Directory) SaveSuccessor(successor *protocol.Network) error {
	return durable.WriteFile(d.GetPath(SuccessorName), successor.Encode(), 0o644)
}

func (d *Directory) formatApprovedSuccessorPath(id protocol.Hash) string {
	return d.GetPath("successor-" + id.String() + ".json")
}

// SaveApprovedSuccessor keeps the file of a successor for the time when a round adopts its amendment.
func (d *Directory) SaveApprovedSuccessor(successor *protocol.Network) error {
	return durable.WriteFile(d.formatApprovedSuccessorPath(successor.ID), successor.Encode(), 0o644)
}

// LoadApprovedSuccessor reads the file that SaveApprovedSuccessor has written for the network ID id.
func (d *Directory) LoadApprovedSuccessor(id protocol.Hash) (*protocol.Network, error) {
	path := d.formatApprovedSuccessorPath(id)
	successor, err := protocol.LoadNetwork(path)
	if err == nil && successor.ID != id {
		return nil, fmt.Errorf("%s: %w: %s", path, protocol.ErrWrongNetwork, successor.ID)
	}
	return successor, err
}

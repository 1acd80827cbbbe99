package token

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"petrel.example/petrel/internal/platform/textfile"
	"petrel.example/petrel/protocol"
)

const maxKeyFileSize = 1 << 20

// epochEntry is an epoch in a key file, with either kind of keys.
type epochEntry struct {
	Number  uint32                   `json:"number"`
	Start   time.Time                `json:"start,omitzero"`
	Public  map[uint32]protocol.Hash `json:"public,omitempty"`
	Private map[uint32]protocol.Hash `json:"private,omitempty"`
}

type keyFile struct {
	Epochs []epochEntry `json:"epochs"`
	// A file of the example wallet of release 0.4.0 has only the keys of epoch 0.
	Public  map[uint32]protocol.Hash `json:"public,omitempty"`
	Private map[uint32]protocol.Hash `json:"private,omitempty"`
}

// ParsePublicKeys reads a result of EncodePublicKeys. It refuses private keys, which no app may contain.
func ParsePublicKeys(text []byte) (*PublicKeys, error) { return parseKeyFile(text, "public") }

// ParsePrivateKeys reads a result of EncodePrivateKeys. The file may lack retired and future epochs.
func ParsePrivateKeys(text []byte) (*PrivateKeys, error) {
	keys, err := parseKeyFile(text, "private")
	if err != nil {
		return nil, err
	}
	return &PrivateKeys{*keys}, nil
}

func parseKeyFile(text []byte, kind string) (*PublicKeys, error) {
	var file keyFile
	text, err := textfile.ReadAll(bytes.NewReader(text), maxKeyFileSize)
	if err == nil {
		err = textfile.DecodeJSON(text, &file)
	}
	if err != nil {
		return nil, fmt.Errorf("token keys: %w", err)
	} else if file.Public != nil || file.Private != nil {
		file.Epochs = append([]epochEntry{{Public: file.Public, Private: file.Private}}, file.Epochs...)
	} else if len(file.Epochs) == 0 {
		return nil, errors.New("token keys: the file has no epoch")
	}
	keys := &PublicKeys{}
	for _, entry := range file.Epochs {
		if (entry.Public != nil) != (kind == "public") || (entry.Private != nil) != (kind == "private") {
			return nil, fmt.Errorf("token keys: epoch %d: expected %s keys, and no others", entry.Number, kind)
		} else if err := keys.appendEpoch(entry); err != nil {
			return nil, fmt.Errorf("token keys: epoch %d: %w", entry.Number, err)
		}
	}
	return keys, nil
}

// EncodePublicKeys returns the JSON file to build into the app.
func (k *PublicKeys) EncodePublicKeys() []byte {
	return k.encodeKeyFile(func(epoch Epoch, entry *epochEntry) { entry.Public = epoch.publicKeys })
}

// EncodePrivateKeys returns the JSON file for the back end and the worker. Whoever reads it can create coins.
func (k *PrivateKeys) EncodePrivateKeys() []byte {
	return k.encodeKeyFile(func(epoch Epoch, entry *epochEntry) {
		entry.Private = map[uint32]protocol.Hash{}
		for denomination, key := range epoch.privateKeys {
			entry.Private[denomination] = key.Encoded
		}
	})
}

func (k *PublicKeys) encodeKeyFile(setKeys func(Epoch, *epochEntry)) []byte {
	file := keyFile{Epochs: make([]epochEntry, len(k.epochs))}
	for index, epoch := range k.epochs {
		file.Epochs[index] = epochEntry{Number: epoch.Number, Start: epoch.Start}
		setKeys(epoch, &file.Epochs[index])
	}
	text, _ := json.MarshalIndent(file, "", "  ") // Only a start after the year 9999 could fail.
	return append(text, '\n')
}

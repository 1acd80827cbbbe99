package operator

import (
	"bytes"
	"crypto/ecdh"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"sync/atomic"

	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine/replica"
	"petrel.example/petrel/internal/operator/ceremony"
	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/protocol"
)

// destroyedMarkerName is a file that holds the ID of the network whose share key
// was destroyed. It lets the operator restart without the key, to serve its archive.
const destroyedMarkerName = operatordir.ShareKeyName + ".destroyed"

// overwriteSize is more than a key file holds.
const overwriteSize = 4096

var (
	errOtherShareKey   = errors.New("share.key holds another key")
	errUnknownShareKey = errors.New("cannot tell which key share.key holds")
)

// shareKey is the operator's share of the network's first key, and the file that decrypts it.
type shareKey struct {
	directory   *operatordir.Directory
	networkID   protocol.Hash
	publicKey   protocol.PublicKey
	privateKey  *ecdh.PrivateKey  // The key in the file. Nil if keyShare is.
	keyShare    *decrypt.KeyShare // Nil if an earlier process destroyed the key.
	isDestroyed atomic.Bool
	// fileHash is the SHA-256 of the file that keyShare came from. It identifies that file without its passphrase.
	fileHash      [sha256.Size]byte
	isFileHandled bool
}

func loadShareKey(directory *operatordir.Directory, network *protocol.Network, inherited RestartKeys) (*shareKey, error) {
	self, isInFile := network.FindOperator(directory.GetPublicKey())
	if !isInFile { // An operator that has joined later has no share of the first key.
		key := &shareKey{isFileHandled: true}
		key.isDestroyed.Store(true)
		return key, nil
	}
	key := &shareKey{directory: directory, networkID: network.ID, publicKey: network.Operators[self-1].ShareKey}
	if marker, _ := os.ReadFile(directory.GetPath(destroyedMarkerName)); string(marker) == network.ID.String() {
		key.isDestroyed.Store(true)
		return key, nil
	}
	var err error
	if inherited.ShareKey != nil {
		key.fileHash = inherited.ShareFileHash
		key.privateKey, err = ecdh.X25519().NewPrivateKey(inherited.ShareKey)
	} else {
		if content, err := os.ReadFile(directory.GetPath(operatordir.ShareKeyName)); err == nil {
			key.fileHash = sha256.Sum256(content)
		}
		key.privateKey, err = directory.ReadShareKey()
	}
	if errors.Is(err, fs.ErrNotExist) && protocol.NewConfiguration(network).LatestSettings().HasKeyEpochs {
		key.isDestroyed.Store(true) // A rotation replaces the first key, if none has yet.
		return key, nil
	} else if err != nil {
		return nil, err
	}
	key.keyShare, err = ceremony.RecoverKeyShare(network, self, key.privateKey)
	return key, err
}

// encodeKeyShare returns a new copy of the share of the first key, or nil once the key is destroyed.
func (k *shareKey) encodeKeyShare() []byte {
	if k.isDestroyed.Load() {
		return nil
	}
	return k.keyShare.EncodeSecrets()
}

// hasNetworkEnded reports whether the empty round after the final round is published.
func hasNetworkEnded(status *replica.Status) bool {
	return status.Configuration.LatestSettings().IsAfterFinalRound(status.PublishedRound)
}

// destroyFile overwrites and removes share.key if that holds this network's key. After
// an error of the disk, the next call tries again. Otherwise later calls do nothing.
// cause starts each log message.
func (k *shareKey) destroyFile(logger *slog.Logger, cause string) {
	if k.isFileHandled {
		return
	}
	k.isDestroyed.Store(true)
	switch err := k.eraseFile(); {
	case errors.Is(err, errOtherShareKey):
		logger.Warn(cause + ", and share.key is kept because it holds another key: delete the backups of this network's key")
	case errors.Is(err, errUnknownShareKey):
		logger.Error(cause+", but share.key is kept: delete it and its backups if it is this network's key", "error", err)
	case err != nil:
		logger.Error(cause+", but share.key cannot be destroyed", "error", err)
		return
	case keyfile.FindCredential(operatordir.ShareKeyName) != "":
		logger.Error(cause + ", but share.key is a systemd credential, which the operator cannot destroy: delete it and its backups, and restart")
	default:
		logger.Warn(cause + " and share.key is destroyed: delete its backups, and restart to clear it from memory")
	}
	k.isFileHandled = true
}

func (k *shareKey) eraseFile() (err error) {
	if err := durable.WriteFile(k.directory.GetPath(destroyedMarkerName), []byte(k.networkID.String()), 0o644); err != nil {
		return err
	}
	path := k.directory.GetPath(operatordir.ShareKeyName)
	leftoverErr := keyfile.EraseLeftovers(path)
	defer func() { err = errors.Join(err, leftoverErr) }()
	if err := k.checkOwnership(path); errors.Is(err, fs.ErrNotExist) {
		return nil // The key is gone, or is a systemd credential.
	} else if err != nil {
		return err
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, overwriteSize))
	return errors.Join(err, file.Sync(), file.Close(), os.Remove(path), durable.SyncDirectory(k.directory.Path))
}

// checkOwnership returns nil only if the file at path holds this network's key, or the
// zeros of an interrupted eraseFile. Any other file may be the key of another network.
func (k *shareKey) checkOwnership(path string) error {
	content, err := os.ReadFile(path)
	if err != nil || sha256.Sum256(content) == k.fileHash || len(bytes.Trim(content, "\x00")) == 0 {
		return err
	}
	key, err := keyfile.ReadShareKey(path)
	if err != nil {
		return fmt.Errorf("%w: %v", errUnknownShareKey, err)
	} else if protocol.PublicKey(key.PublicKey().Bytes()) != k.publicKey {
		return errOtherShareKey
	}
	return nil
}

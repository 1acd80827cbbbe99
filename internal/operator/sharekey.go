package operator

import (
	"errors"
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

// shareKey is the operator's decryption secret and its file.
type shareKey struct {
	directory   *operatordir.Directory
	networkID   protocol.Hash
	publicKey   protocol.PublicKey
	keyShare    *decrypt.KeyShare // Nil if an earlier process destroyed the key.
	isDestroyed atomic.Bool
	isRemoved   bool
}

func loadShareKey(directory *operatordir.Directory, network *protocol.Network, self int) (*shareKey, error) {
	key := &shareKey{directory: directory, networkID: network.ID, publicKey: network.Operators[self-1].ShareKey}
	if marker, _ := os.ReadFile(directory.GetPath(destroyedMarkerName)); string(marker) == network.ID.String() {
		key.isDestroyed.Store(true)
		return key, nil
	}
	privateKey, err := directory.ReadShareKey()
	if err != nil {
		return nil, err
	}
	key.keyShare, err = ceremony.RecoverKeyShare(network, self, privateKey)
	return key, err
}

// hasNetworkEnded reports whether the empty round after the final round is published.
func hasNetworkEnded(status *replica.Status) bool {
	return status.Configuration.LatestSettings().IsAfterFinalRound(status.PublishedRound)
}

// destroyFile overwrites and removes share.key. It does nothing once it has succeeded.
func (k *shareKey) destroyFile(logger *slog.Logger) {
	if k.isRemoved {
		return
	}
	k.isDestroyed.Store(true)
	if err := k.eraseFile(); err != nil {
		logger.Error("the network has ended, but share.key cannot be destroyed", "error", err)
		return
	}
	k.isRemoved = true
	if keyfile.FindCredential(operatordir.ShareKeyName) != "" {
		logger.Error("the network has ended, but share.key is a systemd credential, which the operator cannot destroy: delete it and its backups, and restart")
		return
	}
	logger.Warn("the network has ended and share.key is destroyed: delete its backups, and restart to clear it from memory")
}

func (k *shareKey) eraseFile() error {
	if err := durable.WriteFile(k.directory.GetPath(destroyedMarkerName), []byte(k.networkID.String()), 0o644); err != nil {
		return err
	}
	// A key that was put there for another network must survive.
	if key, err := k.directory.ReadShareKey(); errors.Is(err, fs.ErrNotExist) || (err == nil && protocol.PublicKey(key.PublicKey().Bytes()) != k.publicKey) {
		return nil
	}
	path := k.directory.GetPath(operatordir.ShareKeyName)
	if err := os.Chmod(path, 0o600); errors.Is(err, fs.ErrNotExist) {
		return nil // The key is a systemd credential.
	} else if err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	const overwriteSize = 4096 // More than a key file holds.
	_, err = file.Write(make([]byte, overwriteSize))
	return errors.Join(err, file.Sync(), file.Close(), os.Remove(path), durable.SyncDirectory(k.directory.Path))
}

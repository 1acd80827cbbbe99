package operator

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strconv"
	"syscall"
)

// restartKeysVariable is the environment variable with the descriptor of the pipe that holds RestartKeys.
const restartKeysVariable = "PETREL_RESTART_KEYS_FD"

// RestartKeys are the keys that a process passes on when it executes itself again. Their
// files may by then need a passphrase that it cannot obtain. All fields are zero at a first start.
type RestartKeys struct {
	IdentityKey   ed25519.PrivateKey
	ShareKey      []byte // Nil if the key is destroyed.
	ShareFileHash [sha256.Size]byte
}

// ReadRestartKeys returns the keys that the previous program of this process has passed on, and closes their pipe.
func ReadRestartKeys() (keys RestartKeys, err error) {
	text := os.Getenv(restartKeysVariable)
	if text == "" {
		return keys, nil
	}
	descriptor, err := strconv.Atoi(text)
	if err == nil {
		pipe := os.NewFile(uintptr(descriptor), restartKeysVariable)
		err = errors.Join(json.NewDecoder(pipe).Decode(&keys), pipe.Close(), os.Unsetenv(restartKeysVariable))
	}
	if err != nil {
		err = fmt.Errorf("read the keys from %s: %w", restartKeysVariable, err)
	}
	return keys, err
}

// writeRestartKeys puts the keys into a pipe that survives exec, and returns its entry for the environment.
func (o *Operator) writeRestartKeys() (string, error) {
	keys := RestartKeys{IdentityKey: o.options.Directory.IdentityKey}
	if !o.shareKey.isDestroyed.Load() {
		keys.ShareKey, keys.ShareFileHash = o.shareKey.privateKey.Bytes(), o.shareKey.fileHash
	}
	var descriptors [2]int
	if err := syscall.Pipe(descriptors[:]); err != nil {
		return "", err
	}
	writer := os.NewFile(uintptr(descriptors[1]), restartKeysVariable)
	return fmt.Sprintf("%s=%d", restartKeysVariable, descriptors[0]), errors.Join(json.NewEncoder(writer).Encode(keys), writer.Close())
}

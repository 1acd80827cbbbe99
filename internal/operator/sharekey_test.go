package operator

import (
	"bytes"
	"crypto/sha256"
	"log/slog"
	"os"
	"strings"
	"testing"

	"petrel.example/petrel/internal/operator/operatordir"
	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/internal/platform/keyfile/keyfiletest"
	"petrel.example/petrel/protocol"
)

func TestOnlyTheEndedNetworksShareKeyIsErased(t *testing.T) {
	t.Setenv(keyfile.PassphraseVariable, t.TempDir()+"/missing")
	createKey := func(keyByte byte, passphrase string) (path string, content []byte) {
		path = t.TempDir() + "/share.key"
		if key := bytes.Repeat([]byte{keyByte}, 32); passphrase != "" {
			keyfiletest.WriteEncryptedKey(t, path, "share", key, passphrase)
		} else if err := keyfile.Create(path, keyfile.Share, key, ""); err != nil {
			t.Fatal(err)
		}
		content, _ = os.ReadFile(path)
		return path, content
	}
	ownPath, own := createKey(1, "")
	_, loaded := createKey(1, "first")
	_, other := createKey(2, "")
	_, otherEncrypted := createKey(2, "second")
	ownKey, _ := keyfile.ReadShareKey(ownPath)
	for name, test := range map[string]struct {
		content     []byte
		expectedLog string
	}{
		"the loaded file, without its passphrase": {loaded, "is destroyed"},
		"the same key, decrypted since the start": {own, "is destroyed"},
		"an interrupted erasure":                  {make([]byte, overwriteSize), "is destroyed"},
		"another key":                             {other, "is kept because it holds another key"},
		"another key, without its passphrase":     {otherEncrypted, "is kept: "},
		"another key of a later version":          {bytes.Replace(other, []byte("v1"), []byte("v2"), 1), "is kept: "},
		"another key with a stray character":      {append(other, 'x'), "is kept: "},
		"an identity key":                         {bytes.Replace(other, []byte("share"), []byte("identity"), 1), "is kept: "},
	} {
		key := shareKey{directory: &operatordir.Directory{Path: t.TempDir()},
			publicKey: protocol.PublicKey(ownKey.PublicKey().Bytes()), fileHash: sha256.Sum256(loaded)}
		path := key.directory.GetPath(operatordir.ShareKeyName)
		os.WriteFile(path, test.content, 0o400)
		var log strings.Builder
		for range 2 {
			key.destroyFile(slog.New(slog.NewTextHandler(&log, nil)), "the network has ended")
		}
		remaining, err := os.ReadFile(path)
		if isKept := strings.Contains(test.expectedLog, "is kept"); isKept && !bytes.Equal(remaining, test.content) || !isKept && !os.IsNotExist(err) {
			t.Errorf("%s: %d bytes remain, error %v", name, len(remaining), err)
		}
		if strings.Count(log.String(), test.expectedLog) != 1 || !key.isDestroyed.Load() {
			t.Errorf("%s: log %q, expected %q once and no further use of the key", name, log.String(), test.expectedLog)
		}
	}
}

func TestErasureLeavesNoTemporaryCopyOfTheShareKey(t *testing.T) {
	key := shareKey{directory: &operatordir.Directory{Path: t.TempDir()}}
	leftoverPath := key.directory.GetPath(".share.key.tmp-KILLED001")
	if err := keyfile.Generate(leftoverPath, keyfile.Share, ""); err != nil {
		t.Fatal(err)
	}
	key.destroyFile(slog.New(slog.DiscardHandler), "the network has ended")
	if _, err := os.Stat(leftoverPath); !os.IsNotExist(err) {
		t.Errorf("the copy remains: %v", err)
	}
}

package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"petrel.example/petrel/internal/platform/keyfile"
	"petrel.example/petrel/internal/platform/keyfile/keyfiletest"
	"petrel.example/petrel/internal/testing/sample"
)

// setPassphrase makes passphrase that of this process and its children, and returns its file.
func setPassphrase(t *testing.T, passphrase string) string {
	path := filepath.Join(t.TempDir(), "passphrase")
	if err := os.WriteFile(path, []byte(passphrase), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv(keyfile.PassphraseVariable, path)
	return path
}

func listInitArguments(directory string, flags ...string) []string {
	return append([]string{"operator", "init", "--dir", directory, "--name", "a", "--api-url", "http://127.0.0.1:7100", "--peer-address", "127.0.0.1:7200"}, flags...)
}

func expectEncryptedKeys(t *testing.T, directory string) {
	t.Helper()
	if !keyfile.IsEncrypted(directory+"/identity.key") || !keyfile.IsEncrypted(directory+"/share.key") {
		t.Errorf("a key in %s is missing or not encrypted", directory)
	}
}

func TestInitKeepsKeysEncrypted(t *testing.T) {
	sample.SkipUnlessSelected(t)
	interrupted, successor := t.TempDir(), t.TempDir()
	keyfiletest.WriteEncryptedKey(t, interrupted+"/identity.key", "identity", make([]byte, 32), "first")
	setPassphrase(t, "second")
	expectProcessFailure(t, exitFailure, "wrong passphrase", listInitArguments(interrupted, "--encrypt")...)
	if _, err := os.Stat(interrupted + "/share.key"); err == nil {
		t.Error("share.key was created with another passphrase than identity.key")
	}
	setPassphrase(t, "first")
	runProcess(t, 0, listInitArguments(interrupted)...)
	expectEncryptedKeys(t, interrupted)
	runProcess(t, 0, listInitArguments(successor, "--identity-key", interrupted+"/identity.key")...)
	expectEncryptedKeys(t, successor)
}

func TestUnencryptedKeysAreReported(t *testing.T) {
	directory := t.TempDir()
	setPassphrase(t, "first")
	runProcess(t, 0, listInitArguments(directory)...)
	expectProcessFailure(t, exitFailure, "with unencrypted keys", listInitArguments(directory, "--encrypt")...)
	runProcess(t, 0, "issuer", "keygen", "--out", directory+"/issuer.key")
	expectProcessFailure(t, exitFailure, "is not encrypted", "issuer", "keygen", "--out", directory+"/issuer.key", "--encrypt")

	os.Link(directory+"/share.key", directory+"/link")
	if _, stderr := runProcess(t, 0, "key", "encrypt", directory+"/share.key"); !strings.Contains(stderr, "had other hard links") {
		t.Errorf("warnings %q, expected one about the hard link", stderr)
	}
	if _, stderr := runProcess(t, 0, listInitArguments(directory)...); !strings.Contains(stderr, "identity.key is not encrypted") {
		t.Errorf("warnings %q, expected one about identity.key", stderr)
	}
}

func TestChangePassphrase(t *testing.T) {
	directory, key := t.TempDir(), bytes.Repeat([]byte{1}, 32)
	// An interrupted run has changed "new" already.
	for _, passphrase := range []string{"old", "new", "other"} {
		keyfiletest.WriteEncryptedKey(t, filepath.Join(directory, passphrase), "issuer", key, passphrase)
	}
	arguments := []string{"key", "change-passphrase", directory + "/old", directory + "/new", "--new-passphrase-file", setPassphrase(t, "new")}
	expectProcessFailure(t, exitUsage, "petrel key change-passphrase", "key", "encrypt", directory+"/old")
	setPassphrase(t, "old")
	expectProcessFailure(t, exitUsage, "no new passphrase", arguments[:3]...)
	before, _ := os.ReadFile(directory + "/old")
	expectProcessFailure(t, exitUsage, "other: wrong passphrase", append(arguments, directory+"/other")...)
	if after, _ := os.ReadFile(directory + "/old"); !bytes.Equal(before, after) {
		t.Error("a refused command changed a key file")
	}
	runProcess(t, 0, arguments...)
	setPassphrase(t, "new")
	if actual, passphrase, err := keyfile.ReadKey(directory+"/old", keyfile.Issuer); !bytes.Equal(actual, key) || passphrase != "new" {
		t.Errorf("the key changed, or has passphrase %q; error %v", passphrase, err)
	}
}

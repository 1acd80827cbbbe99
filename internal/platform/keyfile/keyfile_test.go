package keyfile

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"petrel.example/petrel/internal/platform/keyfile/keyfiletest"
)

var testKeyHex = strings.Repeat("ab", keySize)

func TestGenerateIsPrivateAndNeverOverwrites(t *testing.T) {
	path := filepath.Join(t.TempDir(), "share.key")
	if err := Generate(path, Share, ""); err != nil {
		t.Fatal(err)
	}
	first, _ := ReadShareKey(path)
	if err := Generate(path, Share, ""); !errors.Is(err, fs.ErrExist) {
		t.Errorf("error %v, expected %v", err, fs.ErrExist)
	}
	if second, err := ReadShareKey(path); err != nil || !second.Equal(first) {
		t.Errorf("key changed; error %v", err)
	}
	if info, _ := os.Stat(path); info.Mode() != 0o600 {
		t.Errorf("mode %v, expected 0600", info.Mode())
	}
}

func TestReadSigningKey(t *testing.T) {
	for text, expected := range map[string]string{
		"petrel-issuer-key-v1:" + testKeyHex:                                             "",
		"\ufeff\r\n PETREL-ISSUER-KEY-V1:0X" + strings.ToUpper(testKeyHex) + " \r\n\r\n": "",
		"":                                       "not a private key file",
		testKeyHex:                               "not a private key file",
		"petrel-identity-key-v1:" + testKeyHex:   `key of kind "identity", expected "issuer"`,
		"petrel-issuer-key-v2:" + testKeyHex:     "key file version 2, expected 1",
		"petrel-issuer-key-v1:" + testKeyHex[2:]: "expected",
	} {
		path := filepath.Join(t.TempDir(), "issuer.key")
		os.WriteFile(path, []byte(text), 0o600)
		key, err := ReadSigningKey(path, Issuer)
		if expected == "" && (err != nil || fmt.Sprintf("%x", key.Seed()) != testKeyHex) {
			t.Errorf("%q: wrong key or error %v", text, err)
		}
		if expected != "" && (err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "abab")) {
			t.Errorf("%q: error %v, expected %q without the key", text, err, expected)
		}
	}
}

func FuzzParseKey(f *testing.F) {
	f.Add([]byte("petrel-issuer-key-v1:" + testKeyHex))
	f.Add([]byte("petrel-share-key-v12:0x"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if key, err := parseKey(text, Issuer); err == nil && (len(key) != keySize || !bytes.Contains(bytes.ToLower(text), fmt.Appendf(nil, "%x", key))) {
			t.Errorf("key %x is not in the input", key)
		}
	})
}

func TestEncryptedKeyNeedsItsPassphrase(t *testing.T) {
	directory := t.TempDir()
	path, passphrasePath := filepath.Join(directory, "issuer.key"), filepath.Join(directory, "passphrase")
	plainText := "petrel-issuer-key-v1:" + testKeyHex + "\n"
	os.WriteFile(path, []byte(plainText), 0o644)
	if _, err := Rewrite("correct horse", path); err != nil {
		t.Fatal(err)
	}
	encrypted, _ := os.ReadFile(path)
	if bytes.Contains(encrypted, []byte("abab")) || len(ListModeWarnings(OwnerOnly, path)) > 0 {
		t.Fatalf("the key is not protected: %s", encrypted)
	}
	os.WriteFile(path, bytes.ReplaceAll(encrypted, []byte("\n"), []byte(" \r\n  ")), 0o600)

	t.Setenv(PassphraseVariable, "correct horse")
	if _, err := ReadSigningKey(path, Issuer); err == nil || errors.Is(err, fs.ErrNotExist) || strings.Contains(err.Error(), "horse") {
		t.Errorf("error %v, expected one that neither quotes the variable nor reports a missing key", err)
	}
	t.Setenv(PassphraseVariable, passphrasePath)
	os.WriteFile(passphrasePath, []byte("wrong"), 0o600)
	if _, err := ReadSigningKey(path, Issuer); !errors.Is(err, ErrWrongPassphrase) {
		t.Errorf("error %v, expected ErrWrongPassphrase", err)
	}

	t.Setenv(PassphraseVariable, "")
	t.Setenv("CREDENTIALS_DIRECTORY", directory)
	os.WriteFile(passphrasePath, []byte("\ufeffcorrect horse\r\n"), 0o600)
	_, err := Rewrite("", path)
	if decrypted, _ := os.ReadFile(path); err != nil || string(decrypted) != plainText {
		t.Errorf("decryption changed the key; error %v", err)
	}
}

func TestPassphraseMatchesInEitherUnicodeForm(t *testing.T) {
	const composed, decomposed = "caf\u00e9", "cafe\u0301"
	for written, typed := range map[string]string{composed: decomposed, decomposed: composed} {
		path := filepath.Join(t.TempDir(), "issuer.key")
		keyfiletest.WriteEncryptedKey(t, path, "issuer", make([]byte, keySize), written)
		encrypted, _ := os.ReadFile(path)
		if _, err := decryptText(encrypted, typed, ""); err != nil {
			t.Errorf("%+q does not open a file with passphrase %+q: %v", typed, written, err)
		}
	}
}

func TestPassphraseFromAPipeServesSeveralKeys(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("needs /dev/fd")
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	fmt.Fprintln(writer, "correct horse")
	writer.Close()
	t.Setenv(PassphraseVariable, fmt.Sprint("/dev/fd/", reader.Fd()))
	for range 2 {
		if passphrase, err := GetPassphrase(); err != nil || passphrase != "correct horse" {
			t.Errorf("passphrase %q with error %v, expected the line in the pipe", passphrase, err)
		}
	}
}

package keyfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/term"

	"petrel.example/petrel/internal/platform/textfile"
)

const (
	// PassphraseVariable is the environment variable that names the passphrase's file.
	PassphraseVariable = "PETREL_PASSPHRASE_FILE"
	// passphraseCredential is the name of the systemd credential that holds the passphrase.
	passphraseCredential = "passphrase"
)

// ErrNoPassphrase means that the process has no source for a passphrase.
var ErrNoPassphrase = fmt.Errorf("no passphrase: set %s, supply the systemd credential %q, or run in a terminal", PassphraseVariable, passphraseCredential)

// FindCredential returns the path of the systemd credential called name, or "" if there is none.
func FindCredential(name string) string {
	directory := os.Getenv("CREDENTIALS_DIRECTORY")
	if _, err := os.Stat(filepath.Join(directory, name)); directory == "" || err != nil {
		return ""
	}
	return filepath.Join(directory, name)
}

// GetNewPassphrase returns the passphrase with which to encrypt. A terminal is asked twice.
func GetNewPassphrase() (string, error) { return getPassphrase(true) }

func getPassphrase(isNew bool) (string, error) {
	path := cmp.Or(os.Getenv(PassphraseVariable), FindCredential(passphraseCredential))
	if path == "" {
		return promptPassphrase(isNew)
	}
	// Errors omit the path: it may be the passphrase itself, given in place of its file.
	text, err := textfile.ReadFile(path, maxFileSize)
	if pathError, hasPath := errors.AsType[*os.PathError](err); hasPath {
		return "", fmt.Errorf("cannot read the file that %s names: %v", PassphraseVariable, pathError.Err)
	} else if err != nil {
		return "", err
	}
	if text = bytes.TrimSpace(text); len(text) == 0 || bytes.ContainsAny(text, "\r\n") {
		return "", errors.New("expected the passphrase file to hold one line")
	}
	return string(text), nil
}

// typedPassphrase makes a process prompt only once.
var typedPassphrase struct {
	sync.Mutex
	text string
}

// promptPassphrase reads from the terminal, because standard input may carry data.
func promptPassphrase(isNew bool) (string, error) {
	typedPassphrase.Lock()
	defer typedPassphrase.Unlock()
	if typedPassphrase.text != "" {
		return typedPassphrase.text, nil
	}
	if !term.IsTerminal(int(os.Stderr.Fd())) {
		return "", ErrNoPassphrase
	}
	device, err := os.OpenFile("/dev/tty", os.O_RDWR, 0)
	if err != nil {
		return "", ErrNoPassphrase
	}
	defer device.Close()
	// In raw mode, Ctrl-C ends the read even though the process handles SIGINT.
	state, err := term.MakeRaw(int(device.Fd()))
	if err != nil {
		return "", err
	}
	defer term.Restore(int(device.Fd()), state)
	terminal := term.NewTerminal(device, "")
	passphrase, err := terminal.ReadPassword("Passphrase: ")
	if err != nil || strings.TrimSpace(passphrase) == "" {
		return "", errors.New("no passphrase was entered")
	}
	if isNew {
		if repeated, err := terminal.ReadPassword("Repeat the passphrase: "); err != nil || repeated != passphrase {
			return "", errors.New("the two passphrases differ")
		}
	}
	typedPassphrase.text = strings.TrimSpace(passphrase) // As in a file.
	return typedPassphrase.text, nil
}

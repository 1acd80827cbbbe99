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

// GetPassphrase returns the passphrase of the process, with which it decrypts keys.
func GetPassphrase() (string, error) { return getPassphrase("Passphrase: ") }

// GetNewPassphrase is GetPassphrase for encrypting. A terminal is asked twice.
func GetNewPassphrase() (string, error) {
	return getPassphrase("Passphrase: ", "Repeat the passphrase: ")
}

// GetReplacementPassphrase returns a passphrase that replaces that of the process. It
// comes from the file at path or, if path is empty, from the terminal.
func GetReplacementPassphrase(path string) (string, error) {
	if path != "" {
		return readPassphrase(path, "--new-passphrase-file")
	}
	passphrase, err := promptPassphrase("New passphrase: ", "Repeat the new passphrase: ")
	if errors.Is(err, ErrNoPassphrase) {
		return "", errors.New("no new passphrase: pass --new-passphrase-file, or run in a terminal")
	}
	return passphrase, err
}

// typedPassphrase makes a process prompt only once.
var typedPassphrase struct {
	sync.Mutex
	text string
}

// pipedPassphrases maps the path of a pipe to the function that reads it once.
var pipedPassphrases sync.Map

func getPassphrase(prompts ...string) (_ string, err error) {
	if path := cmp.Or(os.Getenv(PassphraseVariable), FindCredential(passphraseCredential)); path != "" {
		readFile := func() (string, error) { return readPassphrase(path, PassphraseVariable) }
		if info, err := os.Stat(path); err != nil || info.Mode().IsRegular() {
			return readFile() // The passphrase in a regular file can change while an operator runs.
		}
		readPipe, _ := pipedPassphrases.LoadOrStore(path, sync.OnceValues(readFile))
		return readPipe.(func() (string, error))()
	}
	typedPassphrase.Lock()
	defer typedPassphrase.Unlock()
	if typedPassphrase.text == "" {
		typedPassphrase.text, err = promptPassphrase(prompts...)
	}
	return typedPassphrase.text, err
}

// readPassphrase reads the file at path, which the user gave in the setting called settingName.
func readPassphrase(path, settingName string) (string, error) {
	// Errors omit the path: it may be the passphrase itself, given in place of its file.
	text, err := textfile.ReadFile(path, maxFileSize)
	if pathError, hasPath := errors.AsType[*os.PathError](err); hasPath {
		return "", fmt.Errorf("cannot read the file that %s names: %v", settingName, pathError.Err)
	} else if err != nil {
		return "", err
	}
	if text = bytes.TrimSpace(text); len(text) == 0 || bytes.ContainsAny(text, "\r\n") {
		return "", fmt.Errorf("expected one line in the file that %s names", settingName)
	}
	return string(text), nil
}

// promptPassphrase requires the same answer to each of prompts. It reads from the
// terminal, because standard input may carry data.
func promptPassphrase(prompts ...string) (passphrase string, err error) {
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
	for index, prompt := range prompts {
		answer, err := terminal.ReadPassword(prompt)
		if answer = strings.TrimSpace(answer); err != nil || answer == "" { // A file is trimmed too.
			return "", errors.New("no passphrase was entered")
		} else if index > 0 && answer != passphrase {
			return "", errors.New("the two passphrases differ")
		}
		passphrase = answer
	}
	return passphrase, nil
}

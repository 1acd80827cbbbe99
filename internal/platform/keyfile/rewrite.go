//go:build unix

package keyfile

import (
	"bytes"
	"fmt"
	"path/filepath"
	"syscall"

	"petrel.example/petrel/internal/platform/durable"
)

// Rewrite atomically replaces each key file in paths, of any kind, by one that is encrypted
// with newPassphrase, or not encrypted if that is empty. It changes no file unless it can
// read all of them, with the passphrase of the process or with newPassphrase. So it can be
// rerun after an interruption. The warnings name the old contents that still exist.
func Rewrite(newPassphrase string, paths ...string) (warnings []string, err error) {
	texts := make([][]byte, len(paths))
	for index, path := range paths {
		if texts[index], err = reencodeKey(path, newPassphrase); err != nil {
			return nil, err
		}
	}
	for index, path := range paths {
		hasOtherLinks, err := replaceFile(path, texts[index])
		if err != nil {
			return warnings, err
		} else if hasOtherLinks {
			warnings = append(warnings, fmt.Sprintf("%s had other hard links, which still hold the key as it was; delete them", path))
		}
	}
	return warnings, nil
}

func reencodeKey(path, newPassphrase string) ([]byte, error) {
	text, _, err := readText(path, newPassphrase)
	if err != nil {
		return nil, err
	}
	kind := Kind("KIND")
	if match := prefixPattern.FindSubmatch(bytes.ToLower(bytes.TrimSpace(text))); match != nil {
		kind = Kind(match[1])
	}
	key, err := parseKey(text, kind)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return encodeKey(kind, key, newPassphrase)
}

func replaceFile(path string, text []byte) (hasOtherLinks bool, err error) {
	// Replacing a symbolic link would leave the old content at its target.
	if path, err = filepath.EvalSymlinks(path); err != nil {
		return false, err
	}
	if err := EraseLeftovers(path); err != nil {
		return false, err
	}
	var status syscall.Stat_t
	if err := syscall.Stat(path, &status); err != nil {
		return false, err
	}
	// The service's user must be able to read the key at any moment while root runs this.
	return status.Nlink > 1, durable.WriteOwnedFile(path, text, 0o600, int(status.Uid))
}

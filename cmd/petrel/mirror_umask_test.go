//go:build unix

package main

import (
	"io/fs"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

// It is not parallel, because it changes the umask of the process.
func TestMirrorIsReadableByAWebServerUnderAnyUmask(t *testing.T) {
	cluster, s := startMockNetwork(t)
	cluster.StartSuccessor(t).PublishRound()
	directory := filepath.Join(t.TempDir(), "mirror")
	defer syscall.Umask(syscall.Umask(0o077))
	s.runCommand("", "mirror --to 5 --out", directory).expectExit(0)
	filepath.WalkDir(directory, func(path string, entry fs.DirEntry, _ error) error {
		expected := map[bool]fs.FileMode{true: 0o755, false: 0o644}[entry.IsDir()]
		if info, _ := entry.Info(); !strings.HasPrefix(entry.Name(), ".") && info.Mode().Perm() != expected {
			t.Errorf("%s has mode %o, expected %o", path, info.Mode().Perm(), expected)
		}
		return nil
	})
}

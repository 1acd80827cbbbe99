package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
)

func TestOnlyWriteFileReplaces(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "parent", "child")
	path := filepath.Join(directory, "file")
	expectContent := func(expected string, expectedMode fs.FileMode) {
		t.Helper()
		content, _ := os.ReadFile(path)
		entries, _ := os.ReadDir(directory)
		info, err := os.Stat(path)
		if err != nil || string(content) != expected || info.Mode() != expectedMode || len(entries) != 1 {
			t.Fatalf("content %q in %v with error %v, expected only %q with mode %v", content, entries, err, expected, expectedMode)
		}
	}
	if err := errors.Join(MakeDirectory(directory, 0o700), MakeDirectory(directory, 0o700), CreateFile(path, []byte("first"), 0o600)); err != nil {
		t.Fatal(err)
	}
	if err := CreateFile(path, []byte("second"), 0o644); !errors.Is(err, fs.ErrExist) {
		t.Errorf("error %v, expected %v", err, fs.ErrExist)
	}
	expectContent("first", 0o600)
	if err := WriteFile(path, []byte("third"), 0o644); err != nil {
		t.Fatal(err)
	}
	expectContent("third", 0o644)
}

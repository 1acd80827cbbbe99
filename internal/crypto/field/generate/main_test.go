package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

func TestGeneratedFilesAreCurrent(t *testing.T) {
	for fileName, emit := range emittersByFileName {
		expected, err := generateSource(emit)
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := os.ReadFile(filepath.Join("..", fileName)); !bytes.Equal(actual, expected) {
			t.Errorf("%s differs from the output of go generate (read error: %v)", fileName, err)
		}
	}
}

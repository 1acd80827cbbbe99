package main

import (
	"encoding/json"
	"fmt"
	"os"
	"testing"
	"testing/fstest"

	"petrel.example/petrel/internal/crypto/cryptotest"
)

func TestMirrorThatSpansBothTranscriptFormatsVerifies(t *testing.T) {
	var vectors struct {
		Network json.RawMessage
		Cases   []struct {
			Input struct{ Files map[string][]byte }
		}
	}
	if err := json.Unmarshal(cryptotest.Must(os.ReadFile("../../vectors/format-1/upgrade.json")), &vectors); err != nil {
		t.Fatal(err)
	}
	mirror, directory := fstest.MapFS{}, t.TempDir()
	for i, round := range vectors.Cases {
		for name, content := range round.Input.Files {
			mirror[fmt.Sprintf("rounds/%d/%s", i+1, name)] = &fstest.MapFile{Data: content}
		}
	}
	if err := os.CopyFS(directory, mirror); err != nil {
		t.Fatal(err)
	}
	s := &userSession{t: t}
	s.networkPath = s.writeFile(string(vectors.Network))
	s.runCommand("", "verify --from 1 --to 2 --mirror", directory).expectExit(0, "Round 1 verified", "Round 2 verified")
}

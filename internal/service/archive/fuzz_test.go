package archive

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func FuzzReadEnvelope(f *testing.F) {
	const expected = "content"
	path := filepath.Join(f.TempDir(), "envelope.json")
	writeErr := writeEnvelope(path, expected, os.WriteFile)
	valid, readErr := os.ReadFile(path)
	if err := errors.Join(writeErr, readErr); err != nil {
		f.Fatal(err)
	}
	f.Add(valid)
	f.Add([]byte(`{"version":1}`))
	f.Fuzz(func(t *testing.T, text []byte) {
		if err := os.WriteFile(path, text, fileMode); err != nil {
			t.Fatal(err)
		}
		var content string
		if readEnvelope(path, &content) == nil && content != expected {
			t.Errorf("accepted content %q, expected %q or an error", content, expected)
		}
	})
}

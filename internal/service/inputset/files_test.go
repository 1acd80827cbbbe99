package inputset

import (
	"io"
	"os"
	"path/filepath"
	"testing"

	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func TestManifestNeverHasTheHashOfADamagedFile(t *testing.T) {
	const content = "content"
	for _, stored := range []string{content, "", "c\x00ntent"} {
		path := filepath.Join(t.TempDir(), protocol.InputsFile)
		create := func(string, int64) (*os.File, error) { return os.Create(path) }
		entry, err := writeFile(t.Context(), create, protocol.InputsFile, len(content), func(output io.Writer) error {
			defer os.WriteFile(path, []byte(stored), 0o600)
			_, err := io.WriteString(output, content)
			return err
		})
		if (err == nil || stored == content) && entry != roundrecord.NewManifestEntry(protocol.InputsFile, []byte(content)) {
			t.Errorf("with %q on disk, the entry is %+v and the error is %v", stored, entry, err)
		}
	}
}

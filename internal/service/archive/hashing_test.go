package archive_test

import (
	"os"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/archivetest"
)

func TestHashingOfAnOldFileDelaysNoRecentRound(t *testing.T) {
	f, content := archivetest.NewCompleteFixture(t), make([]byte, contenthash.ChunkSize+1)
	entry := roundrecord.NewManifestEntry("large.bin", content)
	f.RequireError(os.WriteFile(f.GetFilePath(3, entry.Name), content, 0o644), nil)
	defer archive.BlockHashingOfOldFiles(f.Archive)()
	isOpened := make(chan error, 1)
	go func() { isOpened <- archive.OpenEntry(f.Archive, 3, entry) }()
	select {
	case err := <-isOpened:
		f.RequireError(err, nil)
	case <-time.After(time.Minute):
		t.Error("a file of the latest round waits for the hashing of an old one")
	}
}

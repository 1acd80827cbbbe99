package parts_test

import (
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/archivetest"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/protocol"
)

func TestReaderFollowsTheCoordinator(t *testing.T) {
	archivetest.GetRounds()
	synctest.Test(t, func(t *testing.T) {
		a := newPooledArchive(t).publishRounds()
		var isMixing atomic.Bool
		isMixing.Store(true)
		getArchive := func() *archive.Archive { return a.Archive }
		parts.Catalog{Archive: a.Archive, GetTranscriptArchive: getArchive, IsMixing: isMixing.Load}.Register(a.pool.layout)
		reader := parts.NewReader(a.pool.layout)

		file := cryptotest.Must(reader.Open(parts.FileKey{Round: 1, Name: protocol.OutputsFile, IsList: true}))
		expected := cryptotest.Must(io.ReadAll(cryptotest.Must(a.Archive.OpenList(1, protocol.OutputsFile))))
		if actual, err := io.ReadAll(file); err != nil || len(actual) == 0 || string(actual) != string(expected) {
			t.Errorf("read %d bytes with error %v, expected the coordinator's %d", len(actual), err, len(expected))
		}
		if _, err := reader.Open(parts.FileKey{Round: 1, Name: protocol.ManifestFile}); err == nil {
			t.Error("a file of the coordinator has opened")
		}

		// The limit of a long download follows the rounds.
		for _, expected := range []bool{true, false, true} {
			isMixing.Store(expected)
			time.Sleep(time.Second)
			reader.IsMixing()
			if synctest.Wait(); reader.IsMixing() != expected {
				t.Errorf("IsMixing is %t, expected %t", !expected, expected)
			}
		}

		a.pool.startLayout(0, 1, 2)
		if _, err := reader.Open(parts.FileKey{Round: 1, Name: protocol.OutputsFile}); err == nil {
			t.Error("a file has opened after the end of the reader's layout")
		}
	})
}

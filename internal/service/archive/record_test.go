package archive_test

import (
	"bytes"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/archivetest"
	"petrel.example/petrel/protocol"
)

// newSoleHolder returns a complete archive whose peer has pruned rounds 1 and 2.
func newSoleHolder(t *testing.T) *archivetest.Fixture {
	peer := archivetest.NewCompleteFixture(t)
	peer.ReopenArchive(archivetest.KeepOnlyLatestRound)
	defer synctest.Wait()
	return archivetest.NewCompleteFixture(t, peer)
}

func TestReadErrorsThatPassChangeNothing(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		f := newSoleHolder(t)
		expected, path, savedPath := cryptotest.Must(f.GetRound(1)), f.GetFilePath(1, archive.RecordName), filepath.Join(t.TempDir(), "record")
		// The record becomes a link to a link, whose loop fails each read until the file takes its place.
		f.RequireError(os.Rename(path, savedPath), nil)
		f.RequireError(os.Symlink(savedPath+".link", savedPath+".link"), nil)
		f.RequireError(os.Symlink(savedPath+".link", path), nil)
		time.Sleep(4 * time.Second)
		f.RequireOpenError(1, protocol.ManifestFile, archive.ErrUnavailable)
		f.RequireError(os.Rename(savedPath, savedPath+".link"), nil)
		if f.VerifyAfterRepairs(1); !reflect.DeepEqual(cryptotest.Must(f.GetRound(1)), expected) {
			t.Error("the record of round 1 was replaced")
		}
	})
}

func TestLostRecordIsRebuiltFromTheStoredFiles(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		f := newSoleHolder(t)
		expected := cryptotest.Must(f.GetRound(1)).Shufflers
		f.DamageFile(f.GetFilePath(1, archive.RecordName))
		f.RequireError(os.Remove(f.GetFilePath(2, archive.RecordName)), nil)
		f.VerifyAfterRepairs(1, 2)
		if shufflers := cryptotest.Must(f.GetRound(1)).Shufflers; !slices.Equal(shufflers, expected) {
			t.Errorf("shufflers %v, expected %v", shufflers, expected)
		}
	})
}

func TestRoundsOfAnotherNetworkAreRefusedAndKept(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		f := archivetest.NewCompleteFixture(t)
		other := *f.Config.Network
		other.ID[0]++
		f.ReopenArchive(func(config *archivetest.Config) { config.Network, config.PublishedRound = &other, 0 })
		f.RequireError(os.Remove(f.GetFilePath(3, archive.RecordName)), nil)
		for _, round := range archivetest.GetRounds() {
			path := f.GetFilePath(round.Header.Round, protocol.ManifestFile)
			expected := cryptotest.Must(os.ReadFile(path))
			writeErr, publishErr := f.RunWriteJob(round), f.RunPublishJob(round)
			if stored, _ := os.ReadFile(path); writeErr == nil || publishErr == nil || !bytes.Equal(stored, expected) {
				t.Errorf("round %d: errors %v and %v, expected two refusals and an unchanged manifest", round.Header.Round, writeErr, publishErr)
			}
		}

		directory := t.TempDir()
		roundsPath := filepath.Join(directory, archive.RoundsName)
		f.RequireError(os.Mkdir(roundsPath, 0o755), nil)
		f.RequireError(archive.RecordNetwork(directory, other.ID), nil)
		f.RequireError(os.RemoveAll(roundsPath), nil)
		f.RequireError(os.Symlink(filepath.Join(f.Config.Directory, archive.RoundsName), roundsPath), nil)
		f.RequireError(archive.CheckNetwork(directory, other.ID), protocol.ErrWrongNetwork)
	})
}

func TestRoundIsServedOnlyWithADurableTime(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		f := archivetest.NewFixture(t)
		var storedWhenServed []byte
		f.ReopenArchive(func(config *archivetest.Config) {
			config.ReportRound = func(*wire.Round) { storedWhenServed, _ = os.ReadFile(f.GetFilePath(1, archive.RecordName)) }
		})
		f.RequireError(f.RunWriteJob(archivetest.GetRounds()[0]), nil)
		f.RequireError(f.RunPublishJob(archivetest.GetRounds()[0]), nil)
		if publishedAt := cryptotest.Must(cryptotest.Must(f.GetRound(1)).PublishedAt.MarshalJSON()); !bytes.Contains(storedWhenServed, publishedAt) {
			t.Errorf("round 1 was served before its record on disk had the time %s", publishedAt)
		}
	})
}

package archive_test

import (
	"bytes"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/machine/publish"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/archivetest"
	"petrel.example/petrel/protocol"
)

func TestEndorsedTranscriptSurvivesRestart(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		f, round := archivetest.NewFixture(t), archivetest.GetRounds()[0]
		f.RequireError(f.RunWriteJob(round), nil)
		f.RequireOpenError(1, protocol.OutputsFile, fs.ErrNotExist)
		// Peers get the lists already: this may be the only signer that still runs.
		f.RequireError(archivetest.NewFixture(t, f.Service).RunPublishJob(round), nil)

		f.ReopenArchive(func(config *archivetest.Config) { config.WriteInputFiles, config.LinkCascadeFiles = nil, nil })
		other := round.Clone()
		other.SetOutputs(archivetest.FlipLastBit(round.Files[protocol.OutputsFile]))
		if f.RunWriteJob(other) == nil || f.RunPublishJob(other) == nil {
			t.Error("the archive accepts a second header for round 1")
		}
		f.RequireError(f.RunWriteJob(round), nil)
		f.RequireError(f.RunPublishJob(round), nil)
		f.VerifyAfterRepairs(1)
		f.RequireOpenError(1, archive.RecordName, fs.ErrNotExist)
	})
}

func TestDamageIsRepairedAndNeverServed(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		f := archivetest.NewCompleteFixture(t, archivetest.NewCompleteFixture(t))
		manifest := f.ReadFile(f.OpenTranscriptFile(1, protocol.ManifestFile))
		for name, file := range archivetest.GetRounds()[0].Publish() {
			if len(file.Data) > 0 {
				f.DamageFile(f.GetFilePath(1, name))
				f.RequireOpenError(1, name, archive.ErrUnavailable)
				f.VerifyAfterRepairs(1)
				f.DamageFile(f.GetFilePath(1, name))
				if status := archivetest.RequestPath(t.Context(), f, "/archive/1/"+name).StatusCode; status != http.StatusServiceUnavailable && name != protocol.HeaderFile {
					t.Errorf("a peer gets status %d for the damaged %s, expected 503", status, name)
				}
				synctest.Wait()
			}
			// The scrub finds what no reader asks for.
			f.RequireError(os.Remove(f.GetFilePath(1, name)), nil)
			time.Sleep(3 * archive.ScrubInterval)
			f.VerifyAfterRepairs(1)
		}
		if !bytes.Equal(f.ReadFile(f.OpenTranscriptFile(1, protocol.ManifestFile)), manifest) {
			t.Error("the repairs have changed the manifest")
		}
		f.DamageFile(f.GetFilePath(1, archive.RecordName))
		f.RequireOpenError(1, protocol.OutputsFile, archive.ErrUnavailable)
		f.VerifyAfterRepairs(1)
	})
}

func TestDamageAfterOpenEndsTheRead(t *testing.T) {
	f, content := archivetest.NewFixture(t), make([]byte, 2*contenthash.ChunkSize)
	hash := protocol.Hash(contenthash.Sum(content))
	path := filepath.Join(f.Config.Directory, "evidence", hash.String())
	f.RequireError(os.WriteFile(path, content, 0o644), nil)
	file := cryptotest.Must(f.OpenEvidenceFile(hash))
	defer file.Close()
	f.DamageFile(path)
	size, err := io.Copy(io.Discard, file)
	if f.RequireError(err, archive.ErrDamaged); size != contenthash.ChunkSize {
		t.Errorf("read %d bytes, expected the %d of the intact chunk", size, contenthash.ChunkSize)
	}
}

func TestPublicationTimesStayInOrderAfterInterruptedCatchUp(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		f := archivetest.NewCompleteFixture(t)
		f.RequireError(os.RemoveAll(f.GetRoundDirectory(2)), nil)
		f.ReopenArchive(func(config *archivetest.Config) { config.PublishedRound = 0 })
		time.Sleep(time.Second)
		f.RequireError(f.RunPublishJob(archivetest.GetRounds()...), nil)
		var times []time.Time
		for round := range uint64(3) {
			times = append(times, cryptotest.Must(f.GetRound(round+1)).PublishedAt)
		}
		if !slices.IsSortedFunc(times, time.Time.Compare) || times[0].Equal(times[1]) {
			t.Errorf("publication times %v, expected them in order and the first one unchanged", times)
		}
	})
}

func TestPublicationTimesFollowACorrectedClock(t *testing.T) {
	// The times are relative to the cutoff of round 1.
	for name, test := range map[string]struct{ previous, now, expected time.Duration }{
		"was ahead":  {24 * time.Hour, time.Second, time.Second},
		"is behind":  {-time.Minute, -5 * time.Minute, -time.Minute},
		"small step": {10 * time.Second, time.Second, 10 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			archivetest.RunInBubble(t, func(t *testing.T) {
				round := archivetest.GetRounds()[0]
				cutoff := round.Network.Cutoff(1)
				time.Sleep(time.Until(cutoff.Add(test.now)))
				f := archivetest.NewFixture(t)
				archive.SetLastPublicationTime(f.Archive, cutoff.Add(test.previous))
				f.RequireError(f.RunWriteJob(round), nil)
				f.RequireError(f.RunPublishJob(round), nil)
				if actual := cryptotest.Must(f.GetRound(1)).PublishedAt.Sub(cutoff); actual != test.expected {
					t.Errorf("publication time %v after the cutoff, expected %v", actual, test.expected)
				}
			})
		})
	}
}

func TestRetentionKeepsListsAndCanBeUndone(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		f := archivetest.NewCompleteFixture(t, archivetest.NewCompleteFixture(t))
		daysWithoutRetention, _ := f.EstimateDaysLeft(1 << 30)
		f.ReopenArchive(func(config *archivetest.Config) { config.Retention = config.Network.RoundDuration + 1 })
		f.VerifyAfterRepairs(2, 3)
		f.RequireOpenError(1, protocol.ManifestFile, archive.ErrPruned)
		_, err := os.Stat(f.GetFilePath(1, protocol.SubmissionsFile))
		f.RequireError(err, fs.ErrNotExist)
		for _, name := range []string{protocol.InputsFile, protocol.OutputsFile} {
			if !bytes.Equal(f.ReadFile(f.OpenList(1, name)), archivetest.GetRounds()[0].Files[name]) {
				t.Errorf("pruning has changed %s", name)
			}
		}
		if days, _ := f.EstimateDaysLeft(1 << 30); days < 2*daysWithoutRetention {
			t.Errorf("%v days are left with retention, expected more than twice %v", days, daysWithoutRetention)
		}
		f.ReopenArchive(func(config *archivetest.Config) { config.Retention = 0 })
		f.VerifyAfterRepairs(1)
	})
}

func TestEvidenceIsBoundedAndSurvivesRestart(t *testing.T) {
	f, keys := archivetest.NewFixture(t), archivetest.GetRounds()[0].Network.GetKeys(2)
	for index := range uint64(4 * archive.MaxEvidencePerKind) {
		first := protocol.Statement{Type: protocol.TypeSeal, Round: 1 + index/2}
		second := first
		second.Digest[0]++
		evidence := roundrecord.NewDoubleSignatureEvidence(roundrecord.SignedStatement{Statement: first, Signature: keys.Sign(first)}, roundrecord.SignedStatement{Statement: second, Signature: keys.Sign(second)})
		f.RequireError(f.SaveEvidence(evidence, ""), nil)
	}
	f.ReopenArchive(func(*archivetest.Config) {})
	if stored := f.GetEvidence(); len(stored) != archive.MaxEvidencePerKind || stored[len(stored)-1].Round != archive.MaxEvidencePerKind {
		t.Errorf("stored %v, expected one proof for each of the first %d rounds", stored, archive.MaxEvidencePerKind)
	}
}

func TestIncompleteTranscriptIsWrittenAgain(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		round := archivetest.GetRounds()[0]
		f := archivetest.NewFixture(t)
		f.Start(publish.PrepareTranscript{Draft: publish.Draft{Round: 1}})
		synctest.Wait()
		f.RequireError(os.Remove(f.GetFilePath(1, protocol.SubmissionsFile)), nil)
		f.RequireError(f.RunWriteJob(round), nil)
		f.RequireError(f.RunPublishJob(round), nil)
		f.VerifyAfterRepairs(1)

		// Power loss during syncTranscript keeps any subset of what that syncs.
		for _, loseWrite := range []func(*archivetest.Fixture){
			func(f *archivetest.Fixture) { f.DamageFile(f.GetFilePath(1, protocol.RecordsFile)) },
			func(f *archivetest.Fixture) { f.DamageFile(f.GetFilePath(1, archive.RecordName)) },
			func(f *archivetest.Fixture) { f.RequireError(os.Remove(f.GetFilePath(1, protocol.OutputsFile)), nil) },
		} {
			f := archivetest.NewFixture(t)
			f.RequireError(f.RunWriteJob(round), nil)
			loseWrite(f)
			f.ReopenArchive(func(*archivetest.Config) {})
			f.RequireError(f.RunWriteJob(round), nil)
			f.RequireError(f.RunPublishJob(round), nil)
			f.VerifyAfterRepairs(1)
		}
	})
}

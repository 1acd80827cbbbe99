package archive

import (
	"bytes"
	"io"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/protocol"
)

func runInBubble(t *testing.T, test func(*testing.T)) {
	getRounds() // The shared rounds must not belong to a bubble.
	synctest.Test(t, test)
}

func TestEndorsedTranscriptSurvivesRestart(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f, round := newFixture(t), getRounds()[0]
		f.requireError(f.runWriteJob(round), nil)
		f.requireOpenError(1, protocol.OutputsFile, fs.ErrNotExist)
		// Peers get the lists already: this may be the only signer that still runs.
		f.requireError(newFixture(t, f.Archive).runPublishJob(round), nil)

		f.reopenArchive(func(config *Config) { config.WriteInputFiles, config.LinkCascadeFiles = nil, nil })
		other := round.Clone()
		other.SetOutputs(flipLastBit(round.Files[protocol.OutputsFile]))
		if f.runWriteJob(other) == nil || f.runPublishJob(other) == nil {
			t.Error("the archive accepts a second header for round 1")
		}
		f.requireError(f.runWriteJob(round), nil)
		f.requireError(f.runPublishJob(round), nil)
		f.verifyAfterRepairs(1)
		f.requireOpenError(1, recordName, fs.ErrNotExist)
	})
}

func TestDamageIsRepairedAndNeverServed(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newCompleteFixture(t, newCompleteFixture(t))
		manifest := f.readFile(f.OpenTranscriptFile(1, protocol.ManifestFile))
		for name, file := range getRounds()[0].Publish() {
			if len(file.Data) > 0 {
				f.damageFile(f.getFilePath(1, name))
				f.requireOpenError(1, name, ErrUnavailable)
				f.verifyAfterRepairs(1)
				f.damageFile(f.getFilePath(1, name))
				if status := requestPath(t.Context(), f, "/archive/1/"+name).StatusCode; status != http.StatusServiceUnavailable && name != protocol.HeaderFile {
					t.Errorf("a peer gets status %d for the damaged %s, expected 503", status, name)
				}
				synctest.Wait()
			}
			// The scrub finds what no reader asks for.
			f.requireError(os.Remove(f.getFilePath(1, name)), nil)
			time.Sleep(3 * scrubInterval)
			f.verifyAfterRepairs(1)
		}
		if !bytes.Equal(f.readFile(f.OpenTranscriptFile(1, protocol.ManifestFile)), manifest) {
			t.Error("the repairs have changed the manifest")
		}
		f.damageFile(f.getFilePath(1, recordName))
		f.requireOpenError(1, protocol.OutputsFile, ErrUnavailable)
		f.verifyAfterRepairs(1)
	})
}

func TestDamageAfterOpenEndsTheRead(t *testing.T) {
	f := newFixture(t)
	path, content := f.getPath("large"), make([]byte, 2*contenthash.ChunkSize)
	f.requireError(os.WriteFile(path, content, fileMode), nil)
	file := cryptotest.Must(f.openFile(path, roundrecord.NewManifestEntry("large", content), func(err error) error { return err }))
	defer file.Close()
	f.damageFile(path)
	size, err := io.Copy(io.Discard, file)
	if f.requireError(err, errDamaged); size != contenthash.ChunkSize {
		t.Errorf("read %d bytes, expected the %d of the intact chunk", size, contenthash.ChunkSize)
	}
}

func TestBackfillSkipsFaultyPeers(t *testing.T) {
	serveAltered := func(name string) http.HandlerFunc {
		altered := getRounds()[0].Clone()
		altered.Files[name] = flipLastBit(altered.Files[name])
		files := altered.Publish() // Its manifest matches the altered file.
		return func(response http.ResponseWriter, request *http.Request) {
			http.ServeFileFS(response, request, files, request.PathValue("name"))
		}
	}
	silent := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	runInBubble(t, func(t *testing.T) {
		faulty := []http.Handler{silent, serveAltered(protocol.OutputsFile), serveAltered(roundrecord.FormatProofFile(2))}
		if f := newFixture(t, faulty[:2]...); f.runPublishJob(getRounds()[0]) == nil || f.GetLatestRound() != 0 {
			t.Error("round 1 is published without valid outputs")
		}
		f := newFixture(t, append(faulty, newCompleteFixture(t))...)
		// Rounds that overlap for good must not starve the backfill.
		f.reopenArchive(func(config *Config) { config.IsBusy = func() bool { return true } })
		f.requireError(f.runPublishJob(getRounds()...), nil)
		time.Sleep(f.config.Network.RoundDuration / 2)
		f.requireOpenError(3, protocol.ManifestFile, ErrUnavailable)
		f.verifyAfterRepairs(1, 2, 3)
	})
}

func TestPublicationTimesStayInOrderAfterInterruptedCatchUp(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newCompleteFixture(t)
		f.requireError(os.RemoveAll(f.getRoundDirectory(2)), nil)
		f.reopenArchive(func(config *Config) { config.PublishedRound = 0 })
		time.Sleep(time.Second)
		f.requireError(f.runPublishJob(getRounds()...), nil)
		var times []time.Time
		for round := range uint64(3) {
			times = append(times, cryptotest.Must(f.GetRound(round+1)).PublishedAt)
		}
		if !slices.IsSortedFunc(times, time.Time.Compare) || times[0].Equal(times[1]) {
			t.Errorf("publication times %v, expected them in order and the first one unchanged", times)
		}
	})
}

func TestRetentionKeepsListsAndCanBeUndone(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newCompleteFixture(t, newCompleteFixture(t))
		daysWithoutRetention, _ := f.EstimateDaysLeft(1 << 30)
		f.reopenArchive(func(config *Config) { config.Retention = config.Network.RoundDuration + 1 })
		f.verifyAfterRepairs(2, 3)
		f.requireOpenError(1, protocol.ManifestFile, ErrPruned)
		_, err := os.Stat(f.getFilePath(1, protocol.SubmissionsFile))
		f.requireError(err, fs.ErrNotExist)
		for _, name := range []string{protocol.InputsFile, protocol.OutputsFile} {
			if !bytes.Equal(f.readFile(f.OpenList(1, name)), getRounds()[0].Files[name]) {
				t.Errorf("pruning has changed %s", name)
			}
		}
		if days, _ := f.EstimateDaysLeft(1 << 30); days < 2*daysWithoutRetention {
			t.Errorf("%v days are left with retention, expected more than twice %v", days, daysWithoutRetention)
		}
		f.reopenArchive(func(config *Config) { config.Retention = 0 })
		f.verifyAfterRepairs(1)
	})
}

func TestEvidenceIsBoundedAndSurvivesRestart(t *testing.T) {
	f, keys := newFixture(t), getRounds()[0].Network.GetKeys(2)
	for index := range uint64(4 * maxEvidencePerKind) {
		first := protocol.Statement{Type: protocol.TypeSeal, Round: 1 + index/2}
		second := first
		second.Digest[0]++
		evidence := roundrecord.NewDoubleSignatureEvidence(roundrecord.SignedStatement{Statement: first, Signature: keys.Sign(first)}, roundrecord.SignedStatement{Statement: second, Signature: keys.Sign(second)})
		f.requireError(f.SaveEvidence(evidence, ""), nil)
	}
	f.reopenArchive(func(*Config) {})
	if stored := f.GetEvidence(); len(stored) != maxEvidencePerKind || stored[len(stored)-1].Round != maxEvidencePerKind {
		t.Errorf("stored %v, expected one proof for each of the first %d rounds", stored, maxEvidencePerKind)
	}
}

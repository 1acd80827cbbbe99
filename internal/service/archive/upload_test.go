package archive_test

import (
	"bytes"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/archivetest"
	"petrel.example/petrel/protocol"
)

// bucketArchive has published six rounds, and uses a directory as its bucket.
type bucketArchive struct {
	*archivetest.Fixture
	location      string
	downloadCount atomic.Int64 // The requests for files that its only peer has received.
}

func openBucket(location string) *archive.Bucket {
	return cryptotest.Must(archive.OpenBucket(archive.BucketSettings{Location: location, Prefix: "prefix"}))
}

func newBucketArchive(t *testing.T) *bucketArchive {
	a, peer := &bucketArchive{location: filepath.Join(t.TempDir(), "bucket")}, archivetest.NewCompleteFixture(t)
	countRequests := func(response http.ResponseWriter, request *http.Request) {
		if request.URL.RawQuery != "" {
			a.downloadCount.Add(1)
		}
		peer.ServeHTTP(response, request)
	}
	a.Fixture = archivetest.NewCompleteFixture(t, http.HandlerFunc(countRequests))
	for _, round := range archivetest.GetLongChain()[3:] {
		for _, f := range []*archivetest.Fixture{peer, a.Fixture} {
			f.RequireError(f.RunWriteJob(round), nil)
			f.RequireError(f.RunPublishJob(round), nil)
		}
	}
	return a
}

func (a *bucketArchive) useBucket() *bucketArchive {
	a.Config.Bucket = openBucket(a.location)
	a.SetBucket(a.Config.Bucket)
	time.Sleep(time.Second)
	synctest.Wait()
	return a
}

func (a *bucketArchive) getObjectPath(round, name string) string {
	return filepath.Join(a.location, "prefix", archive.RoundsName, round, name)
}

func listNames(directory string) (names []string) {
	for _, entry := range cryptotest.Must(os.ReadDir(directory)) {
		names = append(names, entry.Name())
	}
	return names
}

// expectUploaded requires intact transcripts, of which only the latest are local.
func (a *bucketArchive) expectUploaded(expectsDownloads bool) {
	a.T.Helper()
	a.VerifyAfterRepairs(1, 2, 3, 4, 5, 6)
	for round := uint64(1); round <= 6; round++ {
		if names := listNames(a.GetRoundDirectory(round)); (len(names) == 1) != (round <= 3) {
			a.T.Errorf("round %d has the local files %v", round, names)
		}
	}
	_, uploads := a.GetUploadStatus()
	missing, downloadCount := a.GetContents().MissingRounds, a.downloadCount.Load()
	if len(missing) > 0 || uploads != (archive.BacklogStatus{}) || (downloadCount > 0) != expectsDownloads {
		a.T.Errorf("missing rounds %v, uploads %+v, %d downloads", missing, uploads, downloadCount)
	}
}

func TestFailingBucketKeepsLocalFilesAndShortensTheEstimate(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		a := newBucketArchive(t)
		localDays, _ := a.EstimateDaysLeft(1 << 30)
		a.RequireError(os.WriteFile(a.location, nil, 0o644), nil)
		a.useBucket().VerifyAfterRepairs(1, 2, 3)
		days, _ := a.EstimateDaysLeft(1 << 30)
		if _, uploads := a.GetUploadStatus(); uploads.RoundCount != 3 || uploads.Err == nil || days != localDays {
			t.Errorf("uploads %+v and %g days left, expected three failing rounds and %g days", uploads, days, localDays)
		}
		a.RequireError(os.Remove(a.location), nil)
		a.expectUploaded(false)
		if days, _ := a.EstimateDaysLeft(1 << 30); days <= localDays {
			t.Errorf("%g days left with a bucket, and %g without", days, localDays)
		}
	})
}

func TestUploadReplacesWrongObjectAndRefusesDamagedFile(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		a := newBucketArchive(t)
		a.RequireError(os.CopyFS(a.getObjectPath("1", ""), os.DirFS(a.GetRoundDirectory(1))), nil)
		a.DamageFile(a.getObjectPath("1", roundrecord.ListFile))
		a.DamageFile(a.GetFilePath(3, roundrecord.ListFile))
		a.useBucket().expectUploaded(true)
	})
}

func TestLostObjectsAreRestoredToTheBucket(t *testing.T) {
	for name, inject := range map[string]func(*bucketArchive){
		"damaged and read": func(a *bucketArchive) {
			a.DamageFile(a.getObjectPath("1", protocol.OutputsFile))
			_, err := a.OpenList(1, protocol.OutputsFile)
			a.RequireError(err, archive.ErrUnavailable)
		},
		"damaged and never read": func(a *bucketArchive) {
			a.DamageFile(a.getObjectPath("1", roundrecord.ListFile))
			a.ScrubRound(1)
		},
		"emptied bucket": func(a *bucketArchive) {
			a.RequireError(os.RemoveAll(a.location), nil)
			time.Sleep(6 * time.Minute)
		},
		"another bucket": func(a *bucketArchive) {
			a.ReopenArchive(func(config *archivetest.Config) { config.Bucket = openBucket(a.T.TempDir()) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			archivetest.RunInBubble(t, func(t *testing.T) {
				a := newBucketArchive(t).useBucket()
				inject(a)
				a.expectUploaded(true)
			})
		})
	}
}

func TestUploadedRoundsAreAdoptedWithoutDownloads(t *testing.T) {
	for name, edit := range map[string]func(*bucketArchive, *archivetest.Config){
		"lost records": func(a *bucketArchive, _ *archivetest.Config) {
			for round := range uint64(3) {
				a.RequireError(os.RemoveAll(a.GetRoundDirectory(round+1)), nil)
			}
		},
		"copied bucket": func(a *bucketArchive, config *archivetest.Config) {
			a.RequireError(os.Rename(a.location, a.location+"2"), nil)
			config.Bucket = openBucket(a.location + "2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			archivetest.RunInBubble(t, func(t *testing.T) {
				a := newBucketArchive(t).useBucket()
				a.ReopenArchive(func(config *archivetest.Config) { edit(a, config) })
				a.expectUploaded(false)
				if shufflers := cryptotest.Must(a.GetRound(1)).Shufflers; len(shufflers) != 3 {
					t.Errorf("shufflers %v, expected three", shufflers)
				}
			})
		})
	}
}

func TestRoundsReturnFromPeersWithoutTheBucket(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		a := newBucketArchive(t).useBucket()
		a.ReopenArchive(func(config *archivetest.Config) { config.Bucket = nil })
		a.VerifyAfterRepairs(1, 2, 3)
	})
}

func TestPruningDeletesObjectsButTheLists(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		a := newBucketArchive(t).useBucket()
		a.RequireError(a.StoreInputIndex(1, []byte("nodes")), nil)
		expectPruned := func() {
			time.Sleep(time.Minute)
			synctest.Wait()
			a.RequireOpenError(1, roundrecord.ListFile, archive.ErrPruned)
			expected := []string{archive.InputIndexName, protocol.InputsFile, protocol.OutputsFile}
			if names := listNames(a.getObjectPath("1", "")); !slices.Equal(names, expected) {
				t.Errorf("objects %v, expected %v", names, expected)
			}
			outputs, nodes := a.ReadFile(a.OpenList(1, protocol.OutputsFile)), make([]byte, 5)
			cryptotest.Must(cryptotest.Must(a.OpenInputIndex(1)).ReadAt(nodes, 0))
			if !bytes.Equal(outputs, archivetest.GetRounds()[0].Files[protocol.OutputsFile]) || string(nodes) != "nodes" {
				t.Error("the outputs or the index of the pruned round differ")
			}
			_, err := os.Stat(a.GetFilePath(1, protocol.OutputsFile))
			a.RequireError(err, fs.ErrNotExist)
		}
		a.ReopenArchive(archivetest.KeepOnlyLatestRound)
		expectPruned()
		a.RequireError(os.RemoveAll(a.GetRoundDirectory(1)), nil)
		expectPruned()
		if count := a.downloadCount.Load(); count > 0 {
			t.Errorf("%d downloads, expected the lists to come from the bucket", count)
		}
	})
}

func TestRoundsInAFailedBucketStopCountingAsCopies(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		a := newBucketArchive(t).useBucket()
		a.RequireError(errors.Join(os.Rename(a.location, a.location+"2"), os.WriteFile(a.location, nil, 0o644)), nil)
		a.RequireError(a.StoreInputIndex(3, []byte("nodes")), nil) // It needs an upload, as each new round does.
		time.Sleep(11 * time.Minute)
		synctest.Wait()
		if missing := a.GetContents().MissingRounds; !slices.Equal(missing, archive.NewRoundSet(1, 2)) {
			t.Errorf("rounds %v count as missing, expected 1 and 2", missing)
		}
		a.RequireOpenError(1, roundrecord.ListFile, archive.ErrUnreachable)
		a.RequireError(errors.Join(os.Remove(a.location), os.Rename(a.location+"2", a.location)), nil)
		a.expectUploaded(false)
	})
}

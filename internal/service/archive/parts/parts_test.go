package parts_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/platform/extent"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/archive"
	"petrel.example/petrel/internal/service/archive/archivetest"
	"petrel.example/petrel/internal/service/archive/parts"
	"petrel.example/petrel/protocol"
)

func expectFile(t *testing.T, storage *parts.Storage, name string, expected []byte) {
	t.Helper()
	file := cryptotest.Must(storage.Open(1, name))
	actual, err := io.ReadAll(io.NewSectionReader(file, 0, int64(len(expected))+1))
	if err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("%d bytes differ, or cannot be read: %v", len(expected), err)
	}
	size, hashes, err := file.HashChunks()
	if err != nil || size != int64(len(expected)) || !bytes.Equal(hashes, contenthash.HashChunks(expected)) {
		t.Errorf("the chunk hashes of %d bytes differ, or cannot be computed: %v", len(expected), err)
	}
}

func TestPartsAreReadAndHashedAsOneFile(t *testing.T) {
	dataPath := t.TempDir()
	p := newTestPool(t, dataPath)
	for _, test := range []struct{ size, stripeSize int64 }{
		{0, 1}, {1, 1}, {1000, 7},
		{9*contenthash.ChunkSize + 1, contenthash.ChunkSize}, {20 << 20, 2*contenthash.ChunkSize + 32},
	} {
		content := make([]byte, test.size)
		rand.Read(content)
		collected, added := roundrecord.NewManifestEntry("collected", content), roundrecord.NewManifestEntry("added", content)
		err := errors.Join(
			p.collectFile(1, archive.GetRoundDirectory(dataPath, 1), collected, content, test.stripeSize),
			p.storage.Add(1, added, bytes.NewReader(content)),
		)
		if err != nil {
			t.Fatal(err)
		}
		expectFile(t, p.storage, collected.Name, content)
		expectFile(t, p.storage, added.Name, content)
		if file := cryptotest.Must(p.storage.Open(1, collected.Name)); test.size <= 1000 {
			if err := iotest.TestReader(io.NewSectionReader(file, 0, test.size), content); err != nil {
				t.Error(err)
			}
		}
	}
}

// A file of one chunk has one part, with the same name on whichever worker has it.
func TestAddReplacesDamagedPartOnAnotherWorker(t *testing.T) {
	dataPath, content := t.TempDir(), []byte("the content")
	p, entry := newTestPool(t, dataPath), roundrecord.NewManifestEntry("file", content)
	err := p.collectFile(1, archive.GetRoundDirectory(dataPath, 1), entry, []byte("wrong bytes"), entry.Size)
	if err = errors.Join(err, p.storage.Add(1, entry, bytes.NewReader(content))); err != nil {
		t.Fatal(err)
	}
	expectFile(t, p.storage, entry.Name, content)
}

func TestIncompleteOrWrongCopyIsNotRecorded(t *testing.T) {
	dataPath := t.TempDir()
	p, entry := newTestPool(t, dataPath), roundrecord.NewManifestEntry("file", make([]byte, 10))
	export := func(context.Context, int, parts.Target) error { return nil }
	for _, bounds := range [][4]int64{{0, 5, 6, 10}, {0, 6, 5, 10}, {0, 6, 5, 9}, {1, 5, 5, 11}} {
		ranges := []extent.Set{extent.NewSet(bounds[0], bounds[1]), extent.NewSet(bounds[2], bounds[3])}
		if parts.Collect(t.Context(), p.layout, 1, archive.GetRoundDirectory(dataPath, 1), entry, ranges, export) == nil {
			t.Errorf("the ranges %v were accepted for 10 bytes", ranges)
		}
	}
	addErr := p.storage.Add(1, entry, bytes.NewReader([]byte("other text")))
	if _, err := p.storage.Open(1, entry.Name); addErr == nil || !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("errors %v and %v, expected Add to fail and to leave no file", addErr, err)
	}
}

// expectPooled requires intact transcripts, whose large files are on the workers only.
func (a *pooledArchive) expectPooled(expectsDownloads bool) {
	a.T.Helper()
	a.VerifyAfterRepairs(1, 2, 3)
	if missing := a.GetContents().MissingRounds; len(missing) > 0 || (a.downloadCount.Load() > 0) != expectsDownloads {
		a.T.Errorf("rounds %v are missing after %d downloads", missing, a.downloadCount.Load())
	}
	for _, name := range []string{roundrecord.ListFile, protocol.OutputsFile} {
		_, err := os.Stat(a.GetFilePath(1, name))
		a.RequireError(err, fs.ErrNotExist)
	}
	copyCounts := map[string]int{}
	for _, index := range a.pool.indexes {
		for _, path := range a.pool.listPartPaths(index, 1, "*") {
			copyCounts[filepath.Base(path)]++
		}
	}
	for name, count := range copyCounts {
		if count > 2 || count == 1 && len(a.pool.indexes) == len(*a.pool.members.Load()) && len(a.pool.indexes) > 1 {
			a.T.Errorf("part %s has %d copies on %d workers", name, count, len(a.pool.indexes))
		}
	}
}

func TestTranscriptIsWrittenOnlyOnceEveryWorkerHasItsParts(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		a := newPooledArchive(t)
		obstacle := filepath.Join(a.pool.stores[2].DataPath, parts.DirectoryName)
		a.RequireError(os.WriteFile(obstacle, nil, 0o644), nil)
		if a.RunWriteJob(archivetest.GetRounds()[0]) == nil {
			t.Fatal("the transcript was written although a worker could not store its parts")
		}
		a.RequireError(os.Remove(obstacle), nil)
		a.publishRounds().expectPooled(false)
	})
}

// A header signature may rest on the transcript.
func TestUnpublishedTranscriptOutlastsTheAbsenceOfItsWorkers(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		a, round := newPooledArchive(t), archivetest.GetRounds()[0]
		a.RequireError(a.RunWriteJob(round), nil)
		a.pool.endLayout()
		a.ReopenArchive(func(config *archivetest.Config) {
			config.LinkCascadeFiles = func(uint64, string) (archive.CascadeFiles, error) {
				return archive.CascadeFiles{}, fs.ErrClosed
			}
		})
		a.RequireError(a.RunWriteJob(round), archive.ErrUnreachable)
		a.pool.startLayout(2, 0, 1)
		a.RequireError(a.RunWriteJob(round), nil)
		a.RequireError(a.RunPublishJob(round), nil)
		a.VerifyAfterRepairs(1)
	})
}

func TestAbsentWorkerStartsNoRepairUntilTheTimeout(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		a := newPooledArchive(t).publishRounds()
		expectUnreachable := func(duration time.Duration) {
			time.Sleep(duration)
			a.RequireOpenError(1, roundrecord.ListFile, archive.ErrUnreachable)
			if missing := a.GetContents().MissingRounds; !slices.Equal(missing, archive.NewRoundSet(1, 3)) {
				t.Errorf("rounds %v count as missing, expected those with parts", missing)
			}
		}
		a.pool.startLayout(0)
		expectUnreachable(parts.AbsenceTimeout - time.Second)
		a.pool.endLayout()
		expectUnreachable(time.Minute)
		a.pool.startLayout(1, 2, 0)
		a.expectPooled(false)

		a.pool.startLayout(0)
		time.Sleep(parts.AbsenceTimeout)
		a.expectPooled(true)
		a.pool.startLayout(0, 1, 2)
		time.Sleep(5 * time.Second)
		returned := slices.Concat(a.pool.listPartPaths(1, 1, "*"), a.pool.listPartPaths(2, 1, "*"))
		if len(returned) != len(a.pool.listPartPaths(0, 1, "*")) {
			t.Errorf("the returned workers have %v, expected only the second copies of the restored parts", returned)
		}
	})
}

// With one worker's fault, the second copy serves. With the same fault on two, the peer does.
func TestLostPartsAreRestoredToTheWorkers(t *testing.T) {
	listParts := func(a *pooledArchive, index int) []string {
		return a.pool.listPartPaths(index, 1, roundrecord.ListFile)
	}
	for name, inject := range map[string]func(a *pooledArchive, index int){
		"wiped disk": func(a *pooledArchive, index int) {
			a.RequireError(os.RemoveAll(filepath.Join(a.pool.stores[index].DataPath, parts.DirectoryName)), nil)
		},
		"truncated parts": func(a *pooledArchive, index int) {
			for _, path := range listParts(a, index) {
				a.RequireError(os.Truncate(path, 1), nil)
			}
		},
		"damaged parts": func(a *pooledArchive, index int) {
			for _, path := range listParts(a, index) {
				a.DamageFile(path)
			}
			a.RequireOpenError(1, roundrecord.ListFile, archive.ErrUnavailable)
		},
		"removed worker": func(a *pooledArchive, index int) {
			a.pool.setMembers([]int{0, 1, 2}[index+1:]...)
			a.pool.startLayout([]int{0, 1, 2}[index+1:]...)
		},
	} {
		for _, faultCount := range []int{1, 2} {
			t.Run(fmt.Sprint(name, " on ", faultCount), func(t *testing.T) {
				archivetest.RunInBubble(t, func(t *testing.T) {
					a := newPooledArchive(t).publishRounds()
					for index := range faultCount {
						inject(a, index)
					}
					a.expectPooled(faultCount == 2)
				})
			})
		}
	}
}

func TestLostDescriptorsAreRestored(t *testing.T) {
	for name, inject := range map[string]func(*pooledArchive) error{
		"damaged descriptor": func(a *pooledArchive) error {
			return os.WriteFile(filepath.Join(a.GetFilePath(1, archive.StorageName), protocol.OutputsFile), []byte("{"), 0)
		},
		"lost round directory": func(a *pooledArchive) error { return os.RemoveAll(a.GetRoundDirectory(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			archivetest.RunInBubble(t, func(t *testing.T) {
				a := newPooledArchive(t).publishRounds()
				a.RequireError(inject(a), nil)
				a.expectPooled(true)
			})
		})
	}
}

func TestEveryDiskCanBeLostInTurn(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		a := newPooledArchive(t).publishRounds()
		// No reader uses the copies of the last worker, so only the scrub finds their damage.
		for _, path := range a.pool.listPartPaths(2, 1, "*") {
			a.DamageFile(path)
		}
		time.Sleep(4 * time.Minute)
		for _, store := range a.pool.stores {
			synctest.Wait()
			a.RequireError(os.RemoveAll(filepath.Join(store.DataPath, parts.DirectoryName)), nil)
			a.expectPooled(false)
		}
	})
}

func TestAbsentWorkerIsNotCopiedUntilTheTimeout(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		a := newPooledArchive(t).publishRounds()
		countParts := func() int { return len(a.pool.listPartPaths(0, 1, "*")) + len(a.pool.listPartPaths(2, 1, "*")) }
		initialCount := countParts()
		a.pool.startLayout(0, 2)
		if a.expectPooled(false); countParts() != initialCount {
			t.Errorf("%d parts during a reboot, expected %d", countParts(), initialCount)
		}
		if time.Sleep(parts.AbsenceTimeout); countParts() != initialCount*3/2 {
			t.Errorf("%d parts after the timeout, expected %d", countParts(), initialCount*3/2)
		}
		a.pool.startLayout(0, 1, 2)
		a.expectPooled(false)
	})
}

func TestLostRecordIsRebuiltFromTheParts(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		a := newPooledArchive(t).publishRounds()
		a.RequireError(os.Remove(a.GetFilePath(1, ".record")), nil)
		a.expectPooled(false)
	})
}

func TestRestorationLeavesRoomOnTheCoordinator(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		a := newPooledArchive(t).publishRounds()
		a.ReopenArchive(func(config *archivetest.Config) {
			config.Replication.GetFreeBytes = func() (uint64, error) { return 1000, nil }
		})
		a.pool.setMembers()
		a.pool.startLayout()
		time.Sleep(time.Minute)
		if a.downloadCount.Load() > 0 || !slices.Equal(a.GetContents().MissingRounds, archive.NewRoundSet(1, 3)) {
			t.Errorf("%d downloads and %+v, expected none and two missing rounds", a.downloadCount.Load(), a.GetContents())
		}
	})
}

func TestPartsCanBeMovedToAnotherWorkerOrTheCoordinator(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		a := newPooledArchive(t).publishRounds()
		copyParts := func(index int, dataPath string) {
			source := filepath.Join(a.pool.stores[index].DataPath, parts.DirectoryName)
			a.RequireError(exec.Command("cp", "-R", source, dataPath).Run(), nil)
		}
		copyParts(0, a.pool.stores[2].DataPath)
		a.pool.setMembers(2)
		a.pool.startLayout(2)
		a.expectPooled(false)
		copyParts(2, a.Config.Directory)
		a.pool.setMembers()
		a.pool.startLayout()
		a.expectPooled(false)
	})
}

func TestPruningCoversWorkersThatReturnLater(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		a := newPooledArchive(t).publishRounds()
		expectOnlyOutputs := func(index int, expected bool) {
			all, outputs := a.pool.listPartPaths(index, 1, "*"), a.pool.listPartPaths(index, 1, protocol.OutputsFile)
			if len(outputs) != 2 || (len(all) == 2) != expected {
				t.Errorf("worker %d has the parts %v of the pruned round", index, all)
			}
		}
		a.pool.startLayout(0, 1)
		a.ReopenArchive(archivetest.KeepOnlyLatestRound)
		time.Sleep(time.Minute)
		a.RequireOpenError(1, roundrecord.ListFile, archive.ErrPruned)
		expectOnlyOutputs(0, true)
		expectOnlyOutputs(2, false)
		a.pool.startLayout(0, 1, 2)
		a.VerifyAfterRepairs(3)
		expectOnlyOutputs(2, true)
		outputs := a.ReadFile(a.OpenList(1, protocol.OutputsFile))
		if !bytes.Equal(outputs, archivetest.GetRounds()[0].Files[protocol.OutputsFile]) {
			t.Error("the outputs of the pruned round differ")
		}
	})
}

// flakyMember fails calls while isFailing is set.
type flakyMember struct {
	*pool.Mux
	isFailing atomic.Bool
}

func (m *flakyMember) Invoke(ctx context.Context, method string, request, response any) error {
	if m.isFailing.Load() && method == "parts.rounds" {
		return io.ErrUnexpectedEOF
	}
	return m.Mux.Invoke(ctx, method, request, response)
}

func TestLeavingWorkersServeAndHandOverTheirParts(t *testing.T) {
	archivetest.RunInBubble(t, func(t *testing.T) {
		a := newPooledArchive(t).publishRounds()
		// The last one hands over to the coordinator.
		for remaining := []int{0, 1, 2}; len(remaining) > 0; remaining = remaining[1:] {
			source, result := &flakyMember{Mux: pool.NewMux(t.Context())}, make(chan error)
			source.isFailing.Store(true)
			a.pool.stores[remaining[0]].Register(source.Mux)
			a.pool.startLayout(remaining[1:]...)
			go func() {
				result <- a.pool.storage.HandOver(t.Context(), listWorkerIDs(remaining)[0], source, func(error) {})
			}()
			a.expectPooled(false)
			source.isFailing.Store(false)
			a.RequireError(<-result, nil)
			a.RequireError(os.RemoveAll(a.pool.stores[remaining[0]].DataPath), nil)
			a.pool.setMembers(remaining[1:]...)
		}
		a.expectPooled(false)
	})
}

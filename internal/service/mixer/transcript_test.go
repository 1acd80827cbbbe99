package mixer_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/crypto/decrypt"
	"petrel.example/petrel/internal/machine/cascade/job"
	"petrel.example/petrel/internal/roundrecord"
	"petrel.example/petrel/internal/service/mixer"
)

func TestTranscriptKeepsDroppedFile(t *testing.T) {
	f, content, directory := newFixture(t), encryptList(), t.TempDir()
	list, plaintexts := f.putFile(job.ListFile, 1, content), f.putFile(job.PlaintextFile, 1, make([]byte, rowCount*decrypt.PlaintextRowSize))
	sorted := expectResult[job.Done](f, job.SortOutputs{Task: f.newTask(), Plaintexts: []job.File{plaintexts}})
	mix := roundrecord.Mix{Stages: []roundrecord.SignedStage{{Stage: f.linkStages(nil, content)[0]}}, Slices: []roundrecord.DecryptedSlice{{Slice: roundrecord.Slice{End: rowCount}}}}
	f.mixer.Start(job.SetMix{Round: 1, Mix: mix, Files: []job.File{list, plaintexts}, OutputRoot: sorted.OutputRoot})
	f.mixer.Start(job.DropFile{Round: 1, File: list})
	f.mixer.WaitForTasks()
	if _, err := f.mixer.LinkFiles(1, directory); err != nil {
		t.Fatal(err)
	}
	f.endLayout()
	if err := f.stores[0].RemoveThrough(1); err != nil || len(cryptotest.Must(os.ReadDir(f.directories[0]))) > 0 {
		t.Errorf("work files remain after RemoveThrough, with error %v", err)
	}
	if !bytes.Equal(cryptotest.Must(os.ReadFile(filepath.Join(directory, roundrecord.ListFile))), content) {
		t.Error("the transcript has another list than that of SetMix")
	}
}

// The cascade starts a new sort before it cancels the one that had a malicious combiner's plaintexts.
func TestConcurrentSortsKeepTheirOwnRouting(t *testing.T) {
	const sortCount = 8
	f := newFixture(t)
	plaintexts := f.putFile(job.PlaintextFile, 1, make([]byte, rowCount*decrypt.PlaintextRowSize))
	for range 20 {
		for range sortCount {
			f.mixer.Start(job.SortOutputs{Task: f.newTask(), Plaintexts: []job.File{plaintexts}})
		}
		for range sortCount {
			expectResult[job.Done](f)
		}
	}
}

func TestFailedSortLeavesNoFile(t *testing.T) {
	f := newFixture(t)
	content := make([]byte, rowCount*decrypt.PlaintextRowSize)
	plaintexts := f.putFile(job.PlaintextFile, 1, content)
	cryptotest.Must(f.stores[0].Open(mixer.GetFileName(1, plaintexts), 0, nil).ComputeHash(t.Context()))
	if err := os.Truncate(cryptotest.Must(filepath.Glob(filepath.Join(f.directories[0], "*plaintexts*")))[0], 0); err != nil {
		t.Fatal(err)
	}
	for range 20 {
		expectResult[job.Failed](f, job.SortOutputs{Task: f.newTask(), Plaintexts: []job.File{plaintexts}})
	}
	if paths := cryptotest.Must(filepath.Glob(filepath.Join(f.directories[0], "*outputs*"))); len(paths) > 0 {
		t.Errorf("%d files of outputs remain, expected none", len(paths))
	}
}

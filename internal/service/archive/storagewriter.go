package archive

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"

	"petrel.example/petrel/protocol"
)

// storageWriter moves files into the Storage, gives them their second copy, and removes those that no round needs.
type storageWriter struct {
	archive *Archive
	copies  *backlog // The rounds that wait for a second copy.
	// mutexes, by round, keep a removal from the Storage apart from a move into it.
	mutexes [2 * maxConcurrentRecords]sync.Mutex
}

// coordinatorFiles are small, or are read for lookups and by later rounds.
var coordinatorFiles = []string{
	protocol.HeaderFile, protocol.ManifestFile, protocol.RecordsFile,
	protocol.BatchesFile, protocol.InputsFile, protocol.PreviousInputsFile,
}

// GetCopyStatus returns the rounds whose files in the Storage wait for their second copy.
func (a *Archive) GetCopyStatus() BacklogStatus { return a.storageWriter.copies.getStatus() }

func (w *storageWriter) getStorageMutex(round uint64) *sync.Mutex {
	return &w.mutexes[round%uint64(len(w.mutexes))]
}

// lockStorage returns a mutex that the caller unlocks.
func (w *storageWriter) lockStorage(round uint64) *sync.Mutex {
	mutex := w.getStorageMutex(round)
	mutex.Lock()
	return mutex
}

// copyRound gives the files of round in the Storage their second copy.
func (w *storageWriter) copyRound(round uint64) error {
	a := w.archive
	a.repairer.WaitUntilIdle()
	defer w.lockStorage(round).Unlock()
	stored, err := a.readPublishedRecord(round)
	if err != nil {
		return ignoreMissingData(err)
	}
	names, _, err := a.listStorageFiles(stored)
	if err != nil || len(names) == 0 {
		return err
	}
	isElsewhere := func(entry protocol.ManifestEntry) bool { return !slices.Contains(names, entry.Name) }
	err = a.config.Storage.AddCopies(a.ctx, round, slices.DeleteFunc(stored.Files, isElsewhere), a.repairer.WaitUntilIdle)
	if isDamage(err) {
		return ignoreMissingData(a.requestRepair(round))
	}
	return err
}

// moveToStorage moves files of a published round that peers have supplied to where this operator's own are.
// After a failure they stay in the round's directory.
func (w *storageWriter) moveToStorage(round uint64, files ...protocol.ManifestEntry) {
	a := w.archive
	if a.IsInBucket(round) {
		return
	}
	defer w.lockStorage(round).Unlock()
	freeBytes, isKnown := a.config.Storage.GetFreeBytes()
	if !isKnown || freeBytes < StorageReserveFactor*uint64(protocol.Manifest{Files: files}.SumFileSizes()) {
		return
	}
	for _, entry := range files {
		if !slices.Contains(coordinatorFiles, entry.Name) && a.ctx.Err() == nil {
			a.logFailure("a restored file stays on the coordinator", round, w.moveFile(round, entry))
		}
	}
}

func (w *storageWriter) moveFile(round uint64, entry protocol.ManifestEntry) error {
	file, err := os.Open(w.archive.directory.getFilePath(round, entry.Name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // It is in the Storage already, or has been pruned.
	} else if err != nil {
		return err
	}
	defer file.Close()
	if err := w.archive.config.Storage.Add(round, entry, file); err != nil {
		return err
	}
	w.copies.addRound(round)
	return os.RemoveAll(file.Name())
}

// removeUnusedStorage deletes from the Storage what the record of a published round does not need. It leaves
// a round that is being moved or restored, and workers that are absent, to a later scan.
func (w *storageWriter) removeUnusedStorage(round uint64) {
	a := w.archive
	mutex := w.getStorageMutex(round)
	if !mutex.TryLock() {
		return
	}
	defer mutex.Unlock()
	stored, err := a.records.readRecord(round)
	if err != nil || !a.isComplete(stored) {
		return
	}
	names, _, err := a.listStorageFiles(stored)
	if err == nil {
		err = a.config.Storage.RemoveOthers(round, names)
	}
	if !errors.Is(err, ErrUnreachable) && !errors.Is(err, fs.ErrNotExist) {
		a.logFailure("cannot remove unused parts", round, err)
	}
}

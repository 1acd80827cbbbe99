package archive

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"slices"
	"sync"

	"petrel.example/petrel/protocol"
)

// StorageName is the entry of a round's directory that belongs to the Storage.
const StorageName = ".parts"

// StorageReserveFactor is how many times a restored transcript must fit into the Storage,
// which leaves room for new rounds.
const StorageReserveFactor = 4

var (
	// ErrUnreachable means that a Storage may still have a file, but cannot reach it now. No repair starts.
	ErrUnreachable = errors.New("the machine that stores the data cannot be reached")
	// ErrLost means that a Storage has lost some bytes of a file.
	ErrLost = errors.New("no machine has the data")
)

// Storage holds files of rounds outside the data directory. A file in the round's directory takes precedence over
// one in the Storage. All errors but ErrUnreachable and local failures mean that a file is missing or damaged.
// Its methods are safe for concurrent use, and never wait longer than for their own I/O.
type Storage interface {
	// Open fails with fs.ErrNotExist for a file that it was not given.
	Open(round uint64, name string) (StoredFile, error)
	// CheckPresence returns nil if it has all the named files, and whether RemoveOthers would delete anything.
	// It reads no file.
	CheckPresence(round uint64, names []string) (hasOthers bool, err error)
	// Add stores a durable copy of content, and checks that against entry.
	Add(round uint64, entry protocol.ManifestEntry, content io.ReaderAt) error
	// RemoveOthers deletes all of round but the named files. It must not run concurrently with an Add to round.
	RemoveOthers(round uint64, names []string) error
	// GetFreeBytes returns false unless the Storage takes the files of new rounds.
	GetFreeBytes() (freeBytes uint64, isKnown bool)
}

// StoredFile is the unchecked bytes of a file. Its methods are safe for concurrent use.
type StoredFile interface {
	io.ReaderAt
	io.Closer
	// HashChunks returns the size and the concatenated chunk hashes of the stored bytes.
	HashChunks() (size int64, chunkHashes []byte, err error)
}

// openStoredFile opens a file of round wherever it is.
func (a *Archive) openStoredFile(round uint64, name string) (StoredFile, error) {
	file, err := openLocalFile(a.getFilePath(round, name))
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	file, storageErr := a.config.Storage.Open(round, name)
	if errors.Is(storageErr, fs.ErrNotExist) {
		return nil, err
	}
	return file, storageErr
}

// checkStoredFile returns nil if round has a file with the name, size and hash of entry.
func (a *Archive) checkStoredFile(round uint64, entry protocol.ManifestEntry) error {
	file, err := a.openStoredFile(round, entry.Name)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = readChunkHashes(file, entry)
	return err
}

// listExternalFiles returns those of files that the directory of round lacks.
func (a *Archive) listExternalFiles(
	round uint64, files []protocol.ManifestEntry,
) (names []string, size int64, err error) {
	entries, err := os.ReadDir(a.getRoundDirectory(round))
	for _, file := range files {
		if !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == file.Name }) {
			names, size = append(names, file.Name), size+file.Size
		}
	}
	return names, size, err
}

// checkPresence returns nil if the directory of round or the Storage has each of files.
func (a *Archive) checkPresence(round uint64, files []protocol.ManifestEntry) error {
	names, _, err := a.listExternalFiles(round, files)
	if err == nil {
		_, err = a.config.Storage.CheckPresence(round, names)
	}
	return err
}

func (a *Archive) getStorageMutex(round uint64) *sync.Mutex {
	return &a.storageMutexes[round%uint64(len(a.storageMutexes))]
}

// moveToStorage moves files of a published round that peers have supplied to where this operator's own are.
// After a failure they stay in the round's directory.
func (a *Archive) moveToStorage(round uint64, files ...protocol.ManifestEntry) {
	mutex := a.getStorageMutex(round)
	mutex.Lock()
	defer mutex.Unlock()
	freeBytes, isKnown := a.config.Storage.GetFreeBytes()
	if !isKnown || freeBytes < StorageReserveFactor*uint64(protocol.Manifest{Files: files}.SumFileSizes()) {
		return
	}
	for _, entry := range files {
		if !slices.Contains(coordinatorFiles, entry.Name) && a.ctx.Err() == nil {
			a.logFailure("a restored file stays on the coordinator", round, a.moveFile(round, entry))
		}
	}
}

// coordinatorFiles are small, or are read for lookups and by later rounds.
var coordinatorFiles = []string{
	protocol.HeaderFile, protocol.ManifestFile, protocol.RecordsFile,
	protocol.BatchesFile, protocol.InputsFile, protocol.PreviousInputsFile,
}

func (a *Archive) moveFile(round uint64, entry protocol.ManifestEntry) error {
	file, err := os.Open(a.getFilePath(round, entry.Name))
	if errors.Is(err, fs.ErrNotExist) {
		return nil // It is in the Storage already, or has been pruned.
	} else if err != nil {
		return err
	}
	defer file.Close()
	if err := a.config.Storage.Add(round, entry, file); err != nil {
		return err
	}
	return os.RemoveAll(file.Name())
}

// removeUnusedStorage deletes from the Storage what the record of a published round does not need. It leaves
// a round that is being moved or restored, and workers that are absent, to a later scan.
func (a *Archive) removeUnusedStorage(round uint64) {
	mutex := a.getStorageMutex(round)
	if !mutex.TryLock() {
		return
	}
	defer mutex.Unlock()
	stored, err := a.readRecord(round)
	if err != nil || !a.isComplete(stored) {
		return
	}
	names, _, err := a.listExternalFiles(round, stored.Files)
	if err == nil {
		err = a.config.Storage.RemoveOthers(round, names)
	}
	if !errors.Is(err, ErrUnreachable) && !errors.Is(err, fs.ErrNotExist) {
		a.logFailure("cannot remove unused parts", round, err)
	}
}

package archive

import (
	"context"
	"errors"
	"io"
	"io/fs"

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
	// OpenRemains is Open for a file with ErrLost. Only the reads of lost bytes fail.
	OpenRemains(round uint64, name string) (StoredFile, error)
	// CheckPresence returns nil if it has all the named files. It reads no file.
	CheckPresence(round uint64, names []string) (Presence, error)
	// AddCopies gives files GetCopyCount checked copies, on different machines. It calls waitForTurn between
	// its steps, and must not run concurrently with an Add to round.
	AddCopies(ctx context.Context, round uint64, files []protocol.ManifestEntry, waitForTurn func()) error
	// CheckCopies returns nil if a copy of a file matches entry. It then deletes those that do not.
	CheckCopies(round uint64, entry protocol.ManifestEntry) error
	// GetCopyCount returns how many times a new file will be stored.
	GetCopyCount() int
	// Upload has one of its machines call Bucket.Upload.
	Upload(ctx context.Context, request UploadRequest) error
	// Add stores a durable copy of content, and checks that against entry.
	Add(round uint64, entry protocol.ManifestEntry, content io.ReaderAt) error
	// AddWholeFiles records files that one of its machines has downloaded and synced.
	AddWholeFiles(round uint64, files []protocol.ManifestEntry) error
	// RemoveOthers deletes all of round but the named files. It must not run concurrently with an Add to round.
	RemoveOthers(round uint64, names []string) error
	// GetFreeBytes returns false unless the Storage takes the files of new rounds.
	GetFreeBytes() (freeBytes uint64, isKnown bool)
}

// Presence names the work that the Storage has to do for a round.
type Presence struct {
	HasOthers   bool // RemoveOthers would delete something.
	NeedsCopies bool // AddCopies would add or delete something.
}

// UploadRequest has the arguments of Bucket.Upload for a file in the Storage.
type UploadRequest struct {
	Bucket   BucketSettings
	Round    uint64
	Name     string
	MayExist bool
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
	file, err := openLocalFile(a.directory.getFilePath(round, name))
	if !errors.Is(err, fs.ErrNotExist) {
		return file, err
	}
	if bucket := a.readBucket(round); bucket != nil {
		ctx := a.ctx
		if ctx.Err() != nil { // Close has ended the reads before it, and published rounds remain readable.
			ctx = context.WithoutCancel(ctx)
		}
		return bucket.openObject(ctx, round, name), nil
	}
	file, storageErr := a.config.Storage.Open(round, name)
	if errors.Is(storageErr, fs.ErrNotExist) {
		return nil, err
	}
	return file, storageErr
}

// readBucket is findBucket for the current record of round.
func (a *Archive) readBucket(round uint64) *Bucket {
	if a.bucket.Load() == nil {
		return nil
	}
	stored, err := a.records.readRecord(round)
	if err != nil {
		return nil
	}
	return a.findBucket(stored)
}

// checkStoredFile returns nil if round has a file with the name, size and hash of entry.
func (a *Archive) checkStoredFile(round uint64, entry protocol.ManifestEntry) error {
	file, err := a.openStoredFile(round, entry.Name)
	if err != nil {
		return err
	}
	defer file.Close()
	switch file.(type) {
	case localFile, *objectFile:
		_, err = readChunkHashes(file, entry)
		return err
	}
	defer a.storageWriter.lockStorage(round).Unlock()
	return a.config.Storage.CheckCopies(round, entry)
}

// listStorageFiles returns the files of stored that the Storage should have.
func (a *Archive) listStorageFiles(stored *record) (names []string, size int64, err error) {
	names, size, err = a.directory.listExternalFiles(stored.Round.Round, stored.Files)
	if a.findBucket(stored) != nil {
		return nil, 0, err
	}
	return names, size, err
}

// checkPresence returns nil if the directory of round or the Storage has each of files.
func (a *Archive) checkPresence(round uint64, files []protocol.ManifestEntry) error {
	names, _, err := a.directory.listExternalFiles(round, files)
	if err == nil {
		_, err = a.config.Storage.CheckPresence(round, names)
	}
	return err
}

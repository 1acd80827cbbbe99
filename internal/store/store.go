// Package store is an operator's durable key-value state. It locks the data
// directory, and reports when the data in it can no longer be trusted to hold
// everything that the operator has signed.
//
// The package owns these entries of the data directory:
//
//	lock           held while a process uses the directory
//	identity       format version, inode numbers and birth times
//	commit-N/      the commit tag, whose name has the database's commit count
//	superseded     the content of a file at Options.LastUsedPath that could not be replaced
//	lost           present from the detection of a loss until MarkRecovered
//	state/         the Pebble database and its commit counter
//	unreadable/    a database with read errors; every Open tries it again, until MarkRecovered
//	damaged-TIME/  a database that failed its checks; never read again
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"petrel.example/petrel/internal/platform/durable"
)

// FormatVersion is the version of the data directory's layout and records. Open
// raises a lower one to it, so that a release that lacks today's rules refuses the data.
// Since version 5, the bodies of batches and the files of rounds may be only on workers.
const FormatVersion = 5

const (
	lockName       = "lock"
	identityName   = "identity"
	lossName       = "lost"
	supersededName = "superseded"
	databaseName   = "state"
	// unreadableName exists only while the database under databaseName has signed nothing.
	unreadableName = "unreadable"
)

var (
	// ErrLocked means that another process uses the data directory.
	ErrLocked = errors.New("data directory is locked by another process")
	// ErrFormatVersion means that the data directory has another format version.
	ErrFormatVersion = errors.New("unsupported data format version")

	errReplaced = errors.New("the data directory has been replaced while it was open")
)

// Options are the administrator's statements about the data directory.
type Options struct {
	// IsTrusted accepts a directory that was moved deliberately. It overrides only LossCopied.
	IsTrusted bool
	// IsRestored declares that the directory was rolled back to a snapshot.
	IsRestored bool
	// LastUsedPath, if set, is a file outside the data directory that identifies the one last used.
	// An earlier data directory that comes back, as by a late mount, then counts as LossCopied,
	// and a snapshot that does not include the file as LossRestored.
	LastUsedPath string
}

// Store is an open data directory. Its methods are safe for concurrent use.
type Store struct {
	*database
	directory   string
	lastUsed    lastUsedFile
	lock        *flock.Flock
	loss        Loss
	isRecovered atomic.Bool
	// openedDirectories describes the data directory and that of the database, by path, as Open found them.
	openedDirectories map[string]fs.FileInfo
	filesystem        vfs.FS // Of the database.
}

// Create initializes directory for an operator that has signed nothing yet. It
// does not change a directory that is initialized or has a recorded loss, so
// key generation can be rerun.
func Create(directory string) error {
	lock, err := lockDirectory(directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	for _, name := range []string{identityName, lossName} {
		if _, err := os.Stat(filepath.Join(directory, name)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	created, err := openDatabase(vfs.Default, filepath.Join(directory, databaseName), true)
	if err != nil {
		return err
	}
	return errors.Join(renewIdentity(directory, created), created.close())
}

// Open locks directory, verifies the checksum of every record and opens the
// store. Missing, damaged or unreadable data yields an empty store, and copied or
// restored data is kept. GetLoss reports all these cases.
func Open(directory string, options Options) (*Store, error) {
	return openStore(vfs.Default, directory, options)
}

func openStore(filesystem vfs.FS, directory string, options Options) (*Store, error) {
	lock, err := lockDirectory(directory)
	if err != nil {
		return nil, err
	}
	store := &Store{directory: directory, lastUsed: lastUsedFile{path: options.LastUsedPath, openFile: os.OpenFile}, lock: lock, filesystem: filesystem,
		openedDirectories: map[string]fs.FileInfo{}}
	if err := store.openData(options); err != nil {
		lock.Close()
		return nil, fmt.Errorf("open data directory %s: %w", directory, err)
	}
	return store, nil
}

// OpenReadOnly locks directory and opens its records, which takes no free space. It looks for no loss.
func OpenReadOnly(directory string) (*Store, error) {
	lock, err := lockDirectory(directory)
	if err != nil {
		return nil, err
	}
	records, err := openReadOnlyDatabase(vfs.Default, filepath.Join(directory, databaseName))
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &Store{database: records, directory: directory, lock: lock}, nil
}

func (s *Store) getPath(name string) string { return filepath.Join(s.directory, name) }

func (s *Store) openData(options Options) error {
	if err := s.rememberDirectory(s.directory); err != nil {
		return err
	}
	loss, version, err := s.readLoss()
	if isUnreadable(err) {
		loss = LossUnreadable
	} else if err != nil {
		return err
	}
	if loss != LossCopied || !options.IsTrusted {
		s.loss = loss
	}
	if err := s.reinstateUnreadableDatabase(); err != nil {
		return err
	}
	if err := CheckFreeSpace(s.directory); err != nil {
		return err
	}
	if version != 0 && version < FormatVersion {
		if err := raiseVersion(s.directory); err != nil {
			return err
		}
	}
	if options.IsRestored {
		if err := s.recordLoss(LossRestored); err != nil {
			return err
		}
	}
	if err := s.setAsideUnusableDatabase(); err != nil {
		return err
	}
	if s.database, err = openDatabase(s.filesystem, s.getPath(databaseName), s.loss != LossNone); err != nil {
		return err
	}
	if err = s.rememberDirectory(s.getPath(databaseName)); err == nil {
		err = s.openCommitTag(loss == LossCopied || version < firstTaggedVersion)
	}
	if err != nil {
		return errors.Join(err, s.close())
	}
	return nil
}

func (s *Store) rememberDirectory(path string) (err error) {
	s.openedDirectories[path], err = os.Stat(path)
	return err
}

// IsReplaced reports whether the path of the data now leads to another directory than the open
// database is in, as after a late mount. The store must then be opened again.
func (s *Store) IsReplaced() bool {
	for path, opened := range s.openedDirectories {
		if current, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(current, opened) {
			return true
		}
	}
	return false
}

// UpdateLastUsed brings the file at Options.LastUsedPath up to date, as Open and Close do.
// After a kill, only a snapshot from before the latest call counts as LossRestored.
func (s *Store) UpdateLastUsed() { s.lastUsed.updateCommitCount(s.syncedCount.Load()) }

// Close waits for running calls, closes the database and unlocks the directory.
func (s *Store) Close() error {
	err := s.close()
	if !errors.Is(err, ErrClosed) {
		s.UpdateLastUsed()
	}
	return errors.Join(err, s.lock.Close())
}

// lockDirectory creates directory if necessary and takes its exclusive lock,
// which lasts until the result is closed or the process exits.
func lockDirectory(directory string) (*flock.Flock, error) {
	if err := durable.MakeDirectory(directory, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(directory, lockName), flock.SetFlag(os.O_RDWR|os.O_CREATE))
	if isLocked, err := lock.TryLock(); !isLocked {
		return nil, fmt.Errorf("lock %s: %w", directory, cmp.Or(err, ErrLocked))
	}
	return lock, nil
}

// Package store is an operator's durable key-value state. It locks the data
// directory, and reports when the data in it can no longer be trusted to hold
// everything that the operator has signed.
//
// The package owns these entries of the data directory:
//
//	lock           held while a process uses the directory
//	identity       format version, inode numbers and birth times
//	lost           present from the detection of a loss until MarkRecovered
//	state/         the Pebble database and its commit counter
//	damaged-TIME/  a database that failed its checks; never read again
package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"

	"petrel.example/petrel/internal/platform/durable"
)

// FormatVersion is the version of the data directory's layout and records. Open
// raises a lower one to it, so that a release that lacks today's rules refuses the data.
const FormatVersion = 3

const (
	lockName     = "lock"
	identityName = "identity"
	lossName     = "lost"
	databaseName = "state"
)

// Loss is the reason why the data may lack something that the operator signed.
type Loss string

// The values of Loss.
const (
	LossNone     Loss = ""
	LossMissing  Loss = "missing"
	LossDamaged  Loss = "damaged"
	LossCopied   Loss = "copied"
	LossRestored Loss = "restored"
)

var (
	// ErrLocked means that another process uses the data directory.
	ErrLocked = errors.New("data directory is locked by another process")
	// ErrFormatVersion means that the data directory has another format version.
	ErrFormatVersion = errors.New("unsupported data format version")
)

// Options are the administrator's statements about the data directory.
type Options struct {
	// IsTrusted accepts a directory that was moved deliberately. It overrides only LossCopied.
	IsTrusted bool
	// IsRestored declares that the directory was rolled back to a snapshot.
	IsRestored bool
}

// Store is an open data directory. Its methods are safe for concurrent use.
type Store struct {
	*database
	directory string
	lock      *flock.Flock
	loss      Loss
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
	if err := created.close(); err != nil {
		return err
	}
	return writeIdentity(directory)
}

// Open locks directory, verifies the checksum of every record and opens the
// store. Missing or damaged data yields an empty store, and copied or restored
// data is kept. GetLoss reports all four cases.
func Open(directory string, options Options) (*Store, error) {
	lock, err := lockDirectory(directory)
	if err != nil {
		return nil, err
	}
	store := &Store{directory: directory, lock: lock}
	if err := store.openData(options); err != nil {
		lock.Close()
		return nil, fmt.Errorf("open data directory %s: %w", directory, err)
	}
	return store, nil
}

func (s *Store) openData(options Options) (err error) {
	if err := checkFreeSpace(s.directory); err != nil {
		return err
	}
	if s.loss, err = checkIdentity(s.directory); err != nil {
		return err
	}
	if s.loss == LossCopied && options.IsTrusted {
		s.loss = LossNone
		if err := writeIdentity(s.directory); err != nil {
			return err
		}
	}
	if options.IsRestored {
		if err := s.recordLoss(LossRestored); err != nil {
			return err
		}
	}
	if recorded, err := os.ReadFile(filepath.Join(s.directory, lossName)); err == nil || isUnreadable(err) {
		s.loss = parseLoss(recorded)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}

	path := filepath.Join(s.directory, databaseName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if err := s.recordLoss(LossMissing); err != nil {
			return err
		}
	} else if s.database, err = openDatabase(vfs.Default, path, false); !isDamage(err) {
		return err
	} else if err := s.quarantineDatabase(path, err); err != nil {
		return err
	}
	s.database, err = openDatabase(vfs.Default, path, true)
	return err
}

// quarantineDatabase records the loss and then renames the database at path. In
// the opposite order, a crash could leave an empty database that looks intact.
func (s *Store) quarantineDatabase(path string, cause error) error {
	if err := s.recordLoss(LossDamaged); err != nil {
		return err
	}
	destination := filepath.Join(s.directory, "damaged-"+time.Now().UTC().Format("20060102T150405.000000000Z"))
	slog.Error("database is damaged and will be recovered from peers", "cause", cause.Error(), "moved_to", destination)
	return os.Rename(path, destination)
}

func (s *Store) recordLoss(loss Loss) error {
	s.loss = loss
	return durable.WriteFile(filepath.Join(s.directory, lossName), []byte(loss), 0o600)
}

func parseLoss(recorded []byte) Loss {
	if loss := Loss(recorded); loss == LossMissing || loss == LossRestored {
		return loss
	}
	return LossDamaged
}

// GetLoss returns the loss that Open found, or LossNone. Every later Open
// reports a loss too, until MarkRecovered is called.
func (s *Store) GetLoss() Loss { return s.loss }

// MarkRecovered records that the state lost before Open has been recovered from peers.
func (s *Store) MarkRecovered() error {
	if s.loss == LossNone {
		return nil
	}
	if err := writeIdentity(s.directory); err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(s.directory, lossName)); err != nil {
		return err
	}
	return durable.SyncDirectory(s.directory)
}

// Close waits for running calls, closes the database and unlocks the directory.
func (s *Store) Close() error {
	return errors.Join(s.close(), s.lock.Close())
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

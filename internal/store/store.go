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
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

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

// Loss is the reason why the data may lack something that the operator signed.
type Loss string

// The values of Loss.
const (
	LossNone     Loss = ""
	LossMissing  Loss = "missing"
	LossDamaged  Loss = "damaged"
	LossCopied   Loss = "copied"
	LossRestored Loss = "restored"
	// LossUnreadable lasts only as long as the read errors do.
	LossUnreadable Loss = "unreadable"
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

// readLoss returns the loss that the files other than the database show, and the format version.
func (s *Store) readLoss() (loss Loss, version uint32, err error) {
	if loss, version, err = checkIdentity(s.directory); err == nil && loss == LossNone {
		loss, _, err = s.lastUsed.compareDirectory(s.directory)
	}
	if err != nil {
		return LossNone, 0, err
	}
	recorded, err := os.ReadFile(s.getPath(lossName))
	if errors.Is(err, fs.ErrNotExist) {
		return loss, version, nil
	}
	return parseLoss(recorded), version, err
}

// setAsideUnusableDatabase reports a loss unless the database is complete, and then frees its name.
func (s *Store) setAsideUnusableDatabase() error {
	path := s.getPath(databaseName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		return s.recordLoss(LossMissing)
	}
	switch err := verifyDatabase(s.filesystem, path); {
	case isUnreadable(err):
		s.loss = LossUnreadable
		slog.Error("database is unreadable, and will be recovered from peers unless it becomes readable first", "cause", err.Error())
		return s.renameEntry(databaseName, unreadableName)
	case isDamage(err):
		return s.quarantineDatabase(err)
	default:
		return err
	}
}

// quarantineDatabase records the loss and then renames the database. In
// the opposite order, a crash could leave an empty database that looks intact.
func (s *Store) quarantineDatabase(cause error) error {
	if err := s.recordLoss(LossDamaged); err != nil {
		return err
	}
	name := formatDamagedName()
	slog.Error("database is damaged and will be recovered from peers", "cause", cause.Error(), "moved_to", s.getPath(name))
	return s.renameEntry(databaseName, name)
}

func formatDamagedName() string {
	return "damaged-" + time.Now().UTC().Format("20060102T150405.000000000Z")
}

func (s *Store) renameEntry(oldName, newName string) error {
	if err := os.Rename(s.getPath(oldName), s.getPath(newName)); err != nil {
		return err
	}
	return durable.SyncDirectory(s.directory)
}

// reinstateUnreadableDatabase gives a database that had read errors its name back.
func (s *Store) reinstateUnreadableDatabase() error {
	if _, err := os.Stat(s.getPath(unreadableName)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := os.RemoveAll(s.getPath(databaseName)); err != nil {
		return err
	}
	return s.renameEntry(unreadableName, databaseName)
}

// IsReadableAgain reports whether the read errors behind LossUnreadable have ended
// before MarkRecovered. The next Open then finds the data as it was.
func (s *Store) IsReadableAgain() bool {
	if s.loss != LossUnreadable || s.isRecovered.Load() {
		return false
	}
	if _, _, err := s.readLoss(); err != nil {
		return false
	}
	_, err := os.Stat(s.getPath(unreadableName))
	return errors.Is(err, fs.ErrNotExist) || verifyDatabase(s.filesystem, s.getPath(unreadableName)) == nil
}

// openCommitTag records a loss if the database is older than the tag or the file at
// Options.LastUsedPath. Without any loss, it has each commit rename the tag.
func (s *Store) openCommitTag(needsIdentity bool) error {
	taggedCounts, err := listCommitTags(s.directory)
	if err != nil || s.loss != LossNone {
		return err
	}
	_, lastUsedCount, err := s.lastUsed.compareDirectory(s.directory)
	if err != nil {
		return err
	}
	taggedCount := slices.Max(append(taggedCounts, 0))
	if max(taggedCount, lastUsedCount) > s.commitCount {
		return s.recordLoss(LossRestored)
	} else if needsIdentity {
		return s.markCurrent()
	}
	if isTagged, err := isTaggedDatabase(s.directory, s.database); err != nil {
		return err
	} else if !isTagged {
		return s.recordLoss(LossRestored)
	}
	return s.attachCommitTag(taggedCount)
}

// markCurrent gives the directory an identity that matches its present files.
func (s *Store) markCurrent() error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if s.IsReplaced() {
		return errReplaced
	}
	if err := renewIdentity(s.directory, s.database); s.IsReplaced() {
		// The other directory may have got an identity that it does not deserve.
		return errors.Join(errReplaced, durable.WriteFile(s.getPath(lossName), []byte(LossRestored), 0o600))
	} else if err != nil {
		return err
	}
	return s.attachCommitTag(s.commitCount)
}

func (s *Store) attachCommitTag(taggedCount uint64) error {
	s.tag = &commitTag{s.directory, taggedCount}
	return s.lastUsed.attachDirectory(s.directory, s.commitCount)
}

// UpdateLastUsed brings the file at Options.LastUsedPath up to date, as Open and Close do.
// After a kill, only a snapshot from before the latest call counts as LossRestored.
func (s *Store) UpdateLastUsed() { s.lastUsed.updateCommitCount(s.syncedCount.Load()) }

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
// reports a loss too, until MarkRecovered is called or IsReadableAgain is true.
func (s *Store) GetLoss() Loss { return s.loss }

// MarkRecovered records that the state lost before Open has been recovered from
// peers. After a loss, it must return before a signature leaves the process.
func (s *Store) MarkRecovered() error {
	if s.loss == LossNone {
		return nil
	}
	if s.isRecovered.Store(true); s.IsReplaced() {
		return errReplaced
	}
	if err := s.renameEntry(unreadableName, formatDamagedName()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := s.markCurrent(); err != nil {
		return err
	}
	if err := os.RemoveAll(filepath.Join(s.directory, lossName)); err != nil {
		return err
	}
	return durable.SyncDirectory(s.directory)
}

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

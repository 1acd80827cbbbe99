package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"petrel.example/petrel/internal/machine"
)

const (
	// commitCountKey sorts before every record key and holds the number of commits.
	commitCountKey = "\x00"
	// commitSumKey holds the number of commits too, as the sum of one merge operand from each.
	commitSumKey = "\x00sum"
	// tagOriginsKey holds the result of readTagOrigins. It is written outside of any commit, so
	// that release 0.3.0 can go on after an upgrade that was interrupted before the new identity.
	tagOriginsKey = "\x00tag"
	// firstRecordKey is the lower bound of the record keys.
	firstRecordKey = "\x01"
	// counterName is the file that repeats the commit count outside Pebble's log.
	counterName = "commit-count"
)

var (
	// ErrNotFound means that no record has the requested key.
	ErrNotFound = errors.New("record not found")
	// ErrClosed means that the store was closed.
	ErrClosed = errors.New("store is closed")
	// ErrFailed means that a write failed or a damaged record was read. The store
	// refuses all later calls, so the operator stops signing.
	ErrFailed = errors.New("store has failed")

	errLostCommits = errors.New("synced commits are missing")
)

// database is a Pebble database with sticky errors and a commit counter.
//
// Pebble cannot tell a damaged last log record from a write torn by power loss,
// and drops both silently. So each commit stores its number, and the same number
// goes to the counter file after the sync. The file is never synced: it can lag
// behind the database, but is ahead only if a synced commit has disappeared.
//
// Pebble also opens without a log or a table that it no longer finds. The latest
// commit then has the right number, but the sum under commitSumKey is too low.
type database struct {
	pebble    *pebble.DB
	counter   vfs.File // Nil if the database is read-only.
	failure   atomic.Pointer[error]
	hasFailed chan struct{} // Closed once failure is set.

	closeMutex sync.RWMutex // Read-locked by every call that uses pebble.
	isClosed   bool

	commitMutex sync.Mutex
	commitCount uint64
	summedCount uint64     // The value of commitSumKey, which format versions 1 to 3 lack.
	tag         *commitTag // Nil while the data counts as lost.

	syncedCount atomic.Uint64 // commitCount without a commit that is running or has failed.
}

func openDatabase(filesystem vfs.FS, path string, canCreate bool) (_ *database, err error) {
	d := &database{hasFailed: make(chan struct{})}
	options := d.newPebbleOptions(filesystem)
	options.ErrorIfNotExists = !canCreate
	if d.pebble, err = d.openPebble(path, options); err != nil {
		return nil, err
	}
	if d.counter, err = filesystem.OpenReadWrite(filesystem.PathJoin(path, counterName), vfs.WriteCategoryUnspecified); err != nil {
		return nil, errors.Join(err, d.pebble.Close())
	}
	if err := d.loadCommitCount(filesystem, path); err != nil {
		return nil, errors.Join(err, d.pebble.Close(), d.counter.Close())
	}
	return d, nil
}

func openReadOnlyDatabase(filesystem vfs.FS, path string) (d *database, err error) {
	d = &database{hasFailed: make(chan struct{})}
	options := d.newPebbleOptions(filesystem)
	options.ReadOnly = true
	d.pebble, err = d.openPebble(path, options)
	return d, err
}

// verifyDatabase reads every record, which makes Pebble verify its checksum, and looks
// for missing commits. It changes no file, so no failed write can pass for damage.
func verifyDatabase(filesystem vfs.FS, path string) error {
	d, err := openReadOnlyDatabase(filesystem, path)
	if err != nil {
		return err
	}
	defer d.pebble.Close()
	if err := d.Scan("", func(string, []byte) error { return nil }); err != nil {
		return err
	}
	// A scan does not open every table, but a later read or compaction does.
	if err := d.runIfUsable(func() error { return d.pebble.CheckLevels(nil) }); err != nil {
		return err
	}
	return d.loadCommitCount(filesystem, path)
}

// isDamage distinguishes an error of verifyDatabase that the stored bytes can cause from one
// caused by the environment, such as a full disk or a missing permission.
func isDamage(err error) bool {
	if errno, ok := errors.AsType[syscall.Errno](err); ok {
		return errno == syscall.ENOENT || isUnreadable(err)
	}
	return err != nil
}

// isUnreadable reports a bad sector, damage that the file system has detected, or an outage of the device.
func isUnreadable(err error) bool {
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG) || errors.Is(err, errDamagedMetadata)
}

// loadCommitCount reads the commit count, and compares it with the sum and the counter file.
func (d *database) loadCommitCount(filesystem vfs.FS, path string) error {
	for key, count := range map[string]*uint64{commitCountKey: &d.commitCount, commitSumKey: &d.summedCount} {
		stored, err := d.Get(key)
		if err != nil && !errors.Is(err, ErrNotFound) {
			return err
		}
		*count, _ = binary.Uvarint(stored)
	}
	d.syncedCount.Store(d.commitCount)
	if d.summedCount != 0 && d.summedCount != d.commitCount {
		return fmt.Errorf("%w: found %d, expected %d", errLostCommits, d.summedCount, d.commitCount)
	}

	file, err := filesystem.Open(filesystem.PathJoin(path, counterName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	counter := encodeCounter(0)
	length, err := file.ReadAt(counter, 0)
	if err != nil && err != io.EOF {
		return err
	}
	// Power loss can leave the counter file empty or torn. It then proves nothing.
	if content, ok := stripChecksum(counter[:length]); ok && length == len(counter) {
		if expected := binary.BigEndian.Uint64(content); expected > d.commitCount {
			return fmt.Errorf("%w: found %d, expected %d", errLostCommits, d.commitCount, expected)
		}
	}
	return nil
}

func encodeCounter(commitCount uint64) []byte {
	return appendChecksum(binary.BigEndian.AppendUint64(nil, commitCount))
}

// Apply commits writes atomically, in order, and returns once they are synced.
// After one error, every later call returns an error that wraps ErrFailed.
func (d *database) Apply(writes []machine.Write) error {
	return d.runIfUsable(func() error {
		if len(writes) == 0 {
			return nil
		}
		d.commitMutex.Lock()
		defer d.commitMutex.Unlock()
		if err := d.commitWrites(writes); err != nil {
			return d.recordFailure(err)
		}
		return nil
	})
}

func (d *database) commitWrites(writes []machine.Write) (err error) {
	const recordOverhead = 32
	size := 4 * recordOverhead
	for _, write := range writes {
		size += len(write.Key) + len(write.Value) + recordOverhead
	}
	batch := d.pebble.NewBatchWithSize(size)
	for _, write := range writes {
		if write.IsPrefixDelete {
			lower, upper := getPrefixBounds(write.Key)
			err = batch.DeleteRange(lower, upper, nil)
		} else {
			err = batch.Set([]byte(write.Key), write.Value, nil)
		}
		if err != nil {
			return err
		}
	}
	d.commitCount++
	if err := batch.Set([]byte(commitCountKey), binary.AppendUvarint(nil, d.commitCount), nil); err != nil {
		return err
	}
	if err := batch.Merge([]byte(commitSumKey), binary.AppendUvarint(nil, d.commitCount-d.summedCount), nil); err != nil {
		return err
	}
	d.summedCount = d.commitCount
	if err := batch.Commit(pebble.Sync); err != nil {
		return err
	}
	d.syncedCount.Store(d.commitCount)
	if _, err := d.counter.WriteAt(encodeCounter(d.commitCount), 0); err != nil {
		return err
	}
	if d.tag != nil {
		if err := d.tag.setCommitCount(d.commitCount); err != nil {
			return err
		}
	}
	return batch.Close()
}

// getPrefixBounds returns the key range of prefix. Keys are UTF-8, which never contains 0xff.
func getPrefixBounds(prefix string) (lower, upper []byte) {
	return []byte(max(prefix, firstRecordKey)), []byte(prefix + "\xff")
}

// Get returns the value of key, or an error that wraps ErrNotFound.
func (d *database) Get(key string) (value []byte, err error) {
	err = d.runIfUsable(func() error {
		borrowed, closer, err := d.pebble.Get([]byte(key))
		if errors.Is(err, pebble.ErrNotFound) {
			return fmt.Errorf("%w: %q", ErrNotFound, key)
		} else if err != nil {
			return err
		}
		value = bytes.Clone(borrowed)
		return closer.Close()
	})
	return value, err
}

// Scan calls visit for each record whose key starts with prefix, in key order.
// value is valid only during the call, and visit must not call the store.
func (d *database) Scan(prefix string, visit func(key string, value []byte) error) error {
	return d.runIfUsable(func() error {
		lower, upper := getPrefixBounds(prefix)
		iterator, err := d.pebble.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		if err != nil {
			return err
		}
		for ok := iterator.First(); ok && err == nil; ok = iterator.Next() {
			var value []byte
			if value, err = iterator.ValueAndErr(); err == nil {
				err = visit(string(iterator.Key()), value)
			}
		}
		return errors.Join(err, iterator.Close())
	})
}

// Load calls restore for every record, under the rules of Scan.
func (d *database) Load(restore func(key string, value []byte) error) error {
	return d.Scan("", restore)
}

// runIfUsable calls operation unless the database is closed or has failed.
func (d *database) runIfUsable(operation func() error) (err error) {
	d.closeMutex.RLock()
	defer d.closeMutex.RUnlock()
	if d.isClosed {
		return ErrClosed
	}
	if failure := d.failure.Load(); failure != nil {
		return *failure
	}
	defer d.recoverFatalError(&err)
	if err = operation(); isUnreadable(err) {
		return d.recordFailure(err)
	}
	return err
}

// recordFailure makes the first failure permanent and returns it.
func (d *database) recordFailure(cause error) error {
	failure := fmt.Errorf("%w: %w", ErrFailed, cause)
	if d.failure.CompareAndSwap(nil, &failure) {
		close(d.hasFailed)
	}
	return *d.failure.Load()
}

// recoverFatalError converts a panic with an error value, which is how Pebble
// reports a failed log write or log rotation, into a permanent failure.
func (d *database) recoverFatalError(err *error) {
	switch cause := recover().(type) {
	case nil:
	case error:
		*err = d.recordFailure(cause)
	default:
		panic(cause)
	}
}

func (d *database) close() error {
	d.closeMutex.Lock()
	defer d.closeMutex.Unlock()
	if d.isClosed {
		return ErrClosed
	}
	d.isClosed = true
	if d.counter == nil {
		return d.pebble.Close()
	}
	if failure := d.failure.Load(); failure != nil {
		// Pebble may have panicked with a mutex held, so closing it could deadlock.
		return errors.Join(*failure, d.counter.Close())
	}
	return errors.Join(d.pebble.Close(), d.counter.Close())
}

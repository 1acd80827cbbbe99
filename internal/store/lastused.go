package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"petrel.example/petrel/internal/platform/durable"
)

// lastUsedFile is the file at Options.LastUsedPath:
//
//	its own inode and birth time || u64be(commit count) || readTagOrigins || SHA-256 of all that
//
// A copy, as from a backup of the operator's directory, may be outdated and proves nothing.
// It is overwritten in place, which needs no free space, and synced only for new origins.
// So its count can lag behind the database, and power loss can tear it. It then proves nothing.
type lastUsedFile struct {
	path     string
	openFile func(path string, flags int, mode fs.FileMode) (*os.File, error) // os.OpenFile, except in tests.

	mutex    sync.Mutex
	origins  []byte // Nil unless path is set and the data directory is current.
	isSynced bool   // The file has origins.
}

// compareDirectory returns LossCopied if the file identifies another data directory.
// If it identifies directory, minCommitCount is the number of commits that it has recorded.
func (f *lastUsedFile) compareDirectory(directory string) (_ Loss, minCommitCount uint64, err error) {
	recorded, err := readOptionalFile(f.path)
	content, ok := stripChecksum(recorded)
	if err != nil || !ok {
		return LossNone, 0, err
	}
	ownOrigin, err := f.readOwnOrigin()
	content, isOriginal := bytes.CutPrefix(content, ownOrigin)
	if err != nil || !isOriginal || len(content) < 8 {
		return LossNone, 0, err
	}
	origins, err := readTagOrigins(directory)
	if err != nil || bytes.Equal(content[8:], origins) {
		return LossNone, binary.BigEndian.Uint64(content), err
	}
	superseded, err := readOptionalFile(filepath.Join(directory, supersededName))
	if err != nil || bytes.Equal(recorded, superseded) {
		return LossNone, 0, err
	}
	return LossCopied, 0, nil
}

// attachDirectory makes the file identify directory. Only directory has to be writable: it
// then keeps the file's outdated content, so that the next Open does not take it for a loss.
func (f *lastUsedFile) attachDirectory(directory string, commitCount uint64) (err error) {
	if f.path == "" {
		return nil
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.origins, err = readTagOrigins(directory); err != nil {
		f.origins = nil
		return err
	}
	f.isSynced = false
	if err = f.writeContent(commitCount); err == nil {
		return nil
	}
	slog.Warn("cannot record which data directory is in use; the write is repeated until it succeeds", "error", err)
	outdated, _ := os.ReadFile(f.path) // The next Open reports a read error that lasts.
	return durable.WriteFile(filepath.Join(directory, supersededName), outdated, 0o600)
}

func (f *lastUsedFile) updateCommitCount(commitCount uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.origins != nil {
		_ = f.writeContent(commitCount) // A count that lags is valid, and the next call repeats the write.
	}
}

func (f *lastUsedFile) writeContent(commitCount uint64) error {
	file, err := f.openFile(f.path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	ownOrigin, err := f.readOwnOrigin()
	if err != nil {
		return errors.Join(err, file.Close())
	}
	content := appendChecksum(append(binary.BigEndian.AppendUint64(ownOrigin, commitCount), f.origins...))
	if _, err = file.Write(content); err == nil && !f.isSynced {
		err = errors.Join(file.Truncate(int64(len(content))), file.Sync(), durable.SyncDirectory(filepath.Dir(f.path)))
		f.isSynced = err == nil
	}
	return errors.Join(err, file.Close())
}

func (f *lastUsedFile) readOwnOrigin() ([]byte, error) {
	file, err := statOrigin(f.path)
	return appendOrigin(nil, file.inode, file.birthNanoseconds), err
}

// readOptionalFile returns nil for a file that does not exist.
func readOptionalFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return content, err
}

package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// minOpenBytes is the space that opening the database takes besides the flush of its logs.
const minOpenBytes = 4 << 20

// ErrDiskFull means that the disk has too little space to open the store.
var ErrDiskFull = errors.New("the disk is full")

// GetFreeBytes returns the space available on the file system of path.
func GetFreeBytes(path string) (uint64, error) {
	usage, err := vfs.Default.GetDiskUsage(path)
	return usage.AvailBytes, err
}

// CheckFreeSpace returns ErrDiskFull unless the database in the data directory can
// be opened. Pebble panics on its own goroutine if space runs out at the wrong write.
func CheckFreeSpace(directory string) error {
	requiredBytes := uint64(minOpenBytes)
	entries, _ := os.ReadDir(filepath.Join(directory, databaseName)) // Opening it reports any error.
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && filepath.Ext(entry.Name()) == ".log" {
			requiredBytes += uint64(info.Size())
		}
	}
	freeBytes, err := GetFreeBytes(directory)
	if err == nil && freeBytes < requiredBytes {
		err = fmt.Errorf("%w: %d KiB are free, expected at least %d KiB; free some space and start again", ErrDiskFull, freeBytes>>10, requiredBytes>>10)
	}
	return err
}

// ProbeSync writes a file at path, syncs it with both calls that the database uses, and removes it.
func ProbeSync(path string) error {
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte{0})
	return errors.Join(err, file.SyncData(), file.Sync(), file.Close(), os.Remove(path))
}

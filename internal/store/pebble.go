package store

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"petrel.example/petrel/internal/platform/descriptors"
)

// backgroundRetryDelay throttles Pebble, which repeats a failed flush at once and without limit.
const backgroundRetryDelay = 100 * time.Millisecond

// newPebbleOptions returns options that report background errors to d.
func (d *database) newPebbleOptions(filesystem vfs.FS) *pebble.Options {
	options := &pebble.Options{
		FS:                 orderedMarkerFS{filesystem},
		Merger:             sumMerger,
		FormatMajorVersion: pebble.FormatValueSeparation,
		MaxOpenFiles:       descriptors.GetShares().Database,
		Logger:             pebbleLogger{},
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) { d.recordFailure(info.Details) },
			BackgroundError: func(err error) {
				d.recordFailure(err)
				time.Sleep(backgroundRetryDelay)
			},
		},
		// A write stall would delay votes and seals, and most bytes are batch bodies
		// that are deleted within three rounds. So level 0 may grow instead.
		MemTableSize:                16 << 20,
		MemTableStopWritesThreshold: 8,
		L0CompactionThreshold:       16,
		L0StopWritesThreshold:       1000,
	}
	// Ciphertexts, hashes and signatures are incompressible.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return options
}

func (d *database) openPebble(path string, options *pebble.Options) (*pebble.DB, error) {
	// pebble.Open waits for the flush of the replayed log, so on a full disk it never returns.
	var opened *pebble.DB
	result := make(chan error)
	go func() {
		err := d.runIfUsable(func() (err error) {
			opened, err = pebble.Open(path, options)
			return err
		})
		select {
		case result <- err:
		case <-d.hasFailed:
			if err == nil {
				opened.Close()
			}
		}
	}()
	select {
	case err := <-result:
		return opened, err
	case <-d.hasFailed:
		return nil, *d.failure.Load()
	}
}

// orderedMarkerFS syncs the directory before Pebble creates a marker file. Pebble
// syncs the entries of a new manifest and of the marker that names it together, so
// power loss could keep only the marker, and the database would count as damaged.
type orderedMarkerFS struct{ vfs.FS }

func (f orderedMarkerFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(f.PathBase(path), "marker.") {
		directory, err := f.OpenDir(f.PathDir(path))
		if err != nil {
			return nil, err
		}
		if err := errors.Join(directory.Sync(), directory.Close()); err != nil {
			return nil, err
		}
	}
	return f.FS.Create(path, category)
}

// pebbleLogger discards Pebble's informational messages and logs its errors.
type pebbleLogger struct{}

func (pebbleLogger) Infof(string, ...any) {}

func (pebbleLogger) Errorf(format string, arguments ...any) {
	slog.Error("database error", "detail", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return. On a background goroutine of Pebble, the panic ends the process.
func (pebbleLogger) Fatalf(format string, arguments ...any) {
	for _, argument := range arguments {
		if cause, ok := argument.(error); ok {
			panic(cause)
		}
	}
	panic(fmt.Errorf(format, arguments...))
}

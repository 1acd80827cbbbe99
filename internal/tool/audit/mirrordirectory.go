package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/gofrs/flock"

	"petrel.example/petrel/client"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/platform/durable"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// The private entries of a mirror's directory.
const (
	stagingDirectory       = ".staging"
	repairStagingDirectory = ".staging-repair"
	lockFile               = ".lock"
)

// publicDirectoryMode lets a web server that runs as another user reach the files.
const publicDirectoryMode = 0o755

// directoryStorage is a mirrorStorage in a file system. It adds a round with one rename.
type directoryStorage struct {
	root  string
	locks []*flock.Flock
}

func (d *directoryStorage) formatLocation(key string) string { return filepath.Join(d.root, key) }

func (d *directoryStorage) addAsMirror(options *client.Options) { options.Mirror = d.root }

func (d *directoryStorage) openPart(key string) error {
	path := d.formatLocation(key)
	err := cmp.Or(makePublicDirectory(path), makePublicDirectory(filepath.Join(path, wire.MirrorRoundsDirectory)))
	if err != nil {
		return err
	}
	lock := flock.New(filepath.Join(path, lockFile))
	if isLocked, err := lock.TryLock(); err != nil {
		return err
	} else if !isLocked {
		return fmt.Errorf("%s: %w", path, ErrMirrorLocked)
	}
	d.locks = append(d.locks, lock)
	return errors.Join(os.RemoveAll(filepath.Join(path, stagingDirectory)),
		os.RemoveAll(filepath.Join(path, repairStagingDirectory)))
}

func (d *directoryStorage) close() {
	for _, lock := range d.locks {
		lock.Close()
	}
}

// makePublicDirectory creates path with publicDirectoryMode whatever the umask. An existing directory keeps its mode.
func makePublicDirectory(path string) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	} else if err := durable.MakeDirectory(path, publicDirectoryMode); err != nil {
		return err
	}
	return addPublicPermissions(path)
}

// addPublicPermissions keeps the other bits of the mode, such as an inherited set-group-ID bit.
func addPublicPermissions(directory string) error {
	info, err := os.Stat(directory)
	if err != nil || info.Mode()&publicDirectoryMode == publicDirectoryMode {
		return err
	}
	return os.Chmod(directory, info.Mode()|publicDirectoryMode)
}

func (d *directoryStorage) readFile(ctx context.Context, key string, maxSize int64) ([]byte, error) {
	return fetch.ReadLocation(ctx, nil, d.formatLocation(key), maxSize)
}

func (d *directoryStorage) writeFile(_ context.Context, key string, content []byte) error {
	return durable.WriteFile(d.formatLocation(key), content, 0o644)
}

func (d *directoryStorage) checkFile(
	_ context.Context, key string, entry protocol.ManifestEntry, shouldHash bool,
) error {
	path := d.formatLocation(key)
	if info, err := os.Stat(path); err != nil {
		return err
	} else if info.Size() != entry.Size {
		return client.ErrDamagedFile
	} else if !shouldHash {
		return nil
	}
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	hash, err := contenthash.SumReader(file, entry.Size)
	if err == nil && hash != entry.Hash {
		return client.ErrDamagedFile
	}
	return err
}

// listRounds knows no round to be complete, because anybody can delete a file.
func (d *directoryStorage) listRounds(_ context.Context, key string) (map[uint64]bool, error) {
	entries, err := os.ReadDir(d.formatLocation(key))
	rounds := map[uint64]bool{}
	for _, entry := range entries {
		if round, err := strconv.ParseUint(entry.Name(), 10, 64); err == nil {
			rounds[round] = false
		}
	}
	return rounds, err
}

func (d *directoryStorage) saveRound(ctx context.Context, round roundCopy) (*verify.Report, error) {
	part := d.formatLocation(round.partKey)
	staging, destination := filepath.Join(part, stagingDirectory), wire.FormatRoundLocation(part, round.header.Round)
	if round.isRepair {
		staging = filepath.Join(part, repairStagingDirectory)
	}
	report, err := round.source.Transcripts().ExportVerified(ctx, round.header, staging, round.options)
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(staging)
	if err := addPublicPermissions(staging); err != nil {
		return nil, err
	} else if err := os.RemoveAll(destination); err != nil {
		return nil, err
	}
	return report, errors.Join(os.Rename(staging, destination), durable.SyncDirectory(filepath.Dir(destination)))
}

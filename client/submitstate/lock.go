package submitstate

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"petrel.example/petrel/internal/platform/durable"
)

// ResolvePath follows symbolic links, also to a file that does not exist yet, which
// filepath.EvalSymlinks cannot do. Otherwise the rename in Write would replace the link.
func ResolvePath(path string) (string, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s: %w: it is not a regular file", path, ErrInvalidState)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) { // This includes a cycle of links.
		return "", err
	}
	if info, err := os.Lstat(path); err != nil || info.Mode()&fs.ModeSymlink == 0 {
		return path, nil
	}
	target, err := os.Readlink(path)
	if err != nil {
		return "", err
	}
	if linkDirectory, _ := filepath.Split(path); !filepath.IsAbs(target) {
		target = linkDirectory + target // filepath.Join would remove ".." without regard to links.
	}
	// A missing directory can be a volume that is not mounted, so it is not created.
	directory, name := filepath.Split(target)
	if directory, err = filepath.EvalSymlinks(directory + "."); err != nil {
		return "", fmt.Errorf("resolve the symbolic link %s: %w", path, err)
	}
	return ResolvePath(filepath.Join(directory, name))
}

// newStateLock uses a second file, because the state file is replaced by renaming.
func newStateLock(path string) *flock.Flock { return flock.New(path + ".lock") }

// isStateLocked reports whether a run holds the lock of Lock.
func isStateLocked(path string) (bool, error) {
	lock := newStateLock(path)
	defer lock.Close()
	isFree, err := lock.TryRLock()
	return !isFree, err
}

// Lock waits until no other process or goroutine uses the state file at path.
func Lock(ctx context.Context, path string) (*flock.Flock, error) {
	if err := durable.MakeDirectory(filepath.Dir(path), 0o700); err != nil {
		return nil, err
	}
	lock := newStateLock(path)
	_, err := lock.TryLockContext(ctx, 50*time.Millisecond)
	return lock, err
}

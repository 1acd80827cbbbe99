// Package durable writes files and directories so that they survive power loss.
// After a crash a path holds either its previous content or all of the new content.
package durable

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"
)

// IsDiskFull reports whether err means that a file system or a quota has no space left.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// IsResourceExhausted reports whether err means a lack of disk space, file descriptors or memory.
func IsResourceExhausted(err error) bool {
	return IsDiskFull(err) || errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// IsLocalFailure reports whether err means a lack of resources or permissions. It then says
// nothing about the data, or about where that came from.
func IsLocalFailure(err error) bool {
	return IsResourceExhausted(err) || errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS)
}

// A temporary file is named "." + name + temporaryInfix + processToken + digits.
const temporaryInfix = ".tmp-"

var processToken = rand.Text()[:8]

// RemoveLeftoverFiles deletes the temporary files that writes of other processes have left in
// directory, which need not exist. No other process may be writing there.
func RemoveLeftoverFiles(directory string) error { return removePaths(listLeftovers(directory, ".")) }

// RemoveLeftoversOf is RemoveLeftoverFiles for the writes of one path. Other processes may write other files.
func RemoveLeftoversOf(path string) error { return removePaths(ListLeftoversOf(path)) }

// ListLeftoversOf returns the paths that RemoveLeftoversOf deletes.
func ListLeftoversOf(path string) []string {
	return listLeftovers(filepath.Dir(path), "."+filepath.Base(path)+temporaryInfix)
}

func listLeftovers(directory, namePrefix string) (paths []string) {
	names, _ := fs.Glob(os.DirFS(directory), ".*"+temporaryInfix+"*") // The pattern is valid.
	for _, name := range names {
		if strings.HasPrefix(name, namePrefix) && !strings.Contains(name, temporaryInfix+processToken) {
			paths = append(paths, filepath.Join(directory, name))
		}
	}
	return paths
}

func removePaths(paths []string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(path))
	}
	return err
}

// WriteFile atomically creates or replaces the file at path, and syncs it and
// its directory entry.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	return WriteStream(path, bytes.NewReader(data), mode)
}

// WriteStream is WriteFile for content that is not in one piece of memory.
func WriteStream(path string, content io.Reader, mode fs.FileMode) error {
	return WriteContent(path, mode, newCopier(content))
}

// WriteContent is WriteFile for the bytes that writeContent writes. After an error, path is unchanged.
func WriteContent(path string, mode fs.FileMode, writeContent func(io.WriteSeeker) error) error {
	if err := installFile(path, writeContent, mode, renameSynced); err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// WriteOwnedFile is WriteFile for a file that belongs to userID from the moment that it has its name.
func WriteOwnedFile(path string, data []byte, mode fs.FileMode, userID int) error {
	err := installFile(path, newCopier(bytes.NewReader(data)), mode, func(source, target string) error {
		if err := os.Lchown(source, userID, -1); err != nil {
			return err
		}
		return renameSynced(source, target)
	})
	if err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// CreateFile is like WriteFile, but fails with fs.ErrExist if path exists.
func CreateFile(path string, data []byte, mode fs.FileMode) error {
	err := installFile(path, newCopier(bytes.NewReader(data)), mode, func(source, target string) error {
		if err := syncPath(source); err != nil {
			return err
		}
		return os.Link(source, target)
	})
	if errors.Is(err, fs.ErrExist) {
		return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
	} else if err != nil {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// WriteUnsynced creates or replaces the file at path, atomically for readers. Power
// loss can damage it until the caller has passed path and its directory to SyncPaths.
func WriteUnsynced(path string, data []byte, mode fs.FileMode) error {
	return installFile(path, newCopier(bytes.NewReader(data)), mode, os.Rename)
}

// LinkOrCopy atomically creates or replaces target with the synced content of the
// file source, which must not change afterwards. It makes a hard link where it can,
// and otherwise a copy, as across file systems. The caller syncs target's directory.
func LinkOrCopy(source, target string) error {
	if os.Link(source, target) == nil {
		return syncPath(target)
	}
	file, err := os.Open(source)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return installFile(target, newCopier(file), info.Mode(), renameSynced)
}

func newCopier(content io.Reader) func(io.WriteSeeker) error {
	return func(file io.WriteSeeker) error {
		_, err := io.Copy(file, content)
		return err
	}
}

// installFile has writeContent fill a temporary file, and gives that the name path with install.
func installFile(path string, writeContent func(io.WriteSeeker) error, mode fs.FileMode, install func(source, target string) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+temporaryInfix+processToken)
	if err != nil {
		return &fs.PathError{Op: "create", Path: path, Err: errors.Unwrap(err)}
	}
	defer os.Remove(file.Name()) // The name no longer exists after a rename.
	if err := errors.Join(writeContent(file), file.Chmod(mode), file.Close()); err != nil {
		return err
	}
	return install(file.Name(), path)
}

func renameSynced(source, target string) error {
	if err := syncPath(source); err != nil {
		return err
	}
	return os.Rename(source, target)
}

// MakeDirectory creates the directory at path with any missing parents, and
// syncs each new directory entry.
func MakeDirectory(path string, mode fs.FileMode) error {
	path = filepath.Clean(path)
	if info, err := os.Stat(path); err == nil && info.IsDir() {
		return nil
	}
	parent := filepath.Dir(path)
	if parent != path {
		if err := MakeDirectory(parent, mode); err != nil {
			return err
		}
	}
	if err := os.MkdirAll(path, mode); err != nil {
		return err
	}
	return SyncDirectory(parent)
}

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(path string) error { return syncPath(path) }

// SyncPaths syncs files and directories concurrently, so that they share the file
// system's journal commits. It implies no order among them.
func SyncPaths(paths ...string) error {
	var syncs errgroup.Group
	for _, path := range paths {
		syncs.Go(func() error { return syncPath(path) })
	}
	return syncs.Wait()
}

func syncPath(path string) error {
	mode := os.O_RDONLY
	if runtime.GOOS == "windows" {
		// Windows syncs only a writable handle, and a directory has none. NTFS journals its entries.
		if info, err := os.Stat(path); err != nil || info.IsDir() {
			return err
		}
		mode = os.O_RDWR
	}
	file, err := os.OpenFile(path, mode, 0)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

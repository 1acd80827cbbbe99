// Package durable writes files and directories so that they survive power loss.
// After a crash a path holds either its previous content or all of the new content.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// WriteFile atomically creates or replaces the file at path, and syncs it and
// its directory entry.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	return installFile(path, data, mode, os.Rename)
}

// CreateFile is like WriteFile, but fails with fs.ErrExist if path exists.
func CreateFile(path string, data []byte, mode fs.FileMode) error {
	err := installFile(path, data, mode, os.Link)
	if errors.Is(err, fs.ErrExist) {
		return &fs.PathError{Op: "create", Path: path, Err: fs.ErrExist}
	}
	return err
}

// installFile syncs data to a temporary file and gives it the name path with install.
func installFile(path string, data []byte, mode fs.FileMode, install func(source, target string) error) error {
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, "."+filepath.Base(path)+".tmp-")
	if err != nil {
		return &fs.PathError{Op: "create", Path: path, Err: errors.Unwrap(err)}
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err == nil {
		err = install(file.Name(), path)
	}
	os.Remove(file.Name()) // The name no longer exists after a rename.
	if err != nil {
		return err
	}
	return SyncDirectory(directory)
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
func SyncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

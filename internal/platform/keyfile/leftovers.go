//go:build unix

package keyfile

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"

	"petrel.example/petrel/internal/platform/durable"
)

// EraseLeftovers removes and overwrites the temporary copies of the key files in paths that
// killed commands have left, also beside the target of a symbolic link.
func EraseLeftovers(paths ...string) (err error) {
	for _, path := range paths {
		err = errors.Join(err, eraseLeftoversOf(path))
		if target, linkErr := filepath.EvalSymlinks(path); linkErr == nil {
			err = errors.Join(err, eraseLeftoversOf(target))
		}
	}
	return err
}

func eraseLeftoversOf(path string) (err error) {
	for _, leftover := range durable.ListLeftoversOf(path) {
		err = errors.Join(err, eraseLeftover(leftover), durable.SyncDirectory(filepath.Dir(leftover)))
	}
	return err
}

// eraseLeftover overwrites only a file that has lost its last name. A leftover can be
// a second name of the key in use, and a running command may be about to install it.
func eraseLeftover(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return os.Remove(path) // It may belong to another user.
	}
	defer file.Close()
	var status syscall.Stat_t
	if err := errors.Join(os.Remove(path), syscall.Fstat(int(file.Fd()), &status)); err != nil || status.Nlink > 0 {
		return err
	}
	_, err = file.Write(make([]byte, maxFileSize))
	return errors.Join(err, file.Sync())
}

package store

import "golang.org/x/sys/unix"

// errDamagedMetadata is EIO, because macOS has no separate error for a damaged inode or directory.
const errDamagedMetadata = unix.EIO

func statOrigin(path string) (origin, error) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return origin{status.Ino, status.Btim.Nano(), status.Ctim.Nano()}, err
}

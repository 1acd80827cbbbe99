package store

import (
	"time"

	"golang.org/x/sys/unix"
)

// errDamagedMetadata is the error of ext4, XFS and Btrfs for a damaged inode or directory.
const errDamagedMetadata = unix.EUCLEAN

func statOrigin(path string) (origin, error) {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &status)
	return origin{status.Ino, convertToNanoseconds(status.Btime), convertToNanoseconds(status.Ctime)}, err
}

func convertToNanoseconds(timestamp unix.StatxTimestamp) int64 {
	return time.Unix(timestamp.Sec, int64(timestamp.Nsec)).UnixNano()
}

package store

import "golang.org/x/sys/unix"

func statOrigin(path string) (origin, error) {
	var status unix.Stat_t
	err := unix.Stat(path, &status)
	return origin{status.Ino, status.Btim.Nano(), status.Ctim.Nano()}, err
}

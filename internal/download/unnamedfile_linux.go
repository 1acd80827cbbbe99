package download

import (
	"os"

	"golang.org/x/sys/unix"
)

// createUnnamedFile creates a file that never has a name in directory, so that no kill can
// leave it behind. Some file systems do not support that.
func createUnnamedFile(directory string) (*os.File, error) {
	return os.OpenFile(directory, os.O_RDWR|unix.O_TMPFILE, 0o600)
}

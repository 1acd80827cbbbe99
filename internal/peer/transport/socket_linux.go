package transport

import "golang.org/x/sys/unix"

// countUnacknowledgedBytes returns the bytes written to a TCP socket that its peer has not acknowledged.
func countUnacknowledgedBytes(descriptor int) (int, error) {
	return unix.IoctlGetInt(descriptor, unix.SIOCOUTQ)
}

package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// countUnacknowledgedBytes returns the bytes written to a TCP socket that its peer has not acknowledged.
func countUnacknowledgedBytes(descriptor int) (int, error) {
	return unix.IoctlGetInt(descriptor, unix.SIOCOUTQ)
}

// getRoundTripTime returns the smoothed round-trip time of a TCP socket.
func getRoundTripTime(descriptor int) (time.Duration, error) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	return time.Duration(info.Rtt) * time.Microsecond, err
}

package transport

import (
	"time"

	"golang.org/x/sys/unix"
)

// countUnacknowledgedBytes returns the bytes in the send buffer of a TCP socket.
func countUnacknowledgedBytes(descriptor int) (int, error) {
	return unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
}

// getRoundTripTime returns the smoothed round-trip time of a TCP socket.
func getRoundTripTime(descriptor int) (time.Duration, error) {
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	return time.Duration(info.Srtt) * time.Millisecond, err
}

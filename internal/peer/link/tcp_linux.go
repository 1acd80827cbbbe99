package link

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// maxRTOMilliseconds is the lowest value of TCP_RTO_MAX_MS, which needs Linux 6.15.
const maxRTOMilliseconds = 1000

// LimitBackoff makes a TCP connection resume soon after a period of loss. Its retransmission timeout stays at most
// 1 s, and with under four packets in flight it doubles only from the seventh attempt on. A failure costs only time.
func LimitBackoff(connection syscall.Conn) {
	if raw, err := connection.SyscallConn(); err == nil {
		raw.Control(func(descriptor uintptr) {
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
			unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MAX_MS, maxRTOMilliseconds)
		})
	}
}

// HasRetransmitted reports whether a TCP connection has resent a packet, its handshake included.
func HasRetransmitted(connection syscall.Conn) (hasRetransmitted bool) {
	if raw, err := connection.SyscallConn(); err == nil {
		raw.Control(func(descriptor uintptr) {
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			hasRetransmitted = err == nil && info.Total_retrans > 0
		})
	}
	return hasRetransmitted
}

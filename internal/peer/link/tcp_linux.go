package link

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// maxRTOMilliseconds is the lowest value of TCP_RTO_MAX_MS, which needs Linux 6.15.
const maxRTOMilliseconds = 1000

const defaultMaxRTOMilliseconds = 120_000

// userTimeoutMilliseconds replaces the limit that Linux derives from TCP_RTO_MAX_MS, which
// would end a connection after 15 s of loss.
const userTimeoutMilliseconds = 120_000

// LimitBackoff makes a TCP connection resume soon after a period of loss. Its retransmission timeout stays at most
// 1 s, and with under four packets in flight it doubles only from the seventh attempt on. A failure costs only time.
func LimitBackoff(connection syscall.Conn) {
	setTCPOption(connection, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	setTCPOption(connection, unix.TCP_RTO_MAX_MS, maxRTOMilliseconds)
	setTCPOption(connection, unix.TCP_USER_TIMEOUT, userTimeoutMilliseconds)
}

// RestoreBackoff must precede the Close of a connection whose unsent data matters. Linux
// resets a closed connection as soon as its retransmission timeout has reached the maximum.
func RestoreBackoff(connection syscall.Conn) {
	setTCPOption(connection, unix.TCP_RTO_MAX_MS, defaultMaxRTOMilliseconds)
}

func setTCPOption(connection syscall.Conn, option, value int) {
	if raw, err := connection.SyscallConn(); err == nil {
		raw.Control(func(descriptor uintptr) { unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, option, value) })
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

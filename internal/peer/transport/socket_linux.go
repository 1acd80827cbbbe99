package transport

import (
	"cmp"

	"golang.org/x/sys/unix"
)

// getSendState estimates the selectively acknowledged bytes from their share of the segments.
func getSendState(descriptor int) (sendState, error) {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return sendState{}, err
	}
	bufferedSize, err := unix.IoctlGetInt(descriptor, unix.SIOCOUTQ)
	sentSize := int64(bufferedSize) - int64(info.Notsent_bytes)
	return sendState{int64(bufferedSize) - sentSize*int64(info.Sacked)/int64(max(info.Unacked, 1)), int64(info.Bytes_retrans)}, err
}

// setPacingRate limits a TCP socket to rate bytes a second, retransmissions included. 0 means no limit.
func setPacingRate(descriptor, rate int) {
	// A higher rate takes effect only after the pause that follows a segment, so that pause must be short.
	if segmentSize, err := unix.GetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_MAXSEG); err == nil && rate > 0 {
		rate = max(rate, 2*segmentSize)
	}
	unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_MAX_PACING_RATE, cmp.Or(rate, -1)) // A failure costs only time.
}

// restartBBR puts a TCP socket that uses BBR back into its startup phase, with its current
// congestion window. Otherwise BBR limits the window to four packets for over 200 ms in every
// 10 s, and paces a burst of frames at the rate of earlier ones. Both delay receipts.
func restartBBR(descriptor int) {
	if name, _ := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION); name == "bbr" {
		// Only a change of the algorithm resets it. Every process may choose Reno and the system's default.
		unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, name)
	}
}

// growReceiveBuffer lets the receive window of a TCP socket reach size bytes without waiting
// for autotuning, which takes several round trips. SO_RCVBUF would turn autotuning off, and has a
// lower limit. Linux keeps the buffer that it has grown for a low-water mark.
func growReceiveBuffer(descriptor, size int) {
	unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, size)
	unix.SetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
}

package transport

import "golang.org/x/sys/unix"

// countUnacknowledgedBytes returns the bytes in the send buffer of a TCP socket.
func countUnacknowledgedBytes(descriptor int) (int, error) {
	return unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
}

// countRetransmittedBytes returns 0. Without BBR, TCP itself yields to loss.
func countRetransmittedBytes(int) int64 { return 0 }

// setPacingRate does nothing, because no link counts as slow without countRetransmittedBytes.
func setPacingRate(int, int) {}

// restartBBR does nothing, because macOS has no BBR.
func restartBBR(int) {}

// growReceiveBuffer leaves the buffer to autotuning.
func growReceiveBuffer(int, int) {}

// setCork does nothing, because clearing TCP_NOPUSH need not send what it has held back.
func setCork(int, int) {}

package transport

import "golang.org/x/sys/unix"

// getSendState counts no retransmission. Without BBR, TCP itself yields to loss.
func getSendState(descriptor int) (sendState, error) {
	bufferedSize, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_NWRITE)
	return sendState{undeliveredSize: int64(bufferedSize)}, err
}

// setPacingRate does nothing, because only retransmissions lead to a pacing rate.
func setPacingRate(int, int) {}

// restartBBR does nothing, because macOS has no BBR.
func restartBBR(int) {}

// growReceiveBuffer leaves the buffer to autotuning.
func growReceiveBuffer(int, int) {}

package transport

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestRestartKeepsTheCongestionControlAlgorithm(t *testing.T) {
	for _, expected := range []string{"reno", "cubic", "bbr"} {
		descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer unix.Close(descriptor)
		if err := unix.SetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION, expected); err != nil {
			t.Logf("%s is unavailable: %v", expected, err)
			continue
		}
		restartBBR(descriptor)
		if actual, err := unix.GetsockoptString(descriptor, unix.IPPROTO_TCP, unix.TCP_CONGESTION); actual != expected {
			t.Errorf("algorithm %q and error %v, expected %q", actual, err, expected)
		}
	}
}

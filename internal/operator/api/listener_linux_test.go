package api

import (
	"io"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/peer/congestion"
	"petrel.example/petrel/internal/peer/link"
)

func TestRepliesCountAgainstTheLinkAndAreResentWithoutBackoff(t *testing.T) {
	scheduler := link.NewScheduler(link.Config{Self: 1, OperatorCount: 3, Measure: func() congestion.Measurement { return congestion.Measurement{} }})
	go scheduler.MeasureCapacity(t.Context())
	listener := meteredListener{cryptotest.Must(net.Listen("tcp", "127.0.0.1:0")), scheduler}
	defer listener.Close()
	client := cryptotest.Must(net.Dial("tcp", listener.Addr().String()))
	defer client.Close()
	go io.Copy(io.Discard, client)
	connection := cryptotest.Must(listener.Accept())
	defer connection.Close()

	cryptotest.Must(connection.(syscall.Conn).SyscallConn()).Control(func(descriptor uintptr) {
		if value, err := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS); value != 1 {
			t.Errorf("TCP_THIN_LINEAR_TIMEOUTS is %d with error %v, expected 1", value, err)
		}
	})
	if connection.(*meteredConnection).isRequestLate.Load() {
		t.Error("a handshake without loss counts as retransmitted")
	}
	connection.SetDeadline(time.Now().Add(10 * time.Second))
	for idleRate := scheduler.GetRates().Available; scheduler.GetRates().Available == idleRate; {
		if _, err := connection.Write(make([]byte, 1024)); err != nil {
			t.Fatalf("the available rate stays %g, expected less: %v", idleRate, err)
		}
	}
}

func TestRetransmittedHandshakeShortensOnlyTheFirstWait(t *testing.T) {
	connection := new(meteredConnection)
	connection.isRequestLate.Store(true)
	for _, expected := range []bool{true, false} {
		ctx, cancel := withReplyTimeout(withConnection(t.Context(), connection))
		if _, hasDeadline := ctx.Deadline(); hasDeadline != expected {
			t.Errorf("hasDeadline is %t, expected %t", hasDeadline, expected)
		}
		cancel()
	}
}

func TestClosedConnectionDeliversToAPausedReader(t *testing.T) {
	t.Parallel()
	listener := meteredListener{cryptotest.Must(net.Listen("tcp", "127.0.0.1:0")), link.NewScheduler(link.Config{Self: 1, OperatorCount: 3})}
	defer listener.Close()
	client := cryptotest.Must(net.Dial("tcp", listener.Addr().String()))
	defer client.Close()
	connection := cryptotest.Must(listener.Accept())
	connection.SetWriteDeadline(time.Now().Add(500 * time.Millisecond))
	writtenSize, _ := connection.Write(make([]byte, 1<<20))
	connection.Close()
	time.Sleep(4 * time.Second) // The pause under test.
	if size, err := io.Copy(io.Discard, client); err != nil || size != int64(writtenSize) {
		t.Errorf("read %d of %d bytes: %v", size, writtenSize, err)
	}
}

package transport

import (
	"net/http"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"petrel.example/petrel/internal/crypto/field/fieldtest"
	"petrel.example/petrel/internal/peer/link"
)

// Each request whose response the peer does not read holds a goroutine and a buffer.
func TestOpenRequestsOfOnePeerAreBounded(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, newConfigs(3))
	nodes[0].serveOwnIndex()
	nodes[0].Handle("GET /wait", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.NewResponseController(writer).Flush()
		<-request.Context().Done()
	}))
	for i := range maxPeerRequests + 1 {
		response, err := nodes[1].GetHTTPClient(1, i%BulkConnectionCount).Get(BaseURL + "/wait")
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		if isRefused := response.StatusCode == http.StatusTooManyRequests; isRefused != (i == maxPeerRequests) {
			t.Fatalf("request %d has status %d", i, response.StatusCode)
		}
	}
	if index, err := nodes[2].fetchPeerIndex(1); index != "1" {
		t.Errorf("another peer got the answer %q with error %v", index, err)
	}
}

// An option of Go's Multipath TCP listener does not reach the plain TCP connections that it accepts.
func TestBulkConnectionsBufferFewUnsentBytes(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, newConfigs(2))
	nodes[0].serveOwnIndex()
	if _, err := nodes[1].fetchPeerIndex(1); err != nil {
		t.Fatal(err)
	}
	p := nodes[0].peers[2]
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var limits []int
	for s := range p.sockets {
		raw, _ := s.Conn.(syscall.Conn).SyscallConn()
		raw.Control(func(descriptor uintptr) {
			limit, _ := unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
			limits = append(limits, limit)
		})
	}
	if !slices.Contains(limits, maxUnsentSize) {
		t.Errorf("the sockets have the limits %v, expected %d among them", limits, maxUnsentSize)
	}
}

// BenchmarkBulkRequests reports the CPU time of both ends, for a clock reading and for each KiB of a response.
func BenchmarkBulkRequests(b *testing.B) {
	const writeCount, writeSize = 16, 256 << 10
	nodes, data := startNodes(b, newConfigs(2)), make([]byte, writeSize)
	nodes[0].Handle("GET /zeros", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		link.GetFlow(request.Context()).Class = link.Control
		for range writeCount {
			writer.Write(data)
		}
	}))
	fieldtest.MeasureCPU(b, "clock", 1, func() { nodes[0].readClock(nodes[0].peers[2]) })
	buffer := make([]byte, writeSize)
	fieldtest.MeasureCPU(b, "download", writeCount*writeSize>>10, func() {
		response, err := nodes[1].Get(b.Context(), 1, 0, "/zeros")
		if err != nil {
			b.Fatal(err)
		}
		defer response.Body.Close()
		for err == nil {
			_, err = response.Body.Read(buffer)
		}
	})
}

package api_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"petrel.example/petrel/internal/crypto/contenthash"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/api/apitest"
)

const (
	largeFileSize = 16 << 20
	largeFilePath = "/v1/rounds/1/transcript/large.bin"
)

// pipeServer is a server on in-memory connections, so that its timeouts run in virtual time.
type pipeServer struct {
	*api.Server
	connections chan net.Conn
	closed      context.Context
	markClosed  context.CancelFunc
	clientHost  byte // The last byte of the address of new connections.
}

type addressedConnection struct {
	net.Conn
	address net.Addr
}

func (c addressedConnection) RemoteAddr() net.Addr { return c.address }

func (s *pipeServer) Accept() (net.Conn, error) {
	select {
	case connection := <-s.connections:
		return connection, nil
	case <-s.closed.Done():
		return nil, net.ErrClosed
	}
}

func (s *pipeServer) Close() error   { s.markClosed(); return nil }
func (s *pipeServer) Addr() net.Addr { return &net.TCPAddr{} }

func (s *pipeServer) openConnection() net.Conn {
	local, remote := net.Pipe()
	s.connections <- addressedConnection{remote, &net.TCPAddr{IP: net.IPv4(192, 0, 2, s.clientHost)}}
	return local
}

// sendText opens a connection, sends text and returns the incoming side.
func (s *pipeServer) sendText(text string) *bufio.Reader {
	local := s.openConnection()
	go io.WriteString(local, text)
	return bufio.NewReader(local)
}

// startRequest returns the response to a GET request without reading its body.
func (s *pipeServer) startRequest(t *testing.T, path string, expectedStatus int) *http.Response {
	t.Helper()
	response, err := http.ReadResponse(s.sendText(fmt.Sprintf("GET %s HTTP/1.1\r\nHost: test\r\n\r\n", path)), nil)
	if err != nil || response.StatusCode != expectedStatus {
		t.Fatalf("%s: response %v and error %v, expected status %d", path, response, err, expectedStatus)
	}
	return response
}

// idleBackend never publishes another round, and waits on no channel from outside virtual time.
type idleBackend struct {
	api.Backend
	disk chan struct{} // Held during GetRound.
}

func (idleBackend) WaitForRound(ctx context.Context, _ uint64) error {
	<-ctx.Done()
	return ctx.Err()
}

// runInVirtualTime calls test with a server that has the limits of config and one round with a large file.
func runInVirtualTime(t *testing.T, config api.Config, isMixing bool, test func(*testing.T, *pipeServer)) {
	cluster, _ := startOperator(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))
	cluster.PublishRound()
	cluster.SetFaults(apitest.Faults{IsMixing: isMixing, Transcript: fstest.MapFS{"large.bin": {Data: make([]byte, largeFileSize)}}})
	synctest.Test(t, func(t *testing.T) {
		config.Network, config.Backend = cluster.Network.Network, idleBackend{cluster.Servers[0].Config.Backend, make(chan struct{}, 1)}
		server := &pipeServer{Server: api.New(config), connections: make(chan net.Conn)}
		server.closed, server.markClosed = context.WithCancel(context.Background())
		go server.Serve(server)
		t.Cleanup(func() {
			server.Shutdown(t.Context())
			time.Sleep(time.Minute) // Lets the handlers' timers expire, in virtual time.
		})
		test(t, server)
	})
}

func expectElapsed(t *testing.T, start time.Time, minimum, maximum time.Duration) {
	t.Helper()
	if elapsed := time.Since(start); elapsed < minimum || elapsed > maximum {
		t.Errorf("took %v, expected %v to %v", elapsed, minimum, maximum)
	}
}

func TestSlowAndOversizedRequestsAreDisconnected(t *testing.T) {
	const post = "POST /v1/submissions/batch HTTP/1.1\r\nHost: test\r\n"
	runInVirtualTime(t, api.Config{}, false, func(t *testing.T, server *pipeServer) {
		for _, test := range []struct {
			request, expectedPrefix string
			expectedDelay           time.Duration
		}{
			{post, "", 5 * time.Second},
			{post + "Content-Length: 100\r\n\r\nAAAA", "HTTP/1.1 400", 20 * time.Second},
			{post + "Content-Length: 99999999999\r\n\r\n", "HTTP/1.1 413", 0},
			{post + "Transfer-Encoding: chunked\r\n\r\n400000\r\n" + strings.Repeat("A", 4<<20), "HTTP/1.1 413", 0},
			{post + "Padding: " + strings.Repeat("A", 64<<10), "HTTP/1.1 431", 0},
			{"GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n", "HTTP/1.1 200", time.Minute},
		} {
			start := time.Now()
			if reply, _ := io.ReadAll(server.sendText(test.request)); !strings.HasPrefix(string(reply), test.expectedPrefix) {
				t.Errorf("reply %.40q, expected %q", reply, test.expectedPrefix)
			}
			expectElapsed(t, start, test.expectedDelay, test.expectedDelay+time.Second)
		}
	})
}

func TestConnectionBeyondTheLimitEvictsIdleConnection(t *testing.T) {
	runInVirtualTime(t, api.Config{MaxConnections: 2}, false, func(t *testing.T, server *pipeServer) {
		start := time.Now()
		polling := server.sendText("GET /v1/rounds/2?wait=3s HTTP/1.1\r\nHost: test\r\n\r\n")
		idle := server.sendText("GET /healthz HTTP/1.1\r\nHost: test\r\n\r\n")
		idle.Peek(1)
		synctest.Wait()
		server.startRequest(t, "/healthz", http.StatusOK)
		io.ReadAll(idle)
		expectElapsed(t, start, 0, 0)
		if _, err := http.ReadResponse(polling, nil); err != nil {
			t.Errorf("the long poll was evicted: %v", err)
		}
	})
}

func TestOneByteRangeIsChargedAsOneChunk(t *testing.T) {
	const requestCount = 100
	// Each pool gets one chunk a second, after a burst of less than six.
	runInVirtualTime(t, api.Config{DownloadBytesPerSecond: 2 * contenthash.ChunkSize}, false, func(t *testing.T, server *pipeServer) {
		defer expectElapsed(t, time.Now(), (requestCount-7)*time.Second, requestCount*time.Second)
		replies := server.sendText(strings.Repeat("GET "+largeFilePath+" HTTP/1.1\r\nHost: test\r\nRange: bytes=0-0\r\n\r\n", requestCount))
		for range requestCount {
			response, err := http.ReadResponse(replies, nil)
			if err != nil || response.StatusCode != http.StatusPartialContent {
				t.Fatalf("response %v and error %v, expected status 206", response, err)
			}
			response.Body.Close()
		}
	})
}

func TestDownloadsShareOneRateThatDropsWhileMixing(t *testing.T) {
	// Each pool gets one file a second, and four clients download it.
	for isMixing, expectedDuration := range map[bool]time.Duration{false: 4 * time.Second, true: 32 * time.Second} {
		runInVirtualTime(t, api.Config{DownloadBytesPerSecond: 2 * largeFileSize}, isMixing, func(t *testing.T, server *pipeServer) {
			defer expectElapsed(t, time.Now(), expectedDuration-100*time.Millisecond, expectedDuration)
			var downloads sync.WaitGroup
			for range 4 {
				response := server.startRequest(t, largeFilePath, http.StatusOK)
				downloads.Go(func() { io.Copy(io.Discard, response.Body) })
			}
			downloads.Wait()
		})
	}
}

func TestStalledAuditorsBlockNoOutputsAndAreDropped(t *testing.T) {
	runInVirtualTime(t, api.Config{}, false, func(t *testing.T, server *pipeServer) {
		// Each client gets half of the free slots, until none is free.
		for freeCount := api.MaxDownloadsPerPool; freeCount > 0; freeCount /= 2 {
			for range (freeCount + 1) / 2 {
				server.startRequest(t, largeFilePath, http.StatusOK)
			}
			server.startRequest(t, largeFilePath, http.StatusTooManyRequests)
			server.clientHost++
		}
		server.startRequest(t, largeFilePath, http.StatusTooManyRequests)
		server.startRequest(t, "/v1/rounds/1/outputs", http.StatusOK)
		time.Sleep(21 * time.Second)
		server.startRequest(t, largeFilePath, http.StatusOK)
	})
}

func TestLongPollIsCappedAndEndsAtShutdown(t *testing.T) {
	runInVirtualTime(t, api.Config{}, false, func(t *testing.T, server *pipeServer) {
		start := time.Now()
		server.startRequest(t, "/v1/rounds/2?wait=60s", http.StatusNotFound)
		expectElapsed(t, start, 50*time.Second, 50*time.Second)
		time.AfterFunc(time.Second, func() { server.Shutdown(t.Context()) })
		server.startRequest(t, "/v1/rounds/2?wait=30s", http.StatusNotFound)
		expectElapsed(t, start, 51*time.Second, 51*time.Second)
	})
}

func TestServeOverTLSWithoutMultiplexing(t *testing.T) {
	cluster, _ := startOperator(t)
	certificateSource := httptest.NewUnstartedServer(nil)
	certificateSource.EnableHTTP2 = true // Its client then offers HTTP/2.
	certificateSource.StartTLS()
	defer certificateSource.Close()
	config := cluster.Servers[0].Config
	config.TLS = &tls.Config{Certificates: certificateSource.TLS.Certificates}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := api.New(config)
	go server.Serve(listener)
	defer server.Shutdown(t.Context())
	response, err := certificateSource.Client().Get("https://" + listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK || response.ProtoMajor != 1 {
		t.Errorf("status %d over %s, expected 200 over HTTP/1.1", response.StatusCode, response.Proto)
	}
}

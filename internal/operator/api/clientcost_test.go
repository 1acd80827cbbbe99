package api_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/testing/knownbug"
)

func (s *pipeServer) postBody(path string, announcedSize int, body string) (status int) {
	response, err := http.ReadResponse(s.sendText(fmt.Sprintf("POST %s HTTP/1.1\r\nHost: test\r\nContent-Length: %d\r\n\r\n%s", path, announcedSize, body)), nil)
	if err != nil {
		return 0
	}
	return response.StatusCode
}

func TestShortBatchLinesCostAsMuchAsValidOnes(t *testing.T) {
	runInVirtualTime(t, api.Config{}, false, func(t *testing.T, server *pipeServer) {
		body, counts := strings.Repeat("AAAA\n", wire.MaxBatchCount), map[int]int{}
		for range 50 {
			counts[server.postBody("/v1/submissions/batch", len(body), body)]++
		}
		server.clientHost++
		if status := server.postBody("/v1/submissions/batch", len(body), body); counts[200] != 46 || counts[429] != 4 || status != 200 {
			t.Errorf("statuses %v for unread batches, and %d for another client", counts, status)
		}
	})
}

func TestStalledOversizedBodyIsRefusedAtOnce(t *testing.T) {
	runInVirtualTime(t, api.Config{}, false, func(t *testing.T, server *pipeServer) {
		defer expectElapsed(t, time.Now(), 0, 0)
		if status := server.postBody("/v1/submissions", 5000, "AAAA"); status != http.StatusRequestEntityTooLarge {
			t.Errorf("status %d, expected 413", status)
		}
	})
}

func TestStalledReaderOfTheExplorerIsDisconnected(t *testing.T) {
	runInVirtualTime(t, api.Config{}, false, func(t *testing.T, server *pipeServer) {
		reply := server.sendText(formatRequest("/"))
		time.Sleep(21 * time.Second)
		if _, err := reply.ReadByte(); err == nil {
			t.Error("the connection is open after 21 s")
		}
	})
}

func TestLongPollOutlastsAHalfClose(t *testing.T) {
	cluster, _ := startOperator(t)
	server, listener := api.New(cluster.Servers[0].Config), cryptotest.Must(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(listener)
	defer server.Shutdown(t.Context())
	connection := cryptotest.Must(net.Dial("tcp", listener.Addr().String()))
	defer connection.Close()
	defer expectElapsed(t, time.Now(), 500*time.Millisecond, time.Minute)
	io.WriteString(connection, formatRequest("/v1/rounds/1?wait=500ms"))
	connection.(*net.TCPConn).CloseWrite()
	if response, err := http.ReadResponse(bufio.NewReader(connection), nil); err != nil || response.StatusCode != http.StatusNotFound {
		t.Errorf("response %v and error %v, expected status 404", response, err)
	}
}

// unackedBackend gets no acks, and refuses a submission when its context ends.
type unackedBackend struct{ api.Backend }

func (unackedBackend) Submit(ctx context.Context, _ [][]byte) []wire.SubmitResult {
	<-ctx.Done()
	return []wire.SubmitResult{{Problem: wire.NewProblem(wire.CodeOverloaded, "no acks")}}
}

// measureReplyTime returns when the reply to a submission comes whose body arrives after uploadTime.
func measureReplyTime(t *testing.T, uploadTime time.Duration) (elapsed time.Duration) {
	cluster, _ := startOperator(t)
	submission := cluster.GenerateSubmissions(1, 1)[0]
	synctest.Test(t, func(t *testing.T) {
		body, upload := io.Pipe()
		start, server := time.Now(), api.New(api.Config{Network: cluster.Network.Network, Backend: unackedBackend{}})
		time.AfterFunc(uploadTime, func() { io.Copy(upload, bytes.NewReader(submission[:])); upload.Close() })
		server.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/v1/submissions", body))
		elapsed = time.Since(start)
	})
	return elapsed
}

func TestClientOnASlowLinkIsAnsweredWithinThreeSeconds(t *testing.T) {
	for _, uploadTime := range []time.Duration{0, time.Second, 1900 * time.Millisecond, 10 * time.Second} {
		limit := 3 * time.Second
		if uploadTime > limit {
			limit += uploadTime
		}
		if elapsed := measureReplyTime(t, uploadTime); elapsed > limit || elapsed < uploadTime+time.Second {
			t.Errorf("reply after %v for a body after %v, expected a wait of 1 s for acks and a reply within %v", elapsed, uploadTime, limit)
		}
	}
}

func TestClientOnAStalledLinkIsAnsweredWithinThreeSeconds(t *testing.T) {
	var violation error
	if elapsed := measureReplyTime(t, 3*time.Second); elapsed > 3*time.Second {
		violation = fmt.Errorf("the reply came %v after the start of the request", elapsed)
	}
	knownbug.ExpectFailure(t, "replies-over-three-seconds", "the reply came", violation)
}

func TestSuffixRangeOfNoBytes(t *testing.T) {
	cluster, url := startOperator(t)
	cluster.AddSubmissions(cluster.GenerateSubmissions(1, 1))
	cluster.PublishRound()
	if result := sendRequest(t, http.MethodGet, url+"/v1/rounds/1/outputs", nil, "Range", "bytes=-0"); result.StatusCode != http.StatusRequestedRangeNotSatisfiable {
		t.Errorf("status %d, expected 416", result.StatusCode)
	}
}

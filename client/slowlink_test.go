package client_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/operator/api/apitest"
)

// slowDownlink is a transport whose response bodies share one rate limit.
type slowDownlink struct {
	transport    http.Transport
	limiter      *rate.Limiter
	receivedSize atomic.Int64
}

type slowBody struct {
	io.ReadCloser
	link *slowDownlink
}

func (l *slowDownlink) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := l.transport.RoundTrip(request)
	if err == nil {
		response.Body = slowBody{response.Body, l}
	}
	return response, err
}

func (b slowBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer[:min(len(buffer), b.link.limiter.Burst())])
	b.link.receivedSize.Add(int64(size))
	time.Sleep(b.link.limiter.ReserveN(time.Now(), size).Delay())
	return size, err
}

func TestSlowDownlinkCarriesATranscriptOnce(t *testing.T) {
	t.Parallel()
	cluster := apitest.Start(t, 5)
	header := publishSubmissions(cluster, 1, 1000).Header.Header
	// The download takes about 7 s, and the timeout of an offer is 3.5 s.
	link := &slowDownlink{limiter: rate.NewLimiter(256<<10, 1<<10)}
	c := newClient(t, cluster, client.Options{Transport: link, HedgeDelay: 100 * time.Millisecond})
	transcript := requireValue(c.Transcripts().VerifyRound(t.Context(), header, client.ExportOptions{}))
	defer transcript.Close()
	if size := link.receivedSize.Load(); size > transcript.ByteCount*3/2 {
		t.Errorf("received %d bytes for a transcript of %d", size, transcript.ByteCount)
	}
}

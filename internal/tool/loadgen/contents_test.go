package loadgen

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/netview"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/internal/platform/retry"
)

func TestDownloadTimesOutOnlyWithoutProgress(t *testing.T) {
	const timeout = 2 * time.Second
	for name, test := range map[string]struct {
		stalledCount  int64
		serviceTime   time.Duration
		expectedError string
	}{
		"slow operators":       {serviceTime: timeout * 3 / 2},
		"one stalled operator": {stalledCount: 1},
		"stalled operators":    {stalledCount: 100, expectedError: "no progress"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := apitest.Start(t, 3)
			cluster.AddSubmissions(cluster.GenerateSubmissions(1, 4))
			cluster.PublishRound()
			var requestCount atomic.Int64
			intercept := func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
				if !strings.HasSuffix(request.URL.Path, "/outputs") {
					honest.ServeHTTP(writer, request)
					return
				}
				if requestCount.Add(1) <= test.stalledCount {
					<-request.Context().Done()
					return
				}
				const chunkCount = 16
				response := httptest.NewRecorder()
				honest.ServeHTTP(response, request)
				writer.Header().Set("Content-Type", "application/octet-stream")
				for chunk := range slices.Chunk(response.Body.Bytes(), response.Body.Len()/chunkCount) {
					retry.Sleep(request.Context(), test.serviceTime/chunkCount)
					writer.Write(chunk)
					http.NewResponseController(writer).Flush()
				}
			}
			cluster.SetFaults(apitest.Faults{Intercept: intercept}, 1, 2, 3)
			network := cluster.Network.Network
			g := &generator{Config: Config{Network: network, Timeout: timeout, Progress: io.Discard},
				httpClient: fetch.NewHTTPClient(fetch.NewTransport()),
				clients:    []*client.Client{client.New(network, client.Options{})}}
			g.roster = failover.NewRosters(netview.New(network), g.httpClient,
				failover.Options{HedgeDelay: time.Hour, RetryTimeout: time.Hour}).GetActive() // As for a large list.
			g.history = NewHistory(network)
			defer g.history.Close()
			g.history.Publications[1] = []PublicationRecord{{}}
			err := g.recordContents(t.Context(), 1)
			isComplete := test.expectedError == ""
			if (err == nil) != isComplete || g.history.HasContents(1) != isComplete ||
				err != nil && !strings.Contains(err.Error(), test.expectedError) {
				t.Errorf("error %v, expected %q", err, test.expectedError)
			}
		})
	}
}

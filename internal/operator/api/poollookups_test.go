package api_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync"
	"sync/atomic"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/protocol"
)

type lookupWorker struct {
	api.WorkerBackend
	layout *pool.Layout
}

func (w lookupWorker) GetLayout() *pool.Layout { return w.layout }

// A worker's response is the coordinator's. It uses the coordinator's API only if the call cannot answer at once.
func TestWorkerAnswersLookupsLikeItsCoordinator(t *testing.T) {
	backend := newDiskBackend(t, 5000)
	backend.roundCount = 40
	coordinator := backend.newServer()
	var proxiedCount atomic.Int64
	coordinatorAPI := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		proxiedCount.Add(1)
		coordinator.ServeHTTP(writer, request)
	}))
	defer coordinatorAPI.Close()
	ctx, endLayout := context.WithCancel(t.Context())
	defer endLayout()
	layout, workerLayouts := pool.NewLocalLayouts(ctx, pool.Endpoint{Address: "worker:1", Weight: 1})
	api.ServeWorkerLookups(layout, func() *api.Server { return coordinator })
	config, coordinatorURL := api.Config{Network: backend.cluster.Network.Network}, cryptotest.Must(url.Parse(coordinatorAPI.URL))
	worker := api.NewWorkerServer(config, lookupWorker{layout: workerLayouts[0]}, coordinatorURL)
	defer worker.Shutdown(t.Context())

	checkLookups := func(name string, expectedProxiedCount int, ids ...protocol.SubmissionID) {
		t.Helper()
		proxiedCount.Store(0)
		var lookups sync.WaitGroup
		for _, id := range ids {
			lookups.Go(func() {
				actual, expected := serveLookup(worker, id), serveLookup(coordinator, id)
				if actual.Code != http.StatusOK || actual.Body.String() != expected.Body.String() {
					t.Errorf("%s: status %d with %s, expected %s", name, actual.Code, actual.Body, expected.Body)
				}
			})
		}
		lookups.Wait()
		if count := int(proxiedCount.Load()); count != expectedProxiedCount {
			t.Errorf("%s: %d lookups were proxied, expected %d", name, count, expectedProxiedCount)
		}
	}
	expired := protocol.SubmissionID{Label: 39, Hash: protocol.Hash{7}}
	checkLookups("without an index", 1, expired)
	checkLookups("expired or unknown", 0, expired, protocol.SubmissionID{Label: 40}, protocol.SubmissionID{Label: 41})
	checkLookups("in an old round", 2, backend.ids[:2]...)
	backend.roundCount = 2
	checkLookups("published or absent", 0, append(backend.ids[:1500:1500], protocol.SubmissionID{Label: 1, Hash: protocol.Hash{7}})...)
	endLayout()
	checkLookups("after the layout", 1, backend.ids[0])
}

package api_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/operator/api"
	"petrel.example/petrel/internal/operator/api/apitest"
	"petrel.example/petrel/protocol"
)

func TestEndedNetworkIsServedWithoutPeers(t *testing.T) {
	cluster, url := startOperator(t)
	cluster.StartSuccessor(t)
	cluster.SetFaults(apitest.Faults{State: wire.StateRecovering})
	for _, path := range []string{"/v1/rounds/latest", "/v1/amendments"} {
		if result := sendRequest(t, http.MethodGet, url+path, nil); result.StatusCode != http.StatusOK {
			t.Errorf("%s has status %d, expected 200", path, result.StatusCode)
		}
	}
	expectProblem(t, sendRequest(t, http.MethodGet, fmt.Sprint(url, "/v1/rounds/", cluster.Servers[0].Config.Backend.GetLatestRound()+1), nil), 404, wire.CodeNotFound)
}

// hashingBackend opens one transcript file at a time, in hashingTime.
type hashingBackend struct {
	api.Backend
	turn chan struct{}
}

const hashingTime = time.Second

func (b hashingBackend) OpenTranscriptFile(round uint64, name string) (api.File, error) {
	b.turn <- struct{}{}
	time.Sleep(hashingTime)
	<-b.turn
	return b.Backend.OpenTranscriptFile(round, name)
}

func TestOneClientCannotFillTheQueueForHashing(t *testing.T) {
	const requestCount = 10
	cluster, _ := startOperator(t)
	cluster.PublishRound()
	synctest.Test(t, func(t *testing.T) {
		server := api.New(api.Config{Network: cluster.Network.Network, Backend: hashingBackend{cluster.Servers[0].Config.Backend, make(chan struct{}, 1)}})
		download := func(address string) {
			request, response := httptest.NewRequest(http.MethodGet, "/v1/rounds/1/transcript/"+protocol.ManifestFile, nil), httptest.NewRecorder()
			request.RemoteAddr = address
			if server.ServeHTTP(response, request); response.Code != http.StatusOK {
				t.Errorf("%s has status %d, expected 200", address, response.Code)
			}
		}
		for range requestCount {
			go download("192.0.2.1:1")
		}
		synctest.Wait()
		start := time.Now()
		download("192.0.2.2:1")
		expectElapsed(t, start, hashingTime, 3*hashingTime)
		time.Sleep(time.Minute)
	})
}

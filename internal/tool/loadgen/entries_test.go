package loadgen

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/protocol"
)

func TestEntriesTakeTheRequestsThatGrowWithARound(t *testing.T) {
	startServer := func(name string) *httptest.Server {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			io.WriteString(response, name+request.URL.RequestURI())
		}))
		t.Cleanup(server.Close)
		return server
	}
	coordinator, worker, network := startServer("coordinator"), startServer("worker"), new(protocol.Network)
	network.Operators = []protocol.Operator{{Index: 1, APIURL: coordinator.URL}}
	client := &http.Client{Transport: Entries{1: {worker.Listener.Addr().String()}}.NewTransport(network)}
	for path, expected := range map[string]string{
		"/v1/rounds/7": "coordinator", "/v1/submissions/ab": "worker",
		"/v1/rounds/7/inputs": "worker", "/v1/rounds/7/outputs?encoding=binary": "worker",
	} {
		response := cryptotest.Must(client.Get(coordinator.URL + path))
		if body := string(cryptotest.Must(io.ReadAll(response.Body))); body != expected+path {
			t.Errorf("the request reached %s, expected %s", body, expected+path)
		}
		response.Body.Close()
	}
}

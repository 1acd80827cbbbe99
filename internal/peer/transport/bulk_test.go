package transport

import (
	"net/http"
	"testing"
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

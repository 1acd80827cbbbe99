package loadgen

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/client"
)

func TestWarmConnectionsAreOpenBeforeTheBurst(t *testing.T) {
	const expectedCount = 20
	var openCount atomic.Int64
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		openCount.Add(map[http.ConnState]int64{http.StateNew: 1, http.StateClosed: -1}[state])
	}
	server.Start()
	defer server.Close()
	network, entries := getTestNetwork(), Entries{}
	for _, operator := range network.Operators {
		entries[operator.Index] = []string{server.Listener.Addr().String()}
	}
	label, burstStart := network.OpenRound(time.Now())+1, time.Now().Add(2*warmUpMargin)
	workload := Workload{WarmConnectionCount: expectedCount, CutoffMargin: network.Cutoff(label).Sub(burstStart)}
	g := &generator{Config: Config{Network: network, Workload: workload}}
	g.clients = []*client.Client{client.New(network, client.Options{Transport: entries.NewTransport(network)})}
	g.openConnections(t.Context(), label)
	if openCount.Load() != expectedCount {
		t.Errorf("%d connections are open, expected %d", openCount.Load(), expectedCount)
	}
}

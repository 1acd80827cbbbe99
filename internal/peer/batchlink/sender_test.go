package batchlink

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"petrel.example/petrel/internal/peer/bulk"
	"petrel.example/petrel/internal/pool"
)

const streamName = "stream"

// testPeer is a peer's coordinator and workers. It implements bulk.EndpointClient.
type testPeer struct {
	server bulk.Server

	mutex       sync.Mutex
	frameCounts map[string]int // By address.
	isRefusing  map[string]bool
	slowAddress string
}

func (p *testPeer) ListPeers() []int            { return []int{2} }
func (p *testPeer) SetMainEndpoint(int, string) {}

func (p *testPeer) takeFrame(address string, frame []byte) bool {
	if address != "" && address == p.slowAddress {
		time.Sleep(time.Second / 2)
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if !p.isRefusing[address] && len(frame) > 0 {
		p.frameCounts[address]++
	}
	return !p.isRefusing[address]
}

func (p *testPeer) SendToEndpoint(_ context.Context, method string, _ int, address string, _ int, path string, body io.Reader) (*http.Response, error) {
	mux, response := http.NewServeMux(), httptest.NewRecorder()
	mux.Handle(bulk.Pattern, &p.server)
	mux.Handle(Pattern, NewHandler(func(_ int, frame []byte) bool { return p.takeFrame(address, frame) }))
	mux.ServeHTTP(response, httptest.NewRequest(method, path, body))
	return response.Result(), nil
}

func (p *testPeer) announce(addresses ...string) *pool.Layout {
	announcement := pool.Announcement{ID: pool.NewLayoutID()}
	for _, address := range addresses {
		announcement.Endpoints = append(announcement.Endpoints, pool.Endpoint{Address: address, Weight: 1})
	}
	layout := &pool.Layout{Announcement: announcement}
	p.server.AnnounceLayout(layout)
	return layout
}

// Every frame arrives once, whichever endpoints the peer has and whichever of them work.
func TestFramesFollowThePeersLayout(t *testing.T) {
	for _, coordinator := range []string{streamName, ""} {
		synctest.Test(t, func(t *testing.T) {
			p := &testPeer{isRefusing: map[string]bool{}}
			var sendOnStream func(int, []byte)
			if coordinator == streamName {
				sendOnStream = func(_ int, frame []byte) { p.takeFrame(streamName, frame) }
			}
			sender := NewSender(p, nil, sendOnStream)
			defer sender.Close()
			check := func(expected map[string]int) {
				t.Helper()
				p.frameCounts = map[string]int{}
				for range 9 {
					sender.Broadcast([]byte{1})
					synctest.Wait()
				}
				for address, count := range expected {
					if p.frameCounts[address] != count {
						t.Errorf("frames %v, expected %v", p.frameCounts, expected)
					}
				}
				time.Sleep(refreshInterval)
			}
			p.announce("")
			check(map[string]int{coordinator: 9})
			p.announce("a:1", "b:1")
			check(map[string]int{coordinator: 1, "a:1": 4, "b:1": 4})
			time.Sleep(maxRouteAge)
			check(map[string]int{coordinator: 1, "a:1": 4, "b:1": 4})
			p.isRefusing["a:1"], p.isRefusing["b:1"] = true, true
			check(map[string]int{coordinator: 9})
			p.announce("b:1", "c:1")
			check(map[string]int{coordinator: 9})
			p.announce("c:1")
			check(map[string]int{coordinator: 1, "c:1": 8})
		})
	}
}

func TestFramesFollowTheWeightsAndAvoidABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &testPeer{frameCounts: map[string]int{}}
		layout := p.announce("a:1", "b:1")
		sender := NewSender(p, nil, nil)
		defer sender.Close()
		go sender.MaintainRoutes()
		countFrames := func() int {
			time.Sleep(maxRouteAge)
			synctest.Wait()
			clear(p.frameCounts)
			for range 100 {
				sender.Broadcast([]byte{1})
				synctest.Wait()
			}
			time.Sleep(time.Second)
			synctest.Wait()
			return p.frameCounts["a:1"]
		}
		layout.SetBalance(pool.Balance{Weights: pool.NewWeights([]int{1, 4})})
		if count := countFrames(); count < 19 || count > 21 {
			t.Errorf("the worker with a fifth of the weight got %d of 100 frames", count)
		}
		layout.SetBalance(pool.Balance{})
		synctest.Wait()
		p.slowAddress = "a:1"
		if count := countFrames(); count > 15 {
			t.Errorf("the worker that took no frame was sent %d of 100, expected at most 15", count)
		}
	})
}

func TestMaintainedRoutesCarryTheFirstFrames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := &testPeer{frameCounts: map[string]int{}}
		p.announce("a:1")
		sender := NewSender(p, nil, nil)
		defer sender.Close()
		go sender.MaintainRoutes()
		for _, address := range []string{"a:1", "b:1"} {
			p.announce(address)
			time.Sleep(10 * maxRouteAge)
			sender.Broadcast([]byte{1})
			synctest.Wait()
			if p.frameCounts[address] != 1 {
				t.Errorf("frames %v, expected one at %s", p.frameCounts, address)
			}
		}
	})
}

package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"time"
)

// maxCachedEndpoints is twice what an operator may announce, so that a new layout evicts none of its own endpoints.
const maxCachedEndpoints = 128

// maxEndpointDials bounds the unfinished dials of one operator's endpoints. A dial outlives its request,
// so a peer that keeps announcing silent addresses could otherwise exhaust the file descriptors.
const maxEndpointDials = 64

// endpoint holds the connections to one worker of a peer.
type endpoint struct {
	address string
	clients [BulkConnectionCount]*http.Client
	// cancelDials ends the running and the waiting dials.
	cancelDials context.CancelFunc
	usedAt      time.Time // peer.mutex guards it.
}

// ListPeers returns the roster indexes of the other operators.
func (t *Transport) ListPeers() []int { return slices.Sorted(maps.Keys(t.peers)) }

// SendToEndpoint sends a request for path on one connection to the worker of the peer index that listens
// at address, or to its coordinator if address is empty. body, which may be nil, bypasses the scheduler.
func (t *Transport) SendToEndpoint(
	ctx context.Context, method string, index int, address string, connection int, path string, body io.Reader,
) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, BaseURL+path, body)
	if err != nil {
		return nil, err
	}
	t.setMaxRate(request)
	if address == "" {
		return t.GetHTTPClient(index, connection).Do(request)
	}
	return t.openEndpoint(t.peers[index], address).clients[connection].Do(request)
}

// SetMainEndpoint names the endpoint of the peer index with which this worker exchanges the most bytes.
// The scheduler then measures that path. A coordinator always measures the path of its streams.
func (t *Transport) SetMainEndpoint(index int, address string) {
	if t.isWorker() {
		t.peers[index].updateStatus(func(status *PeerStatus) { status.mainEndpoint = address })
	}
}

// openEndpoint returns the endpoint of p at address. A new one may replace the least recently used.
func (t *Transport) openEndpoint(p *peer, address string) *endpoint {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.endpoints[address] == nil {
		if len(p.endpoints) == maxCachedEndpoints {
			compareUse := func(a, b *endpoint) int { return a.usedAt.Compare(b.usedAt) }
			oldest := slices.MinFunc(slices.Collect(maps.Values(p.endpoints)), compareUse)
			delete(p.endpoints, oldest.address)
			oldest.cancelDials()
			for _, client := range oldest.clients {
				go client.CloseIdleConnections() // Closing a socket takes the mutex.
			}
		}
		p.endpoints[address] = t.newEndpoint(p, address)
	}
	p.endpoints[address].usedAt = time.Now()
	return p.endpoints[address]
}

func (t *Transport) newEndpoint(p *peer, address string) *endpoint {
	// With a dialer of its own, the answers for a peer's host names are evicted with its endpoints.
	dialContext, cancelDials := context.WithCancel(t.context)
	e, dialer := &endpoint{address: address, cancelDials: cancelDials}, newHostDialer()
	dialer.lookupHost = func(ctx context.Context, host string) ([]string, error) {
		return t.lookupEndpoint(ctx, p, host)
	}
	for connection := range e.clients {
		e.clients[connection] = newHTTPClient(connection, func() (*tls.Conn, error) {
			if err := p.endpointDials.Acquire(dialContext, 1); err != nil {
				return nil, err
			}
			defer p.endpointDials.Release(1)
			dialed, err := t.dialProcess(dialContext, dialer, p, bulkProtocol, address, true)
			if err != nil && dialContext.Err() == nil {
				p.endpointWarnings.Do(func() {
					t.config.Logger.Warn("a peer's worker is unreachable", "peer", p.index, "address", address, "error", err)
				})
			}
			return dialed, err
		})
	}
	return e
}

// lookupEndpoint returns the IP addresses of host at which a worker of p may be dialled. A peer chooses
// host freely, and could otherwise make this machine connect to the services of its own network.
func (t *Transport) lookupEndpoint(ctx context.Context, p *peer, host string) ([]string, error) {
	resolved, err := t.dialer.lookupHost(ctx, host)
	if err != nil {
		return nil, err
	}
	allowed := slices.DeleteFunc(slices.Clone(resolved), func(text string) bool {
		address, err := netip.ParseAddr(text)
		return err != nil || !t.isEndpointAllowed(ctx, p, address.Unmap())
	})
	if len(allowed) == 0 {
		return nil, fmt.Errorf("endpoint host %q of operator %d has the addresses %v: %w",
			host, p.index, resolved, errOutsideRanges)
	}
	return allowed, nil
}

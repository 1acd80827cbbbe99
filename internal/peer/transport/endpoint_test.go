package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"petrel.example/petrel/internal/crypto/cryptotest"
)

// The liar announces new endpoints for each download. Their dials stall in name resolution, so none is connected.
func TestLiarsEndpointsHoldFewUnfinishedDials(t *testing.T) {
	const endpointCount = 4 * maxCachedEndpoints
	configs := newConfigs(3)
	configs[0].Roster[2].Address = "127.0.0.1:1"
	victim, lastHosts := listenNode(t, configs[0]), make(chan string, endpointCount)
	var runningCount atomic.Int64
	victim.dialer.lookupHost = func(ctx context.Context, host string) ([]string, error) {
		if !strings.HasSuffix(host, ".test") {
			return []string{host}, nil
		}
		defer runningCount.Add(-1)
		if count := runningCount.Add(1); count == maxEndpointDials+1 {
			t.Errorf("%d dials are running", count)
		} else if strings.HasSuffix(host, ".last.test") {
			lastHosts <- host
		}
		<-ctx.Done()
		return nil, ctx.Err()
	}
	for index := range endpointCount {
		address := fmt.Sprintf("%d.evicted.test:1", index)
		if index >= endpointCount-maxCachedEndpoints {
			address = fmt.Sprintf("%d.last.test:1", index)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		victim.fetchRequester(ctx, 2, address)
		cancel()
	}
	go victim.fetchRequester(t.Context(), 2, fmt.Sprintf("%d.last.test:1", endpointCount-1))
	receiveValue(t, lastHosts) // The dials of evicted endpoints have made room.
	honest := startWorker(t, newWorkerConfig(configs[2]), nil)
	if requester, err := victim.fetchRequester(t.Context(), 3, honest.GetListenAddress()); requester != "1" {
		t.Errorf("requester %q with error %v, expected an answer from another operator's worker", requester, err)
	}
}

func TestUnreachableEndpointsOfOnePeerAreLoggedOnce(t *testing.T) {
	var log bytes.Buffer
	config := newConfigs(2)[0]
	config.Logger = slog.New(slog.NewTextHandler(&log, nil))
	n := listenNode(t, config)
	n.dialer.lookupHost = func(context.Context, string) ([]string, error) { return nil, errors.New("no such host") }
	for _, address := range []string{"first.test:1", "second.test:1"} {
		if _, err := n.fetchRequester(t.Context(), 2, address); err == nil {
			t.Fatalf("%s has answered", address)
		}
	}
	const expected = `msg="a peer's worker is unreachable" peer=2 address=first.test:1 error="dial tcp: no such host"` + "\n"
	if text := log.String(); strings.Count(text, "\n") != 1 || !strings.HasSuffix(text, expected) {
		t.Errorf("log %q, expected one line that ends with %q", text, expected)
	}
}

// The third operator would count such a connection against the dialler's limit.
func TestDiallerDoesNotAuthenticateToAnotherOperatorsAddress(t *testing.T) {
	configs := newConfigs(3)
	configs[0].Roster[1].Address = "127.0.0.1:1"
	dialler, third := listenNode(t, configs[0]), listenNode(t, configs[2])
	handshakes := make(chan error, 1)
	go func() {
		connection := tls.Server(cryptotest.Must(third.listener.Accept()), third.newTLSConfig(bulkProtocol))
		defer connection.Close()
		handshakes <- connection.Handshake()
	}()
	_, err := dialler.fetchRequester(t.Context(), 2, third.GetListenAddress())
	if !strings.Contains(fmt.Sprint(err), "operator 3 answers") || receiveValue(t, handshakes) == nil {
		t.Errorf("error %v, expected a handshake that fails at both ends", err)
	}
}

// The liar adds an address of the victim's network to the DNS records of its own name. No address is dialled here.
func TestLiarsHostNameOpensNoLocalNetwork(t *testing.T) {
	for _, address := range []string{"10.0.0.1", "127.0.0.1", "fe80::1"} {
		expectations := map[string]bool{"liar.test:1": false, net.JoinHostPort(address, "1"): true}
		for rosterAddress, isAllowed := range expectations {
			config := newConfigs(2)[0]
			config.Roster[0].Address, config.Roster[1].Address = "192.0.2.1:1", rosterAddress
			n := listenNode(t, config)
			n.dialer.lookupHost = func(_ context.Context, host string) ([]string, error) {
				if host == "liar.test" {
					return []string{"192.0.2.2", address}, nil
				}
				return []string{host}, nil
			}
			if _, err := n.lookupEndpoint(t.Context(), n.peers[2], address); (err == nil) != isAllowed {
				t.Errorf("error %v for %s with the roster address %s", err, address, rosterAddress)
			}
		}
	}
}

package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"testing"

	"petrel.example/petrel/internal/crypto/cryptotest"
	"petrel.example/petrel/internal/peer/link"
)

// newWorkerConfig returns the configuration of a new worker of the operator that has config.
func newWorkerConfig(config Config) Config {
	publicKey, privateKey, _ := ed25519.GenerateKey(nil)
	config.WorkerCertificate = cryptotest.Must(IssueWorkerCertificate(config.PrivateKey, config.Scope, publicKey))
	config.PrivateKey = privateKey
	return config
}

func startWorker(t *testing.T, config Config, coordinators []*node) *node {
	worker := listenNode(t, config)
	worker.serveRequester()
	worker.start(coordinators...)
	return worker
}

// serveRequester answers with the operator that has sent the request.
func (n *node) serveRequester() {
	n.Handle("/requester", http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		fmt.Fprint(response, link.GetFlow(request.Context()).Peer)
	}))
}

func (n *node) fetchRequester(ctx context.Context, peer int, address string) (string, error) {
	response, err := n.SendToEndpoint(ctx, http.MethodGet, peer, address, 0, "/requester", nil)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func TestWorkersActAsTheirOperatorInBulkRequestsOnly(t *testing.T) {
	configs := newConfigs(2)
	coordinators := startNodes(t, configs)
	coordinators[0].serveRequester()
	coordinators[0].waitForStatus(t, 2, isConnected)
	target := startWorker(t, newWorkerConfig(configs[0]), coordinators)
	workers := []*node{
		startWorker(t, newWorkerConfig(configs[1]), coordinators),
		startWorker(t, newWorkerConfig(configs[1]), coordinators),
	}
	for _, sender := range append(workers, coordinators[1]) {
		for _, address := range []string{"", target.GetListenAddress()} {
			if requester, err := sender.fetchRequester(t.Context(), 1, address); requester != "2" {
				t.Errorf("requester %q with error %v at address %q, expected operator 2", requester, err, address)
			}
		}
	}
	for _, protocol := range streamProtocols {
		for sender, receiver := range map[*node]*node{workers[0]: coordinators[0], coordinators[1]: target} {
			connection := cryptotest.Must(tls.Dial("tcp", receiver.GetListenAddress(), sender.newTLSConfig(protocol)))
			defer connection.Close()
			writeHello(connection, false)
			if _, err := readHello(connection); err == nil {
				t.Errorf("a stream with protocol %q has a worker at one end", protocol)
			}
		}
	}
	p := coordinators[0].peers[2]
	if status := p.getStatus(); status.DuplicateRefusals > 0 || p.hasRestarted.Load() {
		t.Errorf("status %+v, expected no second instance", status)
	}
	expectDelivery(t, coordinators[1], coordinators[0], "the stream is intact")
}

func TestWorkerAtAPeerAddressGetsNoStream(t *testing.T) {
	configs := newConfigs(2)
	coordinator := listenNode(t, configs[0])
	coordinator.start(startWorker(t, newWorkerConfig(configs[1]), nil))
	coordinator.waitForStatus(t, 2, hasError("expected the coordinator"))
}

func TestWorkerMeasuresItsMainEndpoint(t *testing.T) {
	configs := newConfigs(2)
	target, worker := startWorker(t, newWorkerConfig(configs[0]), nil), listenNode(t, newWorkerConfig(configs[1]))
	worker.SetAddress(1, target.GetListenAddress()) // No coordinator answers there.
	worker.SetMainEndpoint(1, target.GetListenAddress())
	worker.Start()
	worker.waitForStatus(t, 1, isConnected)
}

func TestInvalidWorkerCertificatesAreRefused(t *testing.T) {
	configs := newConfigs(2)
	coordinator, valid := startNodes(t, configs[:1])[0], newWorkerConfig(configs[1])
	coordinator.serveRequester()
	workerKey := valid.PrivateKey.Public().(ed25519.PublicKey)
	_, strangerKey, _ := ed25519.GenerateKey(nil)
	for name, certificate := range map[string][]byte{
		"another network":    cryptotest.Must(IssueWorkerCertificate(configs[1].PrivateKey, [32]byte{1}, workerKey)),
		"another issuer":     cryptotest.Must(IssueWorkerCertificate(strangerKey, valid.Scope, workerKey)),
		"another worker":     newWorkerConfig(configs[1]).WorkerCertificate,
		"a worker as issuer": cryptotest.Must(signCertificate(valid.PrivateKey, valid.Scope, workerKey)),
		"a false signature": append(valid.WorkerCertificate[:len(valid.WorkerCertificate)-64:len(valid.WorkerCertificate)-64],
			make([]byte, 64)...),
	} {
		config := valid
		config.WorkerCertificate = certificate
		if _, err := Listen(config); err == nil {
			t.Errorf("%s: Listen succeeded", name)
		}
		forger := listenNode(t, valid)
		forger.certificate.Certificate = [][]byte{certificate}
		forger.SetAddress(1, coordinator.GetListenAddress())
		if requester, err := forger.fetchRequester(t.Context(), 1, ""); err == nil {
			t.Errorf("%s: the request was answered with %q", name, requester)
		}
	}
}

// No address is dialled here.
func TestEndpointRangesApplyToResolvedAddresses(t *testing.T) {
	const public, private, loopback, linkLocal = "192.0.2.1", "10.0.0.1", "127.0.0.1", "169.254.7.7"
	for _, test := range []struct {
		rosterAddress, endpointAddress, ranges string
		isAllowed                              bool
	}{
		{public, "198.51.100.1", "", true},
		{private, "2001:db8::1", "", true},
		{private, "fd00::1", "", true},
		{loopback, "::1", "", true},
		{linkLocal, "fe80::1%eth0", "", true},
		{public, private, "", false},
		{public, "100.64.0.1", "", false},
		{public, loopback, "", false},
		{public, "::ffff:" + loopback, "", false},
		{private, linkLocal, "", false},
		{loopback, private, "", false},
		{loopback, "0.0.0.0", "", false},
		{public, "224.0.1.1", "", false},
		{public, private, "10.0.0.0/8", true},
		{public, public, "10.0.0.0/8", false},
	} {
		config := newConfigs(2)[0]
		config.Roster[1].Address, config.Overrides = "coordinator.test:1", map[int]string{2: test.endpointAddress + ":1"}
		config.Roster[0].Address = config.Roster[1].Address
		if test.ranges != "" {
			config.EndpointRanges = []netip.Prefix{netip.MustParsePrefix(test.ranges)}
		}
		n := listenNode(t, config)
		n.dialer.lookupHost = func(_ context.Context, host string) ([]string, error) {
			addresses := map[string]string{"coordinator.test": test.rosterAddress, "worker.test": test.endpointAddress}
			return []string{addresses[host]}, nil
		}
		if _, err := n.lookupEndpoint(t.Context(), n.peers[2], "worker.test"); (err == nil) != test.isAllowed {
			t.Errorf("error %v, expected %+v", err, test)
		}
	}
}

func TestEndpointOutsideTheRangesIsNotDialled(t *testing.T) {
	configs := newConfigs(2)
	configs[0].EndpointRanges = []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}
	target := startWorker(t, newWorkerConfig(configs[1]), nil)
	_, err := listenNode(t, configs[0]).fetchRequester(t.Context(), 2, target.GetListenAddress())
	if !errors.Is(err, errOutsideRanges) {
		t.Errorf("error %v, expected errOutsideRanges", err)
	}
}

func TestWorkersOfOneOperatorShareTheirLimits(t *testing.T) {
	configs := newConfigs(2)
	coordinators := startNodes(t, configs)
	coordinators[0].serveRequester()
	p := coordinators[0].peers[2]
	fetchFromNewWorker := func() (string, error) {
		worker := listenNode(t, newWorkerConfig(configs[1]))
		worker.SetAddress(1, coordinators[0].GetListenAddress())
		return worker.fetchRequester(t.Context(), 1, "")
	}
	p.openWorkerRequestCount.Store(maxWorkerRequests)
	if requester, err := fetchFromNewWorker(); requester != "" || err != nil {
		t.Errorf("requester %q and error %v above the limit of requests, expected an empty refusal", requester, err)
	}
	worker := listenNode(t, newWorkerConfig(configs[1]))
	for range maxWorkerConnections - 1 {
		connection := cryptotest.Must(tls.Dial("tcp", coordinators[0].GetListenAddress(), worker.newTLSConfig(bulkProtocol)))
		defer connection.Close()
		// The server answers the HTTP/2 preface once it has admitted the connection.
		io.WriteString(connection, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\x00\x00\x00\x04\x00\x00\x00\x00\x00")
		cryptotest.Must(connection.Read(make([]byte, 1)))
	}
	if _, err := fetchFromNewWorker(); err == nil {
		t.Error("a connection above the limit was served")
	}
	if requester, err := coordinators[1].fetchRequester(t.Context(), 1, ""); requester != "2" {
		t.Errorf("requester %q with error %v, expected the workers' limits not to affect their coordinator", requester, err)
	}
}

func TestLeastRecentlyUsedEndpointIsEvicted(t *testing.T) {
	n := listenNode(t, newConfigs(2)[0])
	p, first := n.peers[2], n.openEndpoint(n.peers[2], "used.test:1")
	for port := range 2 * maxCachedEndpoints {
		n.openEndpoint(p, fmt.Sprint("unused.test:", port))
		if n.openEndpoint(p, first.address) != first || len(p.endpoints) > maxCachedEndpoints {
			t.Fatalf("%d endpoints are cached, or the one in use was evicted", len(p.endpoints))
		}
	}
}

package transport

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"
)

func (n *node) serveOwnIndex() {
	n.Handle("GET /index", http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fmt.Fprint(writer, n.config.Self)
	}))
}

func (n *node) fetchPeerIndex(peer int) (string, error) {
	response, err := n.GetHTTPClient(peer, 0).Get(BaseURL + "/index")
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return string(body), err
}

func TestBulkRequestsReachTheSelectedPeer(t *testing.T) {
	t.Parallel()
	nodes := startNodes(t, newConfigs(3))
	for _, n := range nodes[1:] {
		n.serveOwnIndex()
		if index, err := nodes[0].fetchPeerIndex(n.config.Self); err != nil || index != fmt.Sprint(n.config.Self) {
			t.Errorf("answer of operator %q with error %v, expected %d", index, err, n.config.Self)
		}
	}
}

func TestFailedDialIsLoggedOnceAfterStartup(t *testing.T) {
	var log strings.Builder
	config := newConfigs(2)[0]
	config.Logger = slog.New(slog.NewTextHandler(&log, nil))
	n := listenNode(t, config)
	for expectedCount, uptime := range []time.Duration{0, startupGracePeriod} {
		for range 2 {
			n.startTime = time.Now().Add(-uptime)
			n.recordDisconnect(n.peers[2], &net.OpError{Op: "dial", Err: errors.New("connection refused")})
		}
		if count := strings.Count(log.String(), "peer is unreachable"); count != expectedCount {
			t.Errorf("%d warnings after %v, expected %d", count, uptime, expectedCount)
		}
	}
}

func TestUnauthorizedPeersAreRefused(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		listen   func(t *testing.T, config Config) *node
		expected string
	}{
		"other scope": {func(t *testing.T, config Config) *node {
			config.Scope[0] = 0xab
			return listenNode(t, config)
		}, ErrScopeMismatch.Error() + `: "ab00`},
		"key outside the roster": {func(t *testing.T, config Config) *node {
			outsider := newConfigs(2)[1]
			outsider.Roster[0] = config.Roster[0]
			return listenNode(t, outsider)
		}, "identity key is not that of another operator in the roster"},
		"copied certificate": {func(t *testing.T, config Config) *node {
			n := listenNode(t, config)
			n.certificate.PrivateKey = newConfigs(1)[0].PrivateKey
			return n
		}, "invalid signature by the server certificate"},
	} {
		t.Run(name, func(t *testing.T) {
			configs := newConfigs(2)
			member, other := listenNode(t, configs[0]), test.listen(t, configs[1])
			member.serveOwnIndex()
			other.Send(1, Control, []byte("vote"))
			member.start(other)
			other.start(member)
			member.waitForStatus(t, 2, hasError(test.expected))
			other.waitForStatus(t, 1, hasError(""))
			if index, err := other.fetchPeerIndex(1); err == nil || len(member.deliveries) > 0 {
				t.Errorf("served by operator %q with %d deliveries, expected a refusal", index, len(member.deliveries))
			}
		})
	}
}

func TestWrongOperatorAtAddressIsNamed(t *testing.T) {
	t.Parallel()
	configs := newConfigs(3)
	first, third := listenNode(t, configs[0]), listenNode(t, configs[2])
	first.SetAddress(2, third.GetListenAddress())
	third.start()
	first.start()
	first.waitForStatus(t, 2, hasError("operator 3 answers at the address of operator 2"))
}

// dialScriptedPeer returns a node whose peer 2 answers each hello with reply.
func dialScriptedPeer(t *testing.T, reply any) *node {
	configs := newConfigs(2)
	dialler, responder := listenNode(t, configs[0]), listenNode(t, configs[1])
	listener := tls.NewListener(responder.listener, responder.newTLSConfig(streamProtocols[:]...))
	frame, _ := cbor.Marshal(reply)
	go func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			readHello(connection)
			writeFrame(bufio.NewWriter(connection), frame)
			connection.Close()
		}
	}()
	dialler.start(responder)
	return dialler
}

func TestOnlyTheSameProtocolVersionConnects(t *testing.T) {
	t.Parallel()
	// Release 0.4.0 also sends its lowest version, in field 5.
	dialScriptedPeer(t, map[int]any{1: 3, 2: "0.4.0", 5: 2}).
		waitForStatus(t, 2, hasError(`release "0.4.0" with protocol version 3, expected 4: the peer must upgrade`))
	dialScriptedPeer(t, hello{ProtocolVersion: 5, Release: "9.0.0"}).
		waitForStatus(t, 2, hasError("version 5, expected 4: this operator must upgrade"))
	// A later release with the same version has a field that this one does not know.
	dialScriptedPeer(t, map[int]any{1: ProtocolVersion, 2: "0.5.1", 99: strings.Repeat("x", 1000)}).
		waitForStatus(t, 2, func(status PeerStatus) bool { return !status.connectTime.IsZero() })
}

func TestDuplicateInstanceIsRefusedAndToldToExit(t *testing.T) {
	t.Parallel()
	configs := newConfigs(3)
	nodes := startNodes(t, configs)
	for _, n := range nodes[1:] {
		n.serveOwnIndex()
		n.waitForStatus(t, 1, isConnected)
	}
	duplicate := listenNode(t, configs[0])
	duplicate.Broadcast(Control, []byte("duplicate"))
	duplicate.start(nodes[1:]...)
	if err := receiveValue(t, duplicate.GetFailure()); !errors.Is(err, ErrDuplicateInstance) {
		t.Errorf("failure %v, expected %v", err, ErrDuplicateInstance)
	}
	if _, err := duplicate.fetchPeerIndex(2); err == nil {
		t.Error("bulk request of the duplicate was served")
	}
	for _, n := range nodes[1:] {
		if refusals := n.GetPeerStatuses()[0].DuplicateRefusals; refusals == 0 || len(n.deliveries) > 0 {
			t.Errorf("%d refusals and %d deliveries, expected only refusals", refusals, len(n.deliveries))
		}
		expectDelivery(t, nodes[0], n, "original")
	}
	if len(nodes[0].GetFailure()) > 0 {
		t.Error("the original process was told to exit")
	}
}

func TestMinorityCannotDeclareADuplicateInstance(t *testing.T) {
	n := listenNode(t, newConfigs(9)[0])
	for refusalCount := 1; refusalCount <= 5; refusalCount++ {
		n.peers[refusalCount+1].status.refusedAsDuplicateSince = time.Now().Add(-time.Hour)
		if n.detectDuplicateInstance(); (len(n.GetFailure()) > 0) != (refusalCount == 5) {
			t.Errorf("%d failures after refusals by %d of 9 operators", len(n.GetFailure()), refusalCount)
		}
	}
}

func TestRestartedProcessIsAccepted(t *testing.T) {
	t.Parallel()
	for name, isSilent := range map[string]bool{"kill": false, "power loss": true} {
		t.Run(name, func(t *testing.T) {
			configs := newConfigs(2)
			recipient := listenNode(t, configs[1])
			recipient.start()
			link := startProxy(t, recipient.GetListenAddress())
			configs[0].Overrides = map[int]string{2: link.address}
			original := startNodes(t, configs[:1])[0]
			expectDelivery(t, original, recipient, "original")
			if isSilent {
				link.silenceConnections()
			}
			original.Close()
			start := time.Now()
			expectDelivery(t, startNodes(t, configs[:1])[0], recipient, "restarted")
			t.Logf("accepted after %v", time.Since(start))
		})
	}
}

func TestListenChecksTheConfiguration(t *testing.T) {
	configs := newConfigs(2)
	invalid := slices.Clone(configs)
	invalid[0].PrivateKey = configs[1].PrivateKey
	invalid[1].Overrides = map[int]string{3: "127.0.0.1:1"}
	for offset, expected := range []string{"identity key is not that of operator 1", "peer override for operator 3"} {
		if _, err := Listen(invalid[offset]); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error %v, expected %q", err, expected)
		}
	}
}

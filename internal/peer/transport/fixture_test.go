package transport

import (
	"crypto/ed25519"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

const testTimeout = 30 * time.Second

type delivery struct {
	sender int
	stream Stream
	frame  []byte
}

// node is a transport whose frames arrive on a channel.
type node struct {
	*Transport
	deliveries chan delivery
}

// newConfigs returns the configurations of operatorCount operators. The roster has
// no addresses, because the ports are not known before Listen.
func newConfigs(operatorCount int) []Config {
	roster, configs := make([]Peer, operatorCount), make([]Config, operatorCount)
	for offset := range configs {
		publicKey, privateKey, _ := ed25519.GenerateKey(nil)
		roster[offset].PublicKey = publicKey
		configs[offset] = Config{Self: offset + 1, PrivateKey: privateKey, Roster: roster, ListenAddress: "127.0.0.1:0"}
	}
	return configs
}

func listenNode(t testing.TB, config Config) *node {
	t.Helper()
	n := &node{deliveries: make(chan delivery, 1024)}
	if config.Receive == nil {
		config.Receive = func(sender int, stream Stream, frame []byte) {
			select {
			case n.deliveries <- delivery{sender, stream, frame}:
			case <-t.Context().Done():
			}
		}
	}
	var err error
	if n.Transport, err = Listen(config); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(n.Close)
	return n
}

// start starts n with the listen addresses of peers.
func (n *node) start(peers ...*node) {
	for _, peer := range peers {
		n.SetAddress(peer.config.Self, peer.GetListenAddress())
	}
	n.Start()
}

func startNodes(t testing.TB, configs []Config) (nodes []*node) {
	t.Helper()
	for _, config := range configs {
		nodes = append(nodes, listenNode(t, config))
	}
	for _, n := range nodes {
		n.start(nodes...)
	}
	return nodes
}

func (n *node) waitForStatus(t testing.TB, peer int, isExpected func(PeerStatus) bool) {
	t.Helper()
	poll, timeout := time.Tick(5*time.Millisecond), time.After(testTimeout)
	for !isExpected(n.peers[peer].getStatus()) {
		select {
		case <-poll:
		case <-timeout:
			t.Fatalf("timeout with status %+v", n.peers[peer].getStatus())
		}
	}
}

func isConnected(status PeerStatus) bool { return status.IsConnected }

func hasError(text string) func(PeerStatus) bool {
	return func(status PeerStatus) bool {
		return status.Error != nil && strings.Contains(status.Error.Error(), text)
	}
}

func receiveValue[T any](t testing.TB, values <-chan T) (value T) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatal("timeout on receive")
	}
	return value
}

// expectDelivery resends text, as a state machine would, until recipient receives it.
func expectDelivery(t testing.TB, sender, recipient *node, text string) {
	t.Helper()
	resend, timeout := time.Tick(10*time.Millisecond), time.After(testTimeout)
	for {
		select {
		case received := <-recipient.deliveries:
			if received.sender == sender.config.Self && string(received.frame) == text {
				return
			}
		case <-resend:
			sender.Send(recipient.config.Self, Control, []byte(text))
		case <-timeout:
			t.Fatalf("frame %q did not arrive", text)
		}
	}
}

// proxy forwards TCP connections, and can silence them without closing them.
type proxy struct {
	address    string
	generation atomic.Int64
}

// silenceConnections discards all further bytes and closes on existing connections.
func (p *proxy) silenceConnections() { p.generation.Add(1) }

func startProxy(t testing.TB, target string) *proxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	p := &proxy{address: listener.Addr().String()}
	forward := func(destination io.WriteCloser, source io.Reader, generation int64) {
		defer destination.Close()
		for buffer := make([]byte, 32<<10); ; {
			count, err := source.Read(buffer)
			if p.generation.Load() != generation {
				<-t.Context().Done()
				return
			}
			if destination.Write(buffer[:count]); err != nil {
				return
			}
		}
	}
	go func() {
		for {
			downstream, err := listener.Accept()
			if err != nil {
				return
			}
			upstream, err := net.Dial("tcp", target)
			if err != nil {
				downstream.Close()
				continue
			}
			go forward(upstream, downstream, p.generation.Load())
			go forward(downstream, upstream, p.generation.Load())
		}
	}()
	return p
}

// Package transport connects the operators of one roster over mutual TLS 1.3,
// pinned to their identity keys.
//
// One port serves three protocols, selected by ALPN: two streams of
// length-prefixed frames, and HTTP/2 for bulk data. Each operator dials every
// peer and sends only on the connections that it dialled. Delivery is best
// effort: frames are dropped when a peer is unreachable or too slow.
//
// A worker of an operator's pool has a Transport of its own, which serves and sends only bulk requests.
package transport

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/internal/peer/link"
	"petrel.example/petrel/protocol"
)

const (
	// keepaliveInterval is how often both ends of a stream send an empty frame.
	keepaliveInterval = 500 * time.Millisecond
	// idleTimeout closes a stream on which no byte has arrived, so that it does not
	// stay in TCP's exponential backoff after a partition ends.
	idleTimeout = 4 * time.Second
	// dialTimeout covers two SYN packets, one second apart.
	dialTimeout = 2500 * time.Millisecond
	// handshakeTimeout covers the TLS handshake and the exchange of hello frames.
	handshakeTimeout = 5 * time.Second
	// redialInterval separates attempts to reach a peer. A connection from that
	// peer ends the interval early.
	redialInterval = 200 * time.Millisecond
	// instanceTimeout is how long a peer's process must be silent before another
	// process with its key may connect.
	instanceTimeout = 3 * keepaliveInterval
	// startupGracePeriod is how long after Start a failed dial is not logged, because
	// the peer may be starting too.
	startupGracePeriod = 5 * time.Second
)

// Peer is one member of the roster.
type Peer struct {
	PublicKey ed25519.PublicKey
	Address   string // HOST:PORT
}

// NewRoster returns the identity keys and peer addresses of operators.
func NewRoster(operators []protocol.Operator) []Peer {
	roster := make([]Peer, len(operators))
	for offset, operator := range operators {
		roster[offset] = Peer{operator.IdentityKey[:], operator.PeerAddress}
	}
	return roster
}

// Config describes one operator's end of the transport.
type Config struct {
	Self int // This operator's roster index, from 1.
	// PrivateKey is the identity key, or a worker's own key.
	PrivateKey ed25519.PrivateKey
	// WorkerCertificate is nil in a coordinator. A worker has it from IssueWorkerCertificate.
	WorkerCertificate []byte
	// Roster holds operator i, including Self, at Roster[i-1].
	Roster []Peer
	Quorum int // 0 for a majority.
	// Scope is the network ID or, in key generation, the proposal fingerprint.
	// Peers with another scope are refused.
	Scope         [32]byte
	ListenAddress string
	// Overrides maps a roster index to the address to dial instead of the roster's.
	Overrides map[int]string
	// EndpointRanges holds the IP addresses at which peers' workers are dialled. If it is empty, those are the
	// public addresses, and the loopback, link-local or private ones if the peer's roster address is of that kind.
	// If that is a host name, this operator's roster address must be of that kind too.
	EndpointRanges []netip.Prefix
	// Receive is called with each frame, which it may keep but not modify. Calls for one sender
	// and stream are sequential, and blocking slows only that stream. It must
	// return for Close to return.
	Receive func(sender int, stream Stream, frame []byte)
	// OnConnect, if set, is called each time the control stream to peer opens, so
	// that the caller can resend at once.
	OnConnect func(peer int)
	// Logger, if set, records changes of connection state.
	Logger *slog.Logger
}

// Transport is one operator's listener and its connections to all peers. Its
// methods are safe for concurrent use.
type Transport struct {
	config      Config
	certificate tls.Certificate
	listener    net.Listener
	dialer      *hostDialer
	peers       map[int]*peer
	mux         *http.ServeMux
	bulk        *bulkListener
	scheduler   *link.Scheduler
	meter       linkMeter
	startTime   time.Time

	receivedBatchSize atomic.Int64 // Since the last measureLink.

	context context.Context
	cancel  context.CancelFunc
	tasks   sync.WaitGroup
	failure chan error
}

// Listen binds config.ListenAddress. No connection is made or accepted, and no
// callback runs, before Start.
func Listen(config Config) (*Transport, error) {
	certificate, err := loadCertificate(config)
	if err != nil {
		return nil, err
	}
	for index := range config.Overrides {
		if index < 1 || index > len(config.Roster) {
			return nil, fmt.Errorf("peer override for operator %d: expected an index from 1 to %d", index, len(config.Roster))
		}
	}
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	listener, err := net.Listen("tcp", config.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("open peer listener: %w", err)
	}
	t := &Transport{
		config:      config,
		certificate: certificate,
		listener:    listener,
		dialer:      newHostDialer(),
		peers:       map[int]*peer{},
		mux:         http.NewServeMux(),
		failure:     make(chan error, 1),
	}
	t.context, t.cancel = context.WithCancel(context.Background())
	t.scheduler = link.NewScheduler(link.Config{
		Self: config.Self, OperatorCount: len(config.Roster), Quorum: config.Quorum, Measure: t.measureLink,
	})
	t.mux.HandleFunc("GET "+clockPath, t.serveClock)
	t.bulk = &bulkListener{Listener: listener, connections: make(chan net.Conn), done: t.context.Done()}
	for offset, member := range config.Roster {
		if index := offset + 1; index != config.Self {
			p := newPeer(index, member.PublicKey)
			for connection := range p.clients {
				p.clients[connection] = newHTTPClient(connection, func() (*tls.Conn, error) {
					return t.dialPeer(t.context, p, bulkProtocol)
				})
			}
			t.peers[index] = p
			t.SetAddress(index, member.Address)
		}
	}
	return t, nil
}

func (t *Transport) isWorker() bool { return t.config.WorkerCertificate != nil }

// Start accepts connections and dials every peer, until Close.
func (t *Transport) Start() {
	t.startTime = time.Now()
	t.tasks.Go(t.acceptConnections)
	t.tasks.Go(t.serveBulk)
	t.tasks.Go(func() { t.scheduler.MeasureCapacity(t.context) })
	if t.isWorker() {
		return
	}
	for _, p := range t.peers {
		for stream := range streamCount {
			t.tasks.Go(func() { t.maintainStream(p, stream) })
		}
	}
}

// Close closes the listener and all connections, and waits for callbacks to return.
func (t *Transport) Close() {
	t.cancel()
	t.listener.Close()
	for _, p := range t.peers {
		p.close()
	}
	t.tasks.Wait()
}

// GetListenAddress returns the bound address, with the port that the system
// chose if the configured port was 0.
func (t *Transport) GetListenAddress() string { return t.listener.Addr().String() }

// GetScheduler returns the scheduler that admits all writes of the transport, for other users of the same link.
func (t *Transport) GetScheduler() *link.Scheduler { return t.scheduler }

// Send queues frame for the peer recipient and never blocks. The caller must not
// modify frame afterwards. It returns false if it dropped the frame, because the
// queue is full, the recipient is not a peer, or the size is outside 1 to MaxFrameSize.
func (t *Transport) Send(recipient int, stream Stream, frame []byte) bool {
	return t.queueFrame(recipient, frame, func(p *peer) bool { return p.queues[stream].push(frame) })
}

func (t *Transport) queueFrame(recipient int, frame []byte, push func(*peer) bool) bool {
	p := t.peers[recipient]
	if p == nil {
		return false
	}
	if len(frame) == 0 || len(frame) > MaxFrameSize {
		t.config.Logger.Error("dropped frame of invalid size", "peer", recipient, "size", len(frame), "limit", MaxFrameSize)
	} else if push(p) {
		return true
	}
	p.droppedFrames.Add(1)
	return false
}

// Broadcast calls Send for every peer.
func (t *Transport) Broadcast(stream Stream, frame []byte) {
	for index := range t.peers {
		t.Send(index, stream, frame)
	}
}

// SetAddress changes the roster address of the peer index for later
// connections. An entry in Config.Overrides takes precedence.
func (t *Transport) SetAddress(index int, address string) { t.SetAddresses(index, address, address) }

// SetAddresses is SetAddress with a fallbackAddress, which is dialled after each failure of address.
func (t *Transport) SetAddresses(index int, address, fallbackAddress string) {
	if p := t.peers[index]; p != nil {
		p.updateStatus(func(status *PeerStatus) {
			status.rosterAddress, status.Address, status.fallbackAddress = address, address, fallbackAddress
			if override, ok := t.config.Overrides[index]; ok {
				status.Address, status.fallbackAddress = override, override
			}
		})
	}
}

// GetPeerStatuses returns the state of every peer, in roster order.
func (t *Transport) GetPeerStatuses() []PeerStatus {
	var statuses []PeerStatus
	for offset := range t.config.Roster {
		if p := t.peers[offset+1]; p != nil {
			statuses = append(statuses, p.getStatus())
		}
	}
	return statuses
}

// GetFailure returns a channel that receives ErrDuplicateInstance once a majority of the
// roster persistently refuses this process in favour of another one with its
// key. The process should then exit. A minority cannot cause this.
func (t *Transport) GetFailure() <-chan error { return t.failure }

// detectDuplicateInstance reports ErrDuplicateInstance if a majority has refused this process for longer
// than a dead predecessor could explain.
func (t *Transport) detectDuplicateInstance() {
	refusalCount := 0
	for _, p := range t.peers {
		if since := p.getStatus().refusedAsDuplicateSince; !since.IsZero() && time.Since(since) > 2*instanceTimeout {
			refusalCount++
		}
	}
	if refusalCount > len(t.config.Roster)/2 {
		select {
		case t.failure <- fmt.Errorf("refused by %d peers: %w", refusalCount, ErrDuplicateInstance):
		default:
		}
	}
}

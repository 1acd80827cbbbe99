package transport

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"petrel.example/petrel/internal/peer/congestion"
	"petrel.example/petrel/internal/peer/link"
)

// maxPeerConnections bounds the connections between two coordinators, in both directions together.
// An honest peer needs about half of them, and more while those from before a partition time out.
const maxPeerConnections = 4 * BulkConnectionCount

// maxWorkerConnections bounds the other connections with one operator. A pair of workers opens connections in
// proportion to the bytes that it exchanges, so 64 workers of an honest peer need at most 330 together.
const maxWorkerConnections = 512

// dialFailureLifetime outlasts the next attempt, which can take a dial and a handshake.
const dialFailureLifetime = 2 * (dialTimeout + handshakeTimeout)

// ErrDuplicateInstance means that two processes use one identity key.
var ErrDuplicateInstance = errors.New("another process with the same identity key is running")

// PeerStatus is this operator's view of its connections with one peer.
type PeerStatus struct {
	Index   int
	Address string // The address that is dialled.
	// IsConnected says whether the control stream to the peer is open. For a worker, it says that the peer answers.
	IsConnected bool
	// HasFailedDial says that a data or bulk connection has recently failed to open, although the control stream was open.
	HasFailedDial bool
	// Error is why IsConnected is false. It is nil before the first attempt ends.
	Error error
	// BytesSent and BytesReceived count TLS records on all three protocols.
	BytesSent     uint64
	BytesReceived uint64
	DroppedFrames uint64
	// DuplicateRefusals counts refused connections from a second process with the peer's key.
	DuplicateRefusals uint64

	rosterAddress, fallbackAddress, mainEndpoint string
	refusedAsDuplicateSince                      time.Time
	// connectTime is when the control stream opened. dialFailureTime ignores the dials that began before.
	connectTime, dialFailureTime time.Time
}

// peer is the state kept for one other operator.
type peer struct {
	index     int
	publicKey ed25519.PublicKey
	clients   [BulkConnectionCount]*http.Client
	queues    [streamCount]*frameQueue
	replies   replyQueue
	redial    [streamCount]signal
	// receiveLocks keep a stream from being read before its predecessor has ended.
	receiveLocks [streamCount]chan struct{}
	inbound      [streamCount]atomic.Pointer[socket]
	report       atomic.Pointer[congestion.Report]
	hasRestarted atomic.Bool
	delayMeter   congestion.DelayMeter

	// loggedError belongs to the goroutine of the outgoing control stream.
	loggedError error

	bytesSent, bytesReceived, droppedFrames  atomic.Uint64
	openRequestCount, openWorkerRequestCount atomic.Int64

	mutex     sync.Mutex
	status    PeerStatus
	instance  instanceID // The one process of this peer that may have connections.
	lastHeard time.Time
	sockets   map[*socket]struct{}
	isClosed  bool
	// workerSockets have a worker at one end or both. They take no part in the choice of instance.
	workerSockets map[*socket]struct{}
	endpoints     map[string]*endpoint // By address.

	endpointDials *semaphore.Weighted
	// endpointWarnings limits the log, because a peer chooses the addresses that fail.
	endpointWarnings rate.Sometimes
}

func newPeer(index int, publicKey ed25519.PublicKey) *peer {
	p := &peer{index: index, publicKey: publicKey, status: PeerStatus{Index: index}, sockets: map[*socket]struct{}{}}
	p.workerSockets, p.endpoints = map[*socket]struct{}{}, map[string]*endpoint{}
	p.endpointDials = semaphore.NewWeighted(maxEndpointDials)
	p.endpointWarnings.Interval = time.Minute
	p.replies.frames = newFrameQueue(queueLimits[Data])
	for stream := range streamCount {
		p.queues[stream] = newFrameQueue(queueLimits[stream])
		p.redial[stream] = newSignal()
		p.receiveLocks[stream] = make(chan struct{}, 1)
	}
	return p
}

// admitSocket registers an authenticated connection with the process instance,
// and keeps all connections with this peer on one process.
//
// The process that answers at the peer's address replaces any other, because
// only it can receive messages. A process that dials in replaces the current one
// only if that has no connections or has been silent for instanceTimeout.
func (p *peer) admitSocket(s *socket, instance instanceID, isDialled bool) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return net.ErrClosed
	}
	if instance != p.instance {
		if !isDialled && len(p.sockets) > 0 && time.Since(p.lastHeard) < instanceTimeout {
			p.status.DuplicateRefusals++
			return ErrDuplicateInstance
		}
		closeSockets(p.sockets)
		p.hasRestarted.Store(p.instance != "")
		p.instance = instance
	}
	if len(p.sockets) >= maxPeerConnections {
		return fmt.Errorf("operator %d already has %d connections", p.index, len(p.sockets))
	}
	p.lastHeard = time.Now()
	p.addSocket(p.sockets, s)
	return nil
}

// admitWorkerSocket registers an authenticated connection that has a worker at either end.
func (p *peer) admitWorkerSocket(s *socket) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isClosed {
		return net.ErrClosed
	} else if len(p.workerSockets) >= maxWorkerConnections {
		return fmt.Errorf("operator %d already has %d connections for workers", p.index, len(p.workerSockets))
	}
	s.hasWorker = true
	p.addSocket(p.workerSockets, s)
	return nil
}

func (p *peer) addSocket(sockets map[*socket]struct{}, s *socket) {
	sockets[s] = struct{}{}
	s.peer.Store(p)
	link.LimitBackoff(s.Conn.(syscall.Conn))
}

// listSockets returns every connection. The caller holds the mutex.
func (p *peer) listSockets() []*socket {
	return slices.AppendSeq(slices.Collect(maps.Keys(p.sockets)), maps.Keys(p.workerSockets))
}

func closeSockets(sockets map[*socket]struct{}) {
	for s := range sockets {
		s.Conn.Close()
	}
	clear(sockets)
}

func (p *peer) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	closeSockets(p.sockets)
	closeSockets(p.workerSockets)
}

func (p *peer) markHeard() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.lastHeard = time.Now()
}

func (p *peer) updateStatus(update func(*PeerStatus)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	update(&p.status)
}

func (p *peer) getStatus() PeerStatus {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	status := p.status
	status.BytesSent, status.BytesReceived = p.bytesSent.Load(), p.bytesReceived.Load()
	status.HasFailedDial = status.IsConnected && status.dialFailureTime.After(status.connectTime) && time.Since(status.dialFailureTime) < dialFailureLifetime
	status.DroppedFrames = p.droppedFrames.Load()
	return status
}

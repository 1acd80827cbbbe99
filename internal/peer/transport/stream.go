package transport

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"math/bits"
	"net"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/internal/peer/link"
)

// Stream selects one of the two frame connections to a peer.
type Stream int

// The streams. They are separate TCP connections, so that control messages never
// queue behind batch bodies.
const (
	Control Stream = iota // Small, latency-sensitive messages.
	Data                  // Batch bodies and other large messages.
	streamCount
)

var (
	streamProtocols = [streamCount]string{Control: "petrel-control", Data: "petrel-data"}
	queueLimits     = [streamCount]int{Control: 2 * MaxFrameSize, Data: 4 * MaxFrameSize}
)

const (
	streamBufferSize = 64 << 10
	// dataWindowSize is what a busy entry sends to one peer in a round trip, with a margin.
	dataWindowSize = 2 << 20
	// bbrRestartInterval is below the interval at which any version of BBR probes the round-trip time.
	bbrRestartInterval = 4 * time.Second
)

// maintainStream keeps one outgoing stream to p open, until Close.
func (t *Transport) maintainStream(p *peer, stream Stream) {
	for {
		connection, err := t.dialPeer(t.context, p, streamProtocols[stream])
		if err == nil {
			err = t.sendStream(p, stream, connection)
			connection.NetConn().Close()
		} else {
			// Senders resend what matters, and a backlog would only delay that.
			p.droppedFrames.Add(uint64(len(p.queues[stream].popAll())))
			if stream == Data {
				p.droppedFrames.Add(uint64(p.replies.dropFrames()))
			}
		}
		if stream == Control && t.context.Err() == nil {
			t.recordDisconnect(p, err)
		}
		if !t.waitForRetry(p.redial[stream]) {
			return
		}
	}
}

// waitForRetry waits for redialInterval or wake. It returns false after Close.
func (t *Transport) waitForRetry(wake signal) bool {
	select {
	case <-time.After(redialInterval):
	case <-wake:
	case <-t.context.Done():
	}
	return t.context.Err() == nil
}

func (t *Transport) recordDisconnect(p *peer, cause error) {
	previous := p.getStatus()
	isDuplicate := errors.Is(cause, ErrDuplicateInstance)
	p.updateStatus(func(status *PeerStatus) {
		status.IsConnected, status.Error = false, cause
		if !isDuplicate {
			status.refusedAsDuplicateSince = time.Time{}
		} else if status.refusedAsDuplicateSince.IsZero() {
			status.refusedAsDuplicateSince = time.Now()
		}
	})
	// The text of a socket error holds an ephemeral port, so it differs on each attempt.
	_, isSocketError := errors.AsType[*net.OpError](cause)
	isStarting := isSocketError && !previous.IsConnected && time.Since(t.startTime) < startupGracePeriod
	if !isStarting && (p.loggedError == nil || !isSocketError && p.loggedError.Error() != cause.Error()) {
		p.loggedError = cause
		t.config.Logger.Warn("peer is unreachable", "peer", p.index, "address", previous.Address, "error", cause)
	}
	if isDuplicate {
		t.detectDuplicateInstance()
	}
}

// sendStream exchanges hello frames on a dialled connection and then writes
// queued frames until the connection fails.
func (t *Transport) sendStream(p *peer, stream Stream, connection *tls.Conn) error {
	if err := writeHello(connection, false); err != nil {
		return err
	}
	reply, err := readHello(connection)
	if err != nil {
		return err
	}
	if reply.IsDuplicateRefusal {
		return ErrDuplicateInstance
	}
	if stream == Control {
		p.updateStatus(func(status *PeerStatus) {
			status.IsConnected, status.Error, status.refusedAsDuplicateSince = true, nil, time.Time{}
			status.connectTime = time.Now()
		})
		p.loggedError = nil
		t.config.Logger.Info("peer is connected", "peer", p.index, "version", reply.Release)
		if t.config.OnConnect != nil {
			t.config.OnConnect(p.index)
		}
	} else {
		s := connection.NetConn().(*socket)
		s.limitUnsentBytes()
		s.carriesBatches.Store(true)
	}
	return t.exchangeFrames(p, stream, connection, p.queues[stream], 0, nil)
}

// receiveStream answers the hello on an accepted connection and then delivers
// its frames until it fails or p opens a replacement.
func (t *Transport) receiveStream(p *peer, instance instanceID, stream Stream, connection *tls.Conn, s *socket) error {
	admissionErr := p.admitSocket(s, instance, false)
	isDuplicate := errors.Is(admissionErr, ErrDuplicateInstance)
	if admissionErr != nil && !isDuplicate {
		return admissionErr
	}
	// A duplicate instance redials several times a second, so the log thins out exponentially.
	if count := p.getStatus().DuplicateRefusals; isDuplicate && bits.OnesCount64(count) == 1 {
		t.config.Logger.Warn("refused a second process with a peer's identity key",
			"peer", p.index, "address", s.RemoteAddr(), "refusal_count", count)
	}
	// The reply goes out even after an error, so that the dialler can name the cause.
	_, helloErr := readHello(connection)
	if err := errors.Join(admissionErr, helloErr, writeHello(connection, isDuplicate)); err != nil {
		return err
	}
	if previous := p.inbound[stream].Swap(s); previous != nil {
		previous.Close()
	}
	p.redial[stream].notify()
	if stream == Data {
		s.useDescriptor(func(descriptor int) { growReceiveBuffer(descriptor, dataWindowSize) })
	}
	select {
	case p.receiveLocks[stream] <- struct{}{}:
		defer func() { <-p.receiveLocks[stream] }()
	case <-time.After(idleTimeout):
		return errors.New("the replaced stream is still delivering a frame")
	}
	return t.exchangeFrames(p, stream, connection, newFrameQueue(0), MaxFrameSize, func(frame []byte) {
		if stream == Data {
			t.receivedBatchSize.Add(int64(len(frame)))
		}
		t.config.Receive(p.index, stream, frame)
	})
}

// exchangeFrames writes the frames of queue and keepalives, and passes incoming
// frames of up to readLimit bytes to deliver. It returns the first error.
func (t *Transport) exchangeFrames(
	p *peer, stream Stream, connection *tls.Conn, queue *frameQueue, readLimit uint32, deliver func([]byte),
) error {
	connection.SetDeadline(time.Time{})
	tasks, ctx := errgroup.WithContext(t.context)
	read, buffer := func(reader *bufio.Reader, limit uint32) ([]byte, error) { return readFrame(reader, limit) }, bufferFrame
	if stream == Control {
		read, buffer = newHistoryReader(ctx).readFrame, newHistoryWriter().bufferFrame
	}
	tasks.Go(func() error {
		reader := bufio.NewReader(streamReader{connection, p})
		for {
			frame, err := read(reader, readLimit)
			if err != nil {
				return err
			}
			if len(frame) > 0 {
				deliver(frame)
			}
		}
	})
	flow, replies := link.Flow{Scheduler: t.scheduler, Peer: p.index, Class: link.Control}, make(chan []byte)
	if queue == p.queues[Data] {
		flow.Class = link.Batches
		tasks.Go(func() error {
			return p.replies.admitFrames(ctx, link.Flow{Scheduler: t.scheduler, Peer: p.index, Class: link.Spare}, replies)
		})
	}
	tasks.Go(func() error { return writeStream(ctx, connection, flow, queue, buffer, replies) })
	<-ctx.Done()
	connection.NetConn().Close()
	return tasks.Wait()
}

// writeStream writes keepalives, the frames of queue as flow admits them, and admittedFrames, until it fails.
func writeStream(
	ctx context.Context, connection *tls.Conn, flow link.Flow, queue *frameQueue, buffer func(*bufio.Writer, []byte),
	admittedFrames <-chan []byte,
) (err error) {
	scheduled, direct := bufio.NewWriterSize(flow.NewWriter(ctx, connection), streamBufferSize), bufio.NewWriter(connection)
	for keepalive, bbrRestart := time.Tick(keepaliveInterval), time.Tick(bbrRestartInterval); err == nil; {
		select {
		case <-queue.ready:
			for frame := range queue.drainFrames {
				buffer(scheduled, frame)
			}
			err = scheduled.Flush()
		case frame := <-admittedFrames:
			err = writeFrame(direct, frame)
		case <-bbrRestart:
			connection.NetConn().(*socket).useDescriptor(restartBBR)
		case <-keepalive:
			err = writeFrame(direct, []byte{})
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

// streamReader applies idleTimeout to each read, so that a large frame may take
// any time as long as its bytes keep arriving.
type streamReader struct {
	connection net.Conn
	peer       *peer
}

func (r streamReader) Read(buffer []byte) (int, error) {
	r.connection.SetReadDeadline(time.Now().Add(idleTimeout))
	count, err := r.connection.Read(buffer)
	if count > 0 {
		r.peer.markHeard()
	}
	return count, err
}

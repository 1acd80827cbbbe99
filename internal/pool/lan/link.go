package lan

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"petrel.example/petrel/internal/pool"
)

// maxSmallSize is the size of the largest message on a link's first connection.
const maxSmallSize = 32 << 10

// Link is the connections between two members, on which each calls the other. It implements pool.Member.
// It never reconnects and repeats no call, so its calls all belong to the layout that its greetings named.
type Link struct {
	lifetime context.Context
	fail     func(error)
	mux      *pool.Mux

	mutex        sync.Mutex
	streams      []*stream
	missingCount int
	connected    chan struct{} // Closed once missingCount is 0.

	lastID    atomic.Uint64
	responses sync.Map // From the ID of a response to its caller's chan *message.
	handlers  sync.Map // From the ID of a request to its handler's context.CancelFunc.
}

// NewLink returns a link that serves mux once it has connectionCount connections. With two, large messages use
// the second, so that small ones never wait behind them in a socket buffer. When a connection breaks or is
// silent, the link calls fail, which must end lifetime. The end of lifetime closes the connections.
func NewLink(lifetime context.Context, fail func(error), mux *pool.Mux, connectionCount int) *Link {
	return &Link{
		lifetime: lifetime, fail: fail, mux: mux,
		streams: make([]*stream, connectionCount), missingCount: connectionCount, connected: make(chan struct{}),
	}
}

// AddConnection gives the link its connection at index. Both ends must use the same index.
func (l *Link) AddConnection(index int, connection *Connection) {
	context.AfterFunc(l.lifetime, connection.Close)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index < 0 || index >= len(l.streams) || l.streams[index] != nil {
		l.fail(fmt.Errorf("connection index %d is repeated or out of range", index))
		return
	}
	s := newStream(connection)
	l.streams[index] = s
	go func() { l.fail(s.receiveMessages(l.deliverMessage, l.cancelHandler)) }()
	go func() { l.fail(s.sendPings(l.lifetime)) }()
	go func() { l.fail(s.detectSilence(l.lifetime)) }()
	l.missingCount--
	if l.missingCount == 0 {
		close(l.connected)
	}
}

// WaitUntilConnected returns nil once the link has all of its connections.
func (l *Link) WaitUntilConnected(ctx context.Context) error {
	select {
	case <-l.connected:
		return context.Cause(l.lifetime)
	case <-l.lifetime.Done():
		return context.Cause(l.lifetime)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Invoke implements pool.Member. Like a call in one process, it returns only once its handler has, unless the
// link's lifetime ends. It does not read request after it has returned.
func (l *Link) Invoke(ctx context.Context, method string, request, response any) error {
	if err := l.WaitUntilConnected(ctx); err != nil {
		return err
	}
	m, err := encodeMessage(request)
	if err != nil {
		return fmt.Errorf("encode the request of %q: %w", method, err)
	}
	m.Method = method
	id, s, responses := messageID(l.lastID.Add(2)), l.selectStream(m), make(chan *message, 1)
	l.responses.Store(id+1, responses)
	defer l.responses.Delete(id + 1)
	if isComplete, err := s.sendMessage(ctx, id, m); err != nil {
		l.fail(err)
		return context.Cause(l.lifetime)
	} else if !isComplete {
		return ctx.Err()
	}
	// The cancel frame follows the request on its stream, and so cannot overtake it.
	defer context.AfterFunc(ctx, func() { s.sendSignal(cancelFrame, id) })()
	select {
	case <-l.lifetime.Done():
		return context.Cause(l.lifetime)
	case m = <-responses:
	}
	if m.Error == nil {
		return m.decode(response)
	} else if ctx.Err() != nil {
		return ctx.Err()
	}
	return errors.New(*m.Error)
}

func (l *Link) selectStream(m *message) *stream {
	if m.getSize() <= maxSmallSize {
		return l.streams[0]
	}
	return l.streams[len(l.streams)-1]
}

func (l *Link) deliverMessage(id messageID, m *message) {
	if id%2 == 0 {
		ctx, cancel := context.WithCancel(l.lifetime)
		l.handlers.Store(id, cancel)
		go l.serveRequest(ctx, id, m)
	} else if responses, isAwaited := l.responses.LoadAndDelete(id); isAwaited {
		responses.(chan *message) <- m
	}
}

func (l *Link) cancelHandler(id messageID) {
	if cancel, isRunning := l.handlers.LoadAndDelete(id); isRunning {
		cancel.(context.CancelFunc)()
	}
}

func (l *Link) serveRequest(ctx context.Context, id messageID, request *message) {
	defer l.cancelHandler(id)
	if l.WaitUntilConnected(l.lifetime) != nil {
		return
	}
	var response *message
	value, err := l.mux.ServeEncoded(ctx, request.Method, func(pointer any) error {
		// The encoding may hold a secret, and a handler that runs for long must not keep it alive.
		defer clear(request.segments)
		defer clear(request.segments[0])
		return request.decode(pointer)
	})
	secret, _ := value.(pool.Secret)
	defer clear(secret)
	if l.lifetime.Err() != nil {
		return // The caller learns the cause from the closed connection, not from a cancelled handler.
	}
	if err == nil {
		response, err = encodeMessage(value)
	}
	if err != nil {
		response, _ = encodeMessage(nil)
		response.Error = new(err.Error())
	}
	// A response is sent whole after a cancellation too, since it may report an effect.
	if _, err := l.selectStream(response).sendMessage(l.lifetime, id+1, response); err != nil {
		l.fail(err)
	}
}

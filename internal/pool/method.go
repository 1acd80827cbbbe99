// Package pool spreads an operator's work over several machines: one coordinator, which runs the state
// machines and signs, and workers, which compute, store and transfer. Without configured workers, the
// coordinator's own process is the only one. docs/design/pools.md has the design.
package pool

import (
	"context"
	"fmt"
	"sync"
)

// Member is the coordinator or a worker of one layout, as another member reaches it.
type Member interface {
	// Invoke runs the member's handler of method at most once, and stores its result through the pointer response.
	// The handler's context ends with ctx, and with the layout. Once the layout has ended, no handler starts.
	// Over a network, both values travel as CBOR, and an error keeps only its text.
	Invoke(ctx context.Context, method string, request, response any) error
}

// Method is the name of a remote procedure. A member in the same process gets the request itself and not
// a copy, so neither side may modify what a request or response refers to.
type Method[Request, Response any] string

// Empty is a request or response without content.
type Empty struct{}

// Secret is a response that its handler gives away, and that the caller must wipe. A network link wipes
// the handler's copy once it is sent, and passes it through no codec.
type Secret []byte

// Call runs m on member.
func (m Method[Request, Response]) Call(ctx context.Context, member Member, request Request) (response Response, err error) {
	err = member.Invoke(ctx, string(m), request, &response)
	return response, err
}

// Handle makes serve the handler of m in mux. Calls are concurrent, and arrive in any order.
func (m Method[Request, Response]) Handle(mux *Mux, serve func(context.Context, Request) (Response, error)) {
	mux.handlers.Store(string(m), typedHandler[Request, Response](serve))
}

type handler interface {
	invoke(ctx context.Context, request, response any) error
	serveEncoded(ctx context.Context, decode func(request any) error) (any, error)
}

type typedHandler[Request, Response any] func(context.Context, Request) (Response, error)

func (h typedHandler[Request, Response]) invoke(ctx context.Context, request, response any) (err error) {
	*response.(*Response), err = h(ctx, request.(Request))
	return err
}

func (h typedHandler[Request, Response]) serveEncoded(ctx context.Context, decode func(any) error) (any, error) {
	var request Request
	if err := decode(&request); err != nil {
		return nil, err
	}
	return h(ctx, request)
}

// Mux holds the handlers of one member in one layout. It is that Member for callers in the same process.
type Mux struct {
	lifetime context.Context
	handlers sync.Map

	mutex sync.RWMutex // Held for reading by each running handler.
}

// NewMux returns a Mux whose handlers run until lifetime is done.
func NewMux(lifetime context.Context) *Mux { return &Mux{lifetime: lifetime} }

// Invoke implements Member.
func (m *Mux) Invoke(ctx context.Context, method string, request, response any) error {
	return m.runHandler(ctx, method, func(ctx context.Context, h handler) error { return h.invoke(ctx, request, response) })
}

// ServeEncoded is Invoke for a request from the network, which decode stores through its pointer argument.
func (m *Mux) ServeEncoded(ctx context.Context, method string, decode func(request any) error) (response any, err error) {
	err = m.runHandler(ctx, method, func(ctx context.Context, h handler) (err error) {
		response, err = h.serveEncoded(ctx, decode)
		return err
	})
	return response, err
}

func (m *Mux) runHandler(ctx context.Context, method string, run func(context.Context, handler) error) error {
	// The lock is unavailable only after the lifetime.
	if !m.mutex.TryRLock() {
		return context.Cause(m.lifetime)
	}
	defer m.mutex.RUnlock()
	if m.lifetime.Err() != nil {
		return context.Cause(m.lifetime)
	}
	h, exists := m.handlers.Load(method)
	if !exists {
		return fmt.Errorf("pool: method %q has no handler", method)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(m.lifetime, cancel)()
	return run(ctx, h.(handler))
}

// WaitForHandlers returns once the lifetime is done and no handler runs.
func (m *Mux) WaitForHandlers() {
	<-m.lifetime.Done()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.handlers.Clear()
}

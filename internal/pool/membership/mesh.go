package membership

import (
	"context"
	"errors"
	"fmt"

	"petrel.example/petrel/internal/pool"
	"petrel.example/petrel/internal/pool/lan"
	"petrel.example/petrel/protocol"
)

// Attach registers a member's handlers in layout.Mux, and starts its services. It must not wait for a call to
// another member. detach runs once the layout has ended and no handler runs, and before the next Attach.
type Attach func(layout *pool.Layout) (detach func(), err error)

// mesh is one member's end of a layout.
type mesh struct {
	*pool.Layout
	cancel context.CancelCauseFunc
	links  map[protocol.PublicKey]*lan.Link
	// detached is closed once the layout has ended and its services have stopped.
	detached chan struct{}
}

// newMesh returns a layout without members, which ends with ctx.
func newMesh(ctx context.Context, announcement pool.Announcement) *mesh {
	m := &mesh{links: map[protocol.PublicKey]*lan.Link{}, detached: make(chan struct{})}
	layoutContext, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	m.Layout = &pool.Layout{Announcement: announcement, Context: layoutContext, Mux: pool.NewMux(layoutContext)}
	m.cancel = cancel
	m.endWith(ctx)
	return m
}

func (m *mesh) end(cause error) { m.cancel(fmt.Errorf("%w: %v", pool.ErrLayoutEnded, cause)) }

// endWith ends the layout when ctx ends.
func (m *mesh) endWith(ctx context.Context) {
	stop := context.AfterFunc(ctx, func() { m.end(context.Cause(ctx)) })
	context.AfterFunc(m.Context, func() { stop() })
}

// addLink returns the unconnected link to the member with key.
func (m *mesh) addLink(key protocol.PublicKey, description string) *lan.Link {
	fail := func(err error) { m.end(fmt.Errorf("connection to %s: %w", description, err)) }
	m.links[key] = lan.NewLink(m.Context, fail, m.Mux, layoutConnectionCount)
	return m.links[key]
}

// attachServices must be called once. An error ends the layout.
func (m *mesh) attachServices(attach Attach) error {
	detach, err := attach(m.Layout)
	if err != nil {
		m.end(err)
		detach = func() {}
	}
	go func() {
		m.Mux.WaitForHandlers()
		detach()
		close(m.detached)
	}()
	return err
}

// stop ends the layout, and waits for its services. m may be nil.
func (m *mesh) stop(cause error) {
	if m != nil {
		m.end(cause)
		<-m.detached
	}
}

// isLive reports whether the layout has not ended. m may be nil.
func (m *mesh) isLive() bool { return m != nil && m.Context.Err() == nil }

// admitConnection accepts only a connection of this layout, from another of its members. m may be nil.
func (m *mesh) admitConnection(key protocol.PublicKey, request greeting) (lan.Admission, error) {
	if !m.isLive() || request.LayoutID == nil || *request.LayoutID != m.ID || m.links[key] == nil {
		return lan.Admission{}, errors.New("the connection is not from a member of the current layout")
	}
	return lan.Admission{Use: func(c *lan.Connection) { m.links[key].AddConnection(request.ConnectionIndex, c) }}, nil
}

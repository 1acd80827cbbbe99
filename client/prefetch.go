package client

import (
	"context"
	"sync"

	"petrel.example/petrel/protocol"
)

// PrepareFunc does the slow part of a follower's work on a round. Another header can replace
// header before the round is handled, so the call must have no effect that depends on the round's finality.
type PrepareFunc[T any] func(ctx context.Context, source *Client, header protocol.Header) (T, error)

// roundPrefetch runs at most one call of prepare ahead of its caller.
type roundPrefetch[T any] struct {
	prepare PrepareFunc[T]
	header  protocol.Header
	cancel  context.CancelFunc // Nil while idle.
	running sync.WaitGroup
	result  T
	err     error
}

func (p *roundPrefetch[T]) startCall(ctx context.Context, source *Client, header protocol.Header) {
	p.discardResult()
	ctx, p.cancel = context.WithCancel(ctx)
	p.header = header
	p.running.Go(func() { p.result, p.err = p.prepare(ctx, source, header) })
}

// takeResult returns the result of the running call if that is for header, and otherwise of a new one.
func (p *roundPrefetch[T]) takeResult(ctx context.Context, source *Client, header protocol.Header) (T, error) {
	if p.cancel == nil || p.header != header {
		p.startCall(ctx, source, header)
	}
	defer p.discardResult()
	p.running.Wait()
	return p.result, p.err
}

// discardResult ends the call, if any, and waits for it.
func (p *roundPrefetch[T]) discardResult() {
	if p.cancel != nil {
		p.cancel()
	}
	p.running.Wait()
	p.cancel, p.result = nil, *new(T)
}

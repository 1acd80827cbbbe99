package client

import (
	"context"
	"sync"

	"petrel.example/petrel/protocol"
)

// outputPrefetch runs at most one GetVerifiedOutputs ahead of its caller. The zero value is idle.
type outputPrefetch struct {
	header  protocol.Header
	cancel  context.CancelFunc // Nil while idle.
	running sync.WaitGroup
	outputs []Output
	err     error
}

func (p *outputPrefetch) startDownload(ctx context.Context, source *Client, header protocol.Header) {
	p.discardOutputs()
	ctx, p.cancel = context.WithCancel(ctx)
	p.header = header
	p.running.Go(func() { p.outputs, p.err = source.GetVerifiedOutputs(ctx, header) })
}

// takeOutputs returns the result of the running download if that is for header, and otherwise of a new one.
func (p *outputPrefetch) takeOutputs(ctx context.Context, source *Client, header protocol.Header) ([]Output, error) {
	if p.cancel == nil || p.header != header {
		p.startDownload(ctx, source, header)
	}
	defer p.discardOutputs()
	p.running.Wait()
	return p.outputs, p.err
}

// discardOutputs ends the download, if any, and waits for it.
func (p *outputPrefetch) discardOutputs() {
	if p.cancel != nil {
		p.cancel()
	}
	p.running.Wait()
	p.cancel, p.outputs = nil, nil
}

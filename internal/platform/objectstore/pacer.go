package objectstore

import (
	"context"
	"io"
)

// Pacer waits until an upload may send data, which it must not modify. Its calls are concurrent.
type Pacer func(ctx context.Context, data []byte) error

type pacerKey struct{}

// WithPacer returns a context whose uploads to a bucket wait for pacer, unless that is nil.
func WithPacer(ctx context.Context, pacer Pacer) context.Context {
	return context.WithValue(ctx, pacerKey{}, pacer)
}

// progressReader is given each piece of an upload before that is sent.
type progressReader struct {
	ctx   context.Context
	pacer Pacer
}

func newProgressReader(ctx context.Context) io.Reader {
	if pacer, _ := ctx.Value(pacerKey{}).(Pacer); pacer != nil {
		return progressReader{ctx, pacer}
	}
	return nil
}

func (r progressReader) Read(data []byte) (int, error) { return len(data), r.pacer(r.ctx, data) }

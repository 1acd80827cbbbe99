package client

import (
	"context"

	"petrel.example/petrel/client/wire"
)

// GetTrace returns the operator's unsigned record of its work on a recent round. If it
// has none, the refusal's code is wire.CodeNotFound.
func (e *Endpoint) GetTrace(ctx context.Context, round uint64) (*wire.Trace, error) {
	return fetchJSON[wire.Trace](ctx, e, httpRequest{url: e.formatURL("/v1/rounds/%d/trace", round)})
}

package client

import (
	"context"

	"petrel.example/petrel/client/wire"
)

// maxTraceEntryCount is about three times what an operator records.
const maxTraceEntryCount = 8192

// GetTrace returns the operator's unsigned record of its work on a recent round. If it
// has none, the refusal's code is wire.CodeNotFound.
func (e *Endpoint) GetTrace(ctx context.Context, round uint64) (*wire.Trace, error) {
	trace, err := fetchJSON[wire.Trace](ctx, e, httpRequest{url: e.formatURL("/v1/rounds/%d/trace", round)})
	if err == nil && len(trace.Spans)+len(trace.Samples) > maxTraceEntryCount {
		return nil, newInvalidResponseError("%d spans and %d samples, expected at most %d together", len(trace.Spans), len(trace.Samples), maxTraceEntryCount)
	}
	return trace, err
}

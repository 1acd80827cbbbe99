package transport

import (
	"context"
	"net/http"
	"strconv"
)

// maxRateHeader asks for a response at no more than this many bytes a second.
const maxRateHeader = "Petrel-Max-Rate"

type linkShareKey struct{}

// WithLinkShare returns the context for bulk requests whose responses should build no queue in front of this
// operator's link. Each asks for the fraction share of congestion.Rates.Available.
func WithLinkShare(ctx context.Context, share float64) context.Context {
	return context.WithValue(ctx, linkShareKey{}, share)
}

func (t *Transport) setMaxRate(request *http.Request) {
	if share, _ := request.Context().Value(linkShareKey{}).(float64); share > 0 {
		request.Header.Set(maxRateHeader, strconv.Itoa(int(share*t.scheduler.GetRates().Available)))
	}
}

// parseMaxRate returns 0, which means any rate, unless request has a valid header.
func parseMaxRate(request *http.Request) float64 {
	rate, _ := strconv.ParseUint(request.Header.Get(maxRateHeader), 10, 32)
	return float64(rate)
}

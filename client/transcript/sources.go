package transcript

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"time"

	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/download"
	"petrel.example/petrel/internal/failover"
)

// listOperatorSources returns a source for each connection to one of endpoints. Each
// starts at its own operator, so a faster operator serves more pieces.
func (f *Fetcher) listOperatorSources(
	offered offer, endpoints []*apiclient.Endpoint, meter *download.LinkMeter,
) (sources []download.Source) {
	var latency failover.LatencyAverage
	for connection := range download.ConnectionsPerOperator * max(len(endpoints), 2) {
		// The operator that made the offer is the first fallback, because it alone is known to hold every file.
		order := failover.MoveToFront(failover.MoveToFront(endpoints, offered.Endpoint),
			endpoints[connection%len(endpoints)])
		readPiece := func(ctx context.Context, p download.Piece) (*bytes.Buffer, error) {
			plan := f.roster.PlanDownload(order, p.Size)
			plan.HedgeDelay, plan.IsLinkSaturated = latency.GetHedgeDelay(plan.HedgeDelay), meter.IsSaturated
			return failover.AskAny(ctx, f.roster, plan,
				func(ctx context.Context, endpoint *apiclient.Endpoint) (*bytes.Buffer, error) {
					start, header := time.Now(), http.Header{}
					if endpoint != offered.Endpoint {
						header.Set("If-Match", `"`+p.Entry.Hash.String()+`"`)
					}
					buffer, err := download.FetchPiece(ctx, f.httpClient,
						endpoint.FormatTranscriptURL(offered.Value.Round)+"/"+p.Entry.Name+download.PieceWaitQuery, p, header, download.MeteredResponse{Meter: meter, Endpoint: endpoint})
					if err == nil {
						latency.AddSample(time.Since(start))
					}
					return buffer, err
				})
		}
		sources = append(sources, download.Source{ReadPiece: readPiece, IsDistant: f.isDistant(order[0], endpoints)})
	}
	return sources
}

// isDistant reports whether a healthy one of endpoints answers much sooner than endpoint.
func (f *Fetcher) isDistant(endpoint *apiclient.Endpoint, endpoints []*apiclient.Endpoint) bool {
	const minDifference = 10 * time.Millisecond
	return slices.ContainsFunc(endpoints, func(other *apiclient.Endpoint) bool {
		return f.roster.GetHealth(other).IsHealthy() &&
			3*f.roster.GetHealth(other).GetMinLatency()+minDifference < f.roster.GetHealth(endpoint).GetMinLatency()
	})
}

package transcript

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/download"
	"petrel.example/petrel/internal/failover"
)

// maxPieceAttemptCount keeps one cut connection to a mirror from discarding the pieces of large files.
const maxPieceAttemptCount = 3

// origin names the servers of a transcript's pieces, in a form that a worker of a Pool can use too.
type origin struct {
	// URLs has the transcript's URL at each operator in roster order, or its only URL if Operator is 0.
	URLs []string
	// Quorum is that of the operators.
	Quorum int
	// Operator has offered the manifest. With IsOnlyOperator, no other is asked.
	Operator       int
	IsOnlyOperator bool
}

func (e *export) newPieceTransfer(servers origin, timeout *download.Timeout) transfer {
	if servers.Operator == 0 {
		return transfer{origin: servers, timeout: timeout, sources: listServerSources(e.httpClient, servers.URLs[0])}
	}
	return transfer{origin: servers, timeout: timeout, sources: e.listOperatorSources(servers)}
}

func listServerSources(httpClient *http.Client, url string) []download.Source {
	fetchPiece := func(ctx context.Context, p download.Piece) (buffer *bytes.Buffer, err error) {
		for range maxPieceAttemptCount {
			buffer, err = download.FetchPiece(ctx, httpClient, wire.JoinLocation(url, p.Entry.Name), p, http.Header{},
				download.MeteredResponse{})
			if !errors.Is(err, io.ErrUnexpectedEOF) {
				break
			}
		}
		return buffer, err
	}
	return slices.Repeat([]download.Source{{ReadPiece: fetchPiece}}, download.ConnectionsPerMirror)
}

// listOperatorSources returns a source for each connection to an operator. Each
// starts at its own operator, so a faster operator serves more pieces.
func (e *export) listOperatorSources(servers origin) (sources []download.Source) {
	roster, meter := e.roster, e.meter
	publisher, endpoints := roster.GetEndpoint(servers.Operator), roster.RankedEndpoints
	if servers.IsOnlyOperator {
		endpoints = []*apiclient.Endpoint{publisher}
	}
	var latency failover.LatencyAverage
	for connection := range download.ConnectionsPerOperator * max(len(endpoints), 2) {
		// The operator that made the offer is the first fallback, because it alone is known to hold every file.
		order := failover.MoveToFront(failover.MoveToFront(endpoints, publisher),
			endpoints[connection%len(endpoints)])
		readPiece := func(ctx context.Context, p download.Piece) (*bytes.Buffer, error) {
			plan := roster.PlanDownload(order, p.Size)
			plan.HedgeDelay, plan.IsLinkSaturated = latency.GetHedgeDelay(plan.HedgeDelay), meter.IsSaturated
			return failover.AskAny(ctx, roster, plan,
				func(ctx context.Context, endpoint *apiclient.Endpoint) (*bytes.Buffer, error) {
					start, header := time.Now(), http.Header{}
					if endpoint != publisher {
						header.Set("If-Match", `"`+p.Entry.Hash.String()+`"`)
					}
					buffer, err := download.FetchPiece(ctx, e.fetcher.httpClient,
						servers.URLs[endpoint.Index-1]+"/"+p.Entry.Name+download.PieceWaitQuery, p, header,
						download.MeteredResponse{Meter: meter, Endpoint: endpoint})
					if err == nil {
						latency.AddSample(time.Since(start))
					}
					return buffer, err
				})
		}
		sources = append(sources, download.Source{ReadPiece: readPiece, IsDistant: isDistant(roster, order[0], endpoints)})
	}
	return sources
}

// isDistant reports whether a healthy one of endpoints answers much sooner than endpoint.
func isDistant(roster *failover.Roster, endpoint *apiclient.Endpoint, endpoints []*apiclient.Endpoint) bool {
	const minDifference = 10 * time.Millisecond
	return slices.ContainsFunc(endpoints, func(other *apiclient.Endpoint) bool {
		return roster.GetHealth(other).IsHealthy() &&
			3*roster.GetHealth(other).GetMinLatency()+minDifference < roster.GetHealth(endpoint).GetMinLatency()
	})
}

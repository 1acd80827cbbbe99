// Package transcript downloads and verifies the transcripts of rounds, and the evidence against
// operators. [petrel.example/petrel/client.Client.Transcripts] returns the [Fetcher] of a network.
package transcript

import (
	"net/http"
	"sync/atomic"
	"time"

	"petrel.example/petrel/client/internal/published"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/handover"
	"petrel.example/petrel/internal/netview"
)

// Fetcher gets the transcripts of one network from its operators, a URL or a directory.
// It is safe for concurrent use.
type Fetcher struct {
	httpClient *http.Client
	tracker    *handover.Tracker
	view       *netview.View
	rosters    *failover.Rosters
	mirror     *handover.Mirror
	reader     *published.Reader
	pool       *Pool // Of client.Options.

	holderStates failover.EndpointMap[holderState]
}

// holderState limits the waits for an operator that may hold the last copy of a pruned round.
type holderState struct {
	// hasExhaustedRetries is set from a failed wait until the operator serves a manifest or reports one as pruned.
	hasExhaustedRetries atomic.Bool
	// shortGraceUntil ends the period after a timeout of its manifest in which the operator has only
	// failover.QuorumGracePeriod.
	shortGraceUntil atomic.Pointer[time.Time]
}

// NewFetcher is for package client. Programs call Client.Transcripts.
func NewFetcher(t *handover.Tracker, pool *Pool) *Fetcher {
	return &Fetcher{
		httpClient: t.HTTPClient,
		tracker:    t,
		view:       t.View,
		rosters:    t.Rosters,
		mirror:     t.Mirror,
		reader:     published.NewReader(t),
		pool:       pool,
	}
}

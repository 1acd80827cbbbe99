// Package failover spreads a request over the operators of a network. It moves on from one that
// fails, hedges one that is slow, and remembers both for later requests.
package failover

import (
	"cmp"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/netview"
)

// Options has the meaning of the fields of client.Options. Both durations are required.
type Options struct {
	PreferredEntries         []int
	HedgeDelay, RetryTimeout time.Duration
	OnRetry                  func(error)
}

// Roster holds the endpoints of one network and their health. It is safe for concurrent use.
type Roster struct {
	Options
	Endpoints       []*apiclient.Endpoint // In roster order.
	RankedEndpoints []*apiclient.Endpoint // In order of preference.
	PreferredCount  int                   // The number of RankedEndpoints that share bulk submissions.

	quorum     int
	healths    []*Health // In roster order.
	hedgeSlots *semaphore.Weighted
}

// NewRoster ranks options.PreferredEntries first, and the other operators of view in random order.
func NewRoster(view *netview.View, httpClient *http.Client, options Options) *Roster {
	roster := &Roster{Options: options, quorum: view.Network().Quorum()}
	roster.hedgeSlots = semaphore.NewWeighted(maxHedgingRequests)
	for _, operator := range view.Network().Operators {
		roster.Endpoints = append(roster.Endpoints, apiclient.NewEndpoint(view, httpClient, operator.Index))
		roster.healths = append(roster.healths, newHealth())
	}
	appendRanked := func(index int) {
		endpoint := roster.GetEndpoint(index)
		if endpoint != nil && !slices.Contains(roster.RankedEndpoints, endpoint) {
			roster.RankedEndpoints = append(roster.RankedEndpoints, endpoint)
		}
	}
	for _, index := range options.PreferredEntries {
		appendRanked(index)
	}
	roster.PreferredCount = cmp.Or(len(roster.RankedEndpoints), len(roster.Endpoints))
	for _, offset := range rand.Perm(len(roster.Endpoints)) {
		appendRanked(offset + 1)
	}
	return roster
}

// GetHealth returns the circuit breaker of endpoint.
func (roster *Roster) GetHealth(endpoint *apiclient.Endpoint) *Health {
	return roster.healths[endpoint.Index-1]
}

// GetEndpoint returns the endpoint of the operator with the roster index, or nil if there is none.
func (roster *Roster) GetEndpoint(index int) *apiclient.Endpoint {
	if index < 1 || index > len(roster.Endpoints) {
		return nil
	}
	return roster.Endpoints[index-1]
}

// ReportRetry passes err to OnRetry, if that is set.
func (roster *Roster) ReportRetry(err error) {
	if roster.OnRetry != nil {
		roster.OnRetry(err)
	}
}

// PlanDownload returns the plan for a response of about size bytes from one of endpoints.
func (roster *Roster) PlanDownload(endpoints []*apiclient.Endpoint, size int64) Plan {
	const hedgeDelayPerByte = time.Second / (2 << 20)
	return Plan{Endpoints: endpoints, HedgeDelay: roster.HedgeDelay + time.Duration(size)*hedgeDelayPerByte,
		isExhaustive: true}
}

// PlanQuery returns the plan for a small response from any operator.
func (roster *Roster) PlanQuery() Plan {
	return Plan{Endpoints: roster.RankedEndpoints, HedgeDelay: roster.HedgeDelay}
}

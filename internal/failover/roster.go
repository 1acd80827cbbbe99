// Package failover spreads a request over the operators of a network. It moves on from one that
// fails, hedges one that is slow, and remembers both for later requests.
package failover

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/protocol"
)

// Roster holds the endpoints of one roster and their health. It is safe for concurrent use.
type Roster struct {
	*Options
	Endpoints       []*apiclient.Endpoint // In roster order.
	RankedEndpoints []*apiclient.Endpoint // In order of preference.
	PreferredCount  int                   // The number of RankedEndpoints that share bulk submissions.
	Quorum          int

	healths    []*Health // In roster order.
	hedgeSlots *semaphore.Weighted
}

// newRoster ranks Options.PreferredEntries first, and the other operators of members in random order.
func newRoster(rosters *Rosters, members *protocol.Network, operatorCount, quorum int) *Roster {
	roster := &Roster{Options: &rosters.Options, Quorum: quorum, hedgeSlots: rosters.hedgeSlots}
	for offset := range operatorCount {
		endpoint := apiclient.NewEndpoint(rosters.view, rosters.httpClient, members, offset+1)
		roster.Endpoints, roster.healths = append(roster.Endpoints, endpoint), append(roster.healths, newHealth())
	}
	appendRanked := func(index int) {
		endpoint := roster.GetEndpoint(index)
		if endpoint != nil && !slices.Contains(roster.RankedEndpoints, endpoint) {
			roster.RankedEndpoints = append(roster.RankedEndpoints, endpoint)
		}
	}
	for _, index := range roster.PreferredEntries {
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

// PlanQuery returns the plan for a small response from any operator.
func (roster *Roster) PlanQuery() Plan {
	return Plan{Endpoints: roster.RankedEndpoints, HedgeDelay: roster.HedgeDelay}
}

package failover

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/netview"
)

// Options has the meaning of the fields of client.Options. Both durations are required.
type Options struct {
	PreferredEntries         []int
	HedgeDelay, RetryTimeout time.Duration
	OnRetry                  func(error)
}

// ReportRetry passes err to OnRetry, if that is set.
func (o *Options) ReportRetry(err error) {
	if o.OnRetry != nil {
		o.OnRetry(err)
	}
}

// PlanDownload returns the plan for a response of about size bytes from one of endpoints.
func (o *Options) PlanDownload(endpoints []*apiclient.Endpoint, size int64) Plan {
	const hedgeDelayPerByte = time.Second / (2 << 20)
	return Plan{Endpoints: endpoints, HedgeDelay: o.HedgeDelay + time.Duration(size)*hedgeDelayPerByte,
		isExhaustive: true}
}

// Rosters holds a Roster for each roster of one network that its view has verified. It is safe for concurrent use.
type Rosters struct {
	Options

	view       *netview.View
	httpClient *http.Client
	hedgeSlots *semaphore.Weighted
	byID       sync.Map // From a roster ID to its *Roster.
}

// NewRosters returns the rosters of view. It sends nothing.
func NewRosters(view *netview.View, httpClient *http.Client, options Options) *Rosters {
	return &Rosters{Options: options, view: view, httpClient: httpClient,
		hedgeSlots: semaphore.NewWeighted(maxHedgingRequests)}
}

// Find returns the roster that signs for round, which can also be a label.
func (r *Rosters) Find(round uint64) *Roster {
	members := r.view.FindRoster(round)
	stored, isStored := r.byID.Load(members.GetRosterID())
	if !isStored {
		stored, _ = r.byID.LoadOrStore(members.GetRosterID(), newRoster(r, members, members.OperatorCount(), members.Quorum()))
	}
	return stored.(*Roster)
}

// NewAnonymous returns a roster of serverCount servers whose URLs only the caller knows.
func (r *Rosters) NewAnonymous(serverCount, quorum int) *Roster {
	return newRoster(r, nil, serverCount, quorum)
}

// GetActive returns the roster of the round after the highest verified header.
func (r *Rosters) GetActive() *Roster { return r.Find(r.view.Headers.GetLatestRound() + 1) }

// GetOpen returns the roster of the open round, or GetActive if that is later.
func (r *Rosters) GetOpen() *Roster { return r.Find(r.view.GetCurrentLabel()) }

// ListHolders returns the distinct rosters that can serve the data of round, in order of preference. Operators
// that have left may be gone, and those that have joined may not have copied the archive yet.
func (r *Rosters) ListHolders(round uint64) (rosters []*Roster) {
	labels := []uint64{max(round, r.view.Headers.GetLatestRound()+1), round, max(round, r.view.GetOpenRound())}
	for _, label := range labels {
		if roster := r.Find(label); !slices.Contains(rosters, roster) {
			rosters = append(rosters, roster)
		}
	}
	return rosters
}

// RosterFunc sends a request to the operators of one roster.
type RosterFunc[T any] func(context.Context, *Roster) (T, error)

// AskRosters calls request for each result of listRosters in turn, for as long as it fails because of the operators.
// It lists them again after each failure, which can have revealed a roster change. If all fail, the error is that of
// the first roster in the last list.
func AskRosters[T any](ctx context.Context, listRosters func() []*Roster, request RosterFunc[T]) (value T, err error) {
	var failures map[*Roster]error
	for {
		rosters := listRosters()
		index := slices.IndexFunc(rosters, func(roster *Roster) bool { return failures[roster] == nil })
		if index < 0 {
			return value, failures[rosters[0]]
		}
		value, err = request(ctx, rosters[index])
		if !IsRosterFailure(err) || ctx.Err() != nil {
			return value, err
		} else if failures == nil {
			failures = map[*Roster]error{}
		}
		failures[rosters[index]] = err
	}
}

// IsRosterFailure reports whether err is a refusal or a fault of operators, so that other operators could succeed.
func IsRosterFailure(err error) bool {
	return fetch.IsOperatorFault(err) || fetch.GetProblemCode(err) != ""
}

// EndpointMap holds a value for each endpoint of any roster. The zero value is ready, and safe for concurrent use.
type EndpointMap[T any] struct{ values sync.Map }

// Get returns the value of endpoint, which starts as the zero value.
func (m *EndpointMap[T]) Get(endpoint *apiclient.Endpoint) *T {
	value, isStored := m.values.Load(endpoint)
	if !isStored {
		value, _ = m.values.LoadOrStore(endpoint, new(T))
	}
	return value.(*T)
}

package handover

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/protocol"
)

const (
	// sharedRefreshTimeout bounds the request of RefreshIfOlder, which precedes signing.
	sharedRefreshTimeout = 3 * time.Second
	// formerURLDelay is how long the current URLs have to answer before the former ones are asked for amendments too.
	formerURLDelay = time.Second
	// outageRefreshTimeout bounds the search for other addresses between two retries.
	outageRefreshTimeout = 5 * time.Second
)

// RefreshIfStale adopts the amendments unless that has succeeded within the last round
// and the network is not closing. The request that follows it reports an outage.
func (t *Tracker) RefreshIfStale(ctx context.Context) {
	last := t.lastRefresh.Load()
	if last == nil || last.err != nil || time.Since(last.time) >= t.network.RoundDuration ||
		t.View.Configuration().LatestSettings().FinalRound != 0 {
		ctx, cancel := context.WithTimeout(ctx, outageRefreshTimeout)
		defer cancel()
		t.RefreshConfiguration(ctx)
	}
}

// RefreshAddresses looks for other addresses of this network and its successors, after a request has failed.
func (t *Tracker) RefreshAddresses(ctx context.Context) {
	for ; t != nil; t = t.GetOpenedSuccessor() {
		t.confirmFile(ctx)
		ctx, cancel := context.WithTimeout(ctx, outageRefreshTimeout)
		t.RefreshConfiguration(ctx)
		cancel()
	}
}

// confirmFile replaces the addresses of a file from a mirror by those that a quorum of the predecessor's operators
// serves.
func (t *Tracker) confirmFile(ctx context.Context) {
	predecessor := t.confirmingTracker.Load()
	if predecessor == nil || t.View.ConfirmedFile.Load() != nil {
		return
	}
	predecessor.confirmFile(ctx)
	ctx, cancel := context.WithTimeout(ctx, outageRefreshTimeout)
	defer cancel()
	if network, err := predecessor.fetchAgreedSuccessor(ctx, t.network.ID); err == nil {
		t.View.ConfirmedFile.Store(network)
	}
}

// FetchOpenRound returns the open round by the clocks of a quorum of operators that agree, of which at least one is
// honest.
func (t *Tracker) FetchOpenRound(ctx context.Context) (uint64, error) {
	urls := t.View.ListBaseURLs()
	round, err := t.Clock.fetchAgreedRound(ctx)
	if err != nil {
		t.RefreshIfStale(ctx)
		if !slices.Equal(urls, t.View.ListBaseURLs()) {
			return t.Clock.fetchAgreedRound(ctx)
		}
	}
	return round, err
}

// fetchConfigurations adopts the amendments of the operators, and returns the latest round
// of each that answered. They may have shut down after a handover, so it also asks
// Options.Successors and Options.Mirror. It succeeds as soon as isSufficient holds.
func (t *Tracker) fetchConfigurations(
	ctx context.Context, isSufficient func() bool,
) ([]failover.Answer[uint64], error) {
	for {
		roster, urls := t.Rosters.GetOpen(), t.View.ListBaseURLs()
		answers, err := t.askForConfigurations(ctx, roster, isSufficient)
		// Operators that have left know nothing of later changes.
		if roster == t.Rosters.GetOpen() && (len(answers) >= roster.Quorum || slices.Equal(urls, t.View.ListBaseURLs())) {
			return answers, err
		}
	}
}

// askForConfigurations is fetchConfigurations at the addresses that the client knows.
func (t *Tracker) askForConfigurations(
	ctx context.Context, roster *failover.Roster, isSufficient func() bool,
) ([]failover.Answer[uint64], error) {
	if isSufficient() {
		return nil, nil
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	cancelIfSufficient := func(uint64, error) {
		if isSufficient() {
			cancel()
		}
	}
	for _, url := range t.listHandoverURLs() {
		requests.Go(func() { cancelIfSufficient(t.adoptAmendmentsAt(ctx, t.HTTPClient, url)) })
	}
	if t.options.Mirror != "" {
		requests.Go(func() { cancelIfSufficient(t.AdoptMirroredAmendments(ctx)) })
	}
	delay, endDelay := context.WithTimeout(ctx, formerURLDelay)
	defer endDelay()
	currentURLs := t.View.ListBaseURLs()
	for _, url := range t.View.ListFormerURLs() {
		requests.Go(func() {
			<-delay.Done()
			if _, err := t.adoptAmendmentsAt(ctx, t.HTTPClient, url+"/v1/amendments"); err == nil &&
				!slices.Equal(currentURLs, t.View.ListBaseURLs()) {
				cancel() // The caller starts again at the new addresses.
			}
		})
	}
	answers, err := failover.AskAll(ctx, roster, t.fetchLatestConfiguration)
	if len(answers) < roster.Quorum && !isSufficient() { // Those few can be stale.
		endDelay()
		defer time.AfterFunc(failover.FirstAnswerGracePeriod, cancel).Stop()
		requests.Wait()
	}
	if isSufficient() {
		return answers, nil
	}
	return answers, err
}

// listHandoverURLs returns where the operators of Options.Successors would serve this network's amendments.
func (t *Tracker) listHandoverURLs() (urls []string) {
	for _, network := range t.options.Successors {
		if network.Predecessor.IsZero() || network.ID == t.network.ID {
			continue
		}
		for _, operator := range network.Operators {
			urls = append(urls, wire.FormatPredecessorURL(operator.APIURL, t.network.ID))
		}
	}
	return urls
}

// AdoptMirroredAmendments verifies and adopts the amendments in Options.Mirror, and returns the round of their header.
func (t *Tracker) AdoptMirroredAmendments(ctx context.Context) (round uint64, err error) {
	location := wire.JoinLocation(t.Mirror.Locate(ctx), wire.MirrorAmendmentsFile)
	return t.adoptAmendmentsAt(ctx, t.Mirror.HTTPClient, location)
}

func (t *Tracker) adoptAmendmentsAt(ctx context.Context, httpClient *http.Client, location string) (uint64, error) {
	text, err := fetch.ReadLocation(ctx, httpClient, location, fetch.MaxAmendmentsSize)
	if err != nil {
		return 0, err
	}
	document, err := fetch.DecodeDocument[wire.Amendments](text, fetch.MaxAmendmentsSize)
	if err != nil {
		return 0, err
	}
	return t.View.AdoptAmendments(document, nil)
}

// fetchLatestConfiguration also works if an operator of a successor has taken over the URL of endpoint.
func (t *Tracker) fetchLatestConfiguration(
	ctx context.Context, endpoint *apiclient.Endpoint,
) (round uint64, err error) {
	round, err = endpoint.FetchConfiguration(ctx, nil)
	if errors.Is(err, fetch.ErrInvalidResponse) ||
		(err == nil && round == 0 && t.View.GetOpenRound() > protocol.AmendmentDelay) {
		if round, err := t.adoptAmendmentsAt(ctx, t.HTTPClient, wire.FormatPredecessorURL(endpoint.FormatURL(""), t.network.ID)); err == nil && t.View.HasSuccessor() {
			return round, nil
		}
	}
	return round, err
}

// refreshResult is the outcome of the last attempt to learn the amendments.
type refreshResult struct {
	time time.Time
	err  error
}

// RefreshIfOlder refreshes the configuration unless that was attempted within
// maxAge, and returns the error of the last attempt. Concurrent calls share one request.
func (t *Tracker) RefreshIfOlder(maxAge time.Duration) error {
	return t.refreshIfOlder(context.Background(), maxAge)
}

func (t *Tracker) refreshIfOlder(ctx context.Context, maxAge time.Duration) error {
	if err := t.refreshLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.refreshLock.Release(1)
	if last := t.lastRefresh.Load(); last != nil && time.Since(last.time) < maxAge {
		return last.err
	}
	refreshContext, cancel := context.WithTimeout(ctx, sharedRefreshTimeout)
	defer cancel()
	_, err := t.fetchConfigurations(refreshContext, t.View.HasEnded)
	if ctx.Err() == nil { // The next caller repeats an attempt that this one has abandoned.
		t.lastRefresh.Store(&refreshResult{time.Now(), err})
	}
	return err
}

// RefreshConfiguration adopts the latest amendments that any responsive operator can prove.
func (t *Tracker) RefreshConfiguration(ctx context.Context) error {
	_, err := t.fetchConfigurations(ctx, t.View.HasEnded)
	t.lastRefresh.Store(&refreshResult{time.Now(), err})
	return t.View.Headers.ExplainFailure(err)
}

// AdoptAmendments is RefreshConfiguration for a machine without a connection: document is a saved copy of an
// operator's /v1/amendments, which it verifies.
func (t *Tracker) AdoptAmendments(document *wire.Amendments) error {
	_, err := t.View.AdoptAmendments(document, nil)
	if err == nil {
		t.lastRefresh.Store(&refreshResult{time: time.Now()})
	}
	return err
}

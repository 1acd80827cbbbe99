package transcript

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/client/internal/published"
	"petrel.example/petrel/internal/download"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// VerifyOtherTranscripts tries once to verify each transcript of a round whose manifest differs
// from that of the valid one in report. It returns the *verify.Failure of each that is invalid.
// A transcript that does not arrive in time is neither a failure nor an error.
func (f *Fetcher) VerifyOtherTranscripts(ctx context.Context, report *verify.Report) (rejections []error, err error) {
	header := report.Header.Header
	e := &export{fetcher: f, files: new(download.Set), shouldVerify: true}
	e.selectRoster(f.rosters.ListHolders(header.Round)[0], header)
	defer e.files.Close()
	offers, _ := e.fetchOffers(ctx, header, len(e.roster.Endpoints))
	offers = e.addLateOffers(ctx, header, offers)
	tried := []protocol.Manifest{report.Manifest}
	for _, other := range e.sortOffers(offers) {
		if slices.ContainsFunc(tried, func(manifest protocol.Manifest) bool {
			return isSameTranscript(manifest, other.Value)
		}) {
			continue
		}
		tried = append(tried, other.Value)
		if err := e.saveWholeFiles(ctx, offers, other.Value, 0); published.IsRejection(err) {
			rejections = append(rejections, err)
		} else if fetch.IsLocalFailure(err) {
			return rejections, err
		}
	}
	return rejections, cmp.Or(f.view.Headers.GetFork(), ctx.Err())
}

// addLateOffers asks the operators that are not in offers again, and gives them failover.FirstAnswerGracePeriod.
// One that misses that limit is skipped for maxShortGraceDuration, so it delays a series of rounds once.
func (e *export) addLateOffers(ctx context.Context, header protocol.Header, offers []offer) []offer {
	ctx, cancel := context.WithTimeout(ctx, failover.FirstAnswerGracePeriod)
	defer cancel()
	f := e.fetcher
	var requests sync.WaitGroup
	lateOffers := make([]offer, len(e.roster.Endpoints))
	for index, endpoint := range e.roster.Endpoints {
		if fetch.IsInFuture(f.holderStates.Get(endpoint).shortGraceUntil.Load()) ||
			slices.ContainsFunc(offers, func(other offer) bool {
				return other.Endpoint == endpoint
			}) {
			continue
		}
		requests.Go(func() {
			manifest, transcriptHeader, err := f.fetchManifest(ctx, f.httpClient,
				endpoint.FormatTranscriptURL(header.Round), "")
			if err == nil && transcriptHeader == header {
				lateOffers[index] = offer{Endpoint: endpoint, Value: manifest}
			} else if ctx.Err() != nil {
				f.holderStates.Get(endpoint).shortGraceUntil.Store(new(time.Now().Add(maxShortGraceDuration)))
			}
		})
	}
	requests.Wait()
	return append(offers, slices.DeleteFunc(lateOffers, func(late offer) bool { return late.Endpoint == nil })...)
}

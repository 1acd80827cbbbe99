package transcript

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/client/internal/published"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/internal/download"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/handover"
	"petrel.example/petrel/internal/platform/retry"
	"petrel.example/petrel/protocol"
)

// The first timeout of a transcript's download is a multiple of Options.HedgeDelay,
// plus at most the time for its inputs at about 2 MB/s.
const (
	offerTimeoutFactor   = 25
	offerTimeoutPerInput = time.Millisecond
)

// publicationWaitQuery lets an operator that publishes a moment after the first one make an offer.
const publicationWaitQuery = "?wait=1s"

// maxShortGraceDuration is the time after which a silent operator has failover.FirstAnswerGracePeriod again for a
// manifest.
const maxShortGraceDuration = 20 * time.Second

// maxToleratedUnsharedSize covers the JSON files, in which honest operators often differ.
const maxToleratedUnsharedSize = 256 << 10

var (
	errRareOffer = errors.New("few operators hold the files of the transcript")
)

// offer is the manifest that one operator serves.
type offer = failover.Answer[protocol.Manifest]

func (f *Fetcher) getTranscriptTimeout(header protocol.Header) time.Duration {
	return offerTimeoutFactor*f.rosters.HedgeDelay + time.Duration(header.InputCount)*offerTimeoutPerInput
}

// getTimeout returns nil if there is no other offer to change to.
func (e *export) getTimeout(doublingCount int) *download.Timeout {
	if e.options.Operator != 0 {
		return nil
	}
	return &download.Timeout{
		Initial:       e.fetcher.getTranscriptTimeout(protocol.Header{}),
		Final:         e.fetcher.getTranscriptTimeout(*e.expectedHeader),
		DoublingCount: doublingCount,
	}
}

// fetchOffers returns the manifest of options.Operator, or if that is 0 of the first enoughCount responsive
// operators. Once a quorum has pruned the round, the others have only a grace period.
func (e *export) fetchOffers(ctx context.Context, header protocol.Header, enoughCount int) ([]offer, error) {
	f, operator := e.fetcher, e.options.Operator
	var prunedCount atomic.Int64
	pruned, markPruned := context.WithCancel(context.Background())
	defer markPruned()
	fetchOffer := func(ctx context.Context, endpoint *apiclient.Endpoint) (protocol.Manifest, error) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		holder := f.holderStates.Get(endpoint)
		defer context.AfterFunc(pruned, func() {
			gracePeriod := failover.QuorumGracePeriod
			// A distant operator is unhealthy after any request to all.
			if e.roster.GetHealth(endpoint).IsHealthy() || !holder.hasExhaustedRetries.Load() ||
				!fetch.IsInFuture(holder.shortGraceUntil.Load()) {
				gracePeriod = failover.FirstAnswerGracePeriod
			}
			if retry.Sleep(ctx, gracePeriod) == nil {
				holder.hasExhaustedRetries.Store(true)
				if gracePeriod == failover.FirstAnswerGracePeriod {
					holder.shortGraceUntil.Store(new(time.Now().Add(min(maxShortGraceDuration, e.roster.RetryTimeout))))
				}
			}
			cancel(fetch.ErrStalled)
		})()
		manifest, transcriptHeader, err := f.fetchManifest(ctx, f.httpClient,
			endpoint.FormatTranscriptURL(header.Round), publicationWaitQuery)
		if err == nil || fetch.GetProblemCode(err) == wire.CodePruned {
			holder.hasExhaustedRetries.Store(false)
		}
		if err == nil && transcriptHeader != header {
			err = published.ErrOtherHeader
		} else if fetch.GetProblemCode(err) == wire.CodePruned && prunedCount.Add(1) == int64(e.roster.Quorum) {
			markPruned()
			if e.options.OnPruned != nil {
				e.options.OnPruned()
			}
		}
		return manifest, err
	}
	if operator == 0 {
		offers, err := failover.AskSome(ctx, e.roster, enoughCount, fetchOffer)
		if f.rosters.IsPruned(err) {
			return e.retryBusyOperators(ctx, err, fetchOffer)
		}
		return offers, err
	}
	endpoint := e.roster.GetEndpoint(operator)
	if endpoint == nil {
		return nil, fmt.Errorf("operator %d: %w", operator, protocol.ErrUnknownOperator)
	}
	manifest, err := failover.AskAny(ctx, e.roster, e.roster.PlanDownload([]*apiclient.Endpoint{endpoint}, 0),
		fetchOffer)
	if problem, isProblem := errors.AsType[*wire.Problem](err); isProblem && problem.Code == wire.CodePruned {
		// As a *RequestError, it would need a quorum to be final.
		err = fmt.Errorf("operator %d: %w", operator, problem)
	}
	return []offer{{Endpoint: endpoint, Value: manifest}}, err
}

// retryBusyOperators asks the operators again that sent a retry hint while a quorum answered with prunedErr,
// a *RequestError. One of them can hold the last copy. It returns prunedErr if none makes an offer.
func (e *export) retryBusyOperators(
	ctx context.Context, prunedErr error, fetchOffer failover.AttemptFunc[protocol.Manifest],
) ([]offer, error) {
	f := e.fetcher
	failed, _ := errors.AsType[*failover.RequestError](prunedErr)
	plan := e.roster.PlanDownload(nil, 0)
	plan.RetryTimeout = min(failover.FirstAnswerGracePeriod, e.roster.RetryTimeout)
	for _, failure := range failed.Failures {
		code, endpoint := fetch.GetProblemCode(failure.Err), e.roster.GetEndpoint(failure.Operator)
		if code.IsRetryable() && !f.holderStates.Get(endpoint).hasExhaustedRetries.Load() {
			plan.Endpoints = append(plan.Endpoints, endpoint)
			if code != wire.CodeRecovering { // The proxy of a stopped operator sends that code.
				plan.RetryTimeout = e.roster.RetryTimeout
			}
		}
	}
	if len(plan.Endpoints) == 0 {
		return nil, prunedErr
	}
	start := time.Now()
	first, err := failover.AskAny(ctx, e.roster, plan,
		func(ctx context.Context, endpoint *apiclient.Endpoint) (offer, error) {
			manifest, err := fetchOffer(ctx, endpoint)
			return offer{Endpoint: endpoint, Value: manifest}, err
		})
	// The deadline of ctx can be just below plan.RetryTimeout, as that of the monitor is.
	if failed, isRequestError := errors.AsType[*failover.RequestError](err); isRequestError &&
		time.Since(start) > plan.RetryTimeout/2 {
		for _, failure := range failed.Failures {
			holder := f.holderStates.Get(e.roster.GetEndpoint(failure.Operator))
			holder.hasExhaustedRetries.Store(fetch.GetProblemCode(failure.Err) != wire.CodePruned)
		}
	}
	if err != nil {
		return nil, cmp.Or(ctx.Err(), prunedErr)
	}
	return []offer{first}, nil
}

// saveFromOperators is saveAnyOffer, but returns the verifier's verdict if the selected
// operator or a quorum serves a manifest or a file that is complete and false.
func (e *export) saveFromOperators(ctx context.Context, header protocol.Header) error {
	err := e.saveAnyOffer(ctx, header)
	failed, isRequestError := errors.AsType[*failover.RequestError](err)
	if !isRequestError || !e.shouldVerify {
		return err
	}
	damaged := slices.DeleteFunc(slices.Clone(failed.Failures), func(failure failover.Failure) bool {
		isDamaged := errors.Is(failure.Err, fetch.ErrDamagedFile) || errors.Is(failure.Err, errBadManifest)
		return !isDamaged && (e.options.Operator == 0 || !errors.Is(failure.Err, fetch.ErrInvalidResponse))
	})
	roster := failover.GetAskedRoster(failed)
	if len(damaged) == 0 || (e.options.Operator == 0 && len(damaged) < roster.Quorum) {
		return err
	}
	transcript, verdict := e.fetcher.verifyLocation(ctx, e.fetcher.httpClient,
		roster.GetEndpoint(damaged[0].Operator).FormatTranscriptURL(header.Round), &header, ExportOptions{})
	if verdict == nil {
		transcript.Close()
	}
	// A successor's operators can have taken over the URLs.
	if !published.IsRejection(verdict) || (e.options.Operator == 0 && errors.Is(verdict, protocol.ErrWrongNetwork)) {
		return err
	}
	e.reportRejection(verdict)
	return verdict
}

// saveAnyOffer saves the transcripts that operators offer, until one is accepted.
//
// The first download takes the first offer, in pieces from all operators. One operator can make it
// fail, so any failure but a local one only starts the passes over all offers, the most widely held first. There each
// file comes whole from one operator, so that a false file identifies its sender.
// An operator can offer files that no other holds and send them slowly, so each download has
// a timeout. It doubles with each pass, for a slow link to fewer operators than a quorum.
func (e *export) saveAnyOffer(ctx context.Context, header protocol.Header) error {
	askRosters := handover.AskHolders[struct{}]
	if e.options.Operator != 0 {
		askRosters = handover.AskSigners
	}
	_, err := askRosters(ctx, e.fetcher.tracker, header.Round,
		func(ctx context.Context, roster *failover.Roster) (struct{}, error) {
			e.selectRoster(roster, header)
			return struct{}{}, e.saveRosterOffer(ctx, header)
		})
	return err
}

// selectRoster directs the next requests for the transcript of header to roster.
func (e *export) selectRoster(roster *failover.Roster, header protocol.Header) {
	e.roster, e.expectedHeader, e.meter = roster, &header, download.NewLinkMeter(roster.Quorum)
}

// saveRosterOffer is saveAnyOffer for the operators of e.roster.
func (e *export) saveRosterOffer(ctx context.Context, header protocol.Header) error {
	firstManifest, firstErr := e.saveFirstOffer(ctx, header)
	if firstErr == nil || firstManifest.Round == 0 || ctx.Err() != nil || fetch.IsFatalLocalFailure(firstErr) {
		return firstErr
	}
	for doublingCount := 0; ; doublingCount++ {
		offers, err := e.fetchOffers(ctx, header, len(e.roster.Endpoints))
		if err != nil {
			return err
		}
		err = e.tryOffers(ctx, offers, func(manifest protocol.Manifest) error {
			err := firstErr
			if !isSameTranscript(manifest, firstManifest) || !published.IsRejection(err) || isDownloadFailure(err) {
				err = e.saveWholeFiles(ctx, offers, manifest, doublingCount)
			}
			e.reportRejection(err)
			return err
		})
		if err != download.ErrTimeout {
			return err
		}
	}
}

// saveFirstOffer returns the manifest that it tried, which is zero if no operator offered one.
func (e *export) saveFirstOffer(ctx context.Context, header protocol.Header) (protocol.Manifest, error) {
	offerCount := 1
	if !e.shouldVerify { // A transcript that a quorum holds needs no verification.
		offerCount = len(e.roster.Endpoints)
	}
	offers, err := e.fetchOffers(ctx, header, offerCount)
	if err != nil {
		return protocol.Manifest{}, err
	}
	first := e.sortOffers(offers)[0]
	var comparison sync.WaitGroup
	defer comparison.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if e.options.Operator == 0 && e.shouldVerify {
		comparison.Go(func() { cancelOnError(cancel, e.checkOfferIsShared(ctx, header, first.Value)) })
	}
	servers := origin{Quorum: e.roster.Quorum, Operator: first.Endpoint.Index, IsOnlyOperator: e.options.Operator != 0}
	for _, endpoint := range e.roster.Endpoints {
		servers.URLs = append(servers.URLs, endpoint.FormatTranscriptURL(header.Round))
	}
	return first.Value, e.saveOffer(ctx, offers, first.Value, e.newPieceTransfer(servers, e.getTimeout(0)))
}

// saveOffer saves the transcript of manifest, which is among offers.
func (e *export) saveOffer(ctx context.Context, offers []offer, manifest protocol.Manifest, method transfer) error {
	if err := checkFileNames(manifest); err != nil {
		return err
	}
	equalOffers := slices.DeleteFunc(slices.Clone(offers), func(other offer) bool {
		return !isSameTranscript(other.Value, manifest)
	})
	e.isOfferUnconfirmed = e.options.Operator == 0 && len(equalOffers) < e.roster.Quorum
	return e.saveTranscriptWithPool(ctx, manifest, method)
}

// checkOfferIsShared returns errRareOffer if much more of manifest depends on a minority
// of the operators than of another offer.
func (e *export) checkOfferIsShared(ctx context.Context, header protocol.Header, manifest protocol.Manifest) error {
	offers, _ := e.fetchOffers(ctx, header, len(e.roster.Endpoints)) // Without other offers, manifest is the best.
	for _, other := range offers {
		if e.sumUnsharedSizes(offers, manifest) > 2*e.sumUnsharedSizes(offers, other.Value)+maxToleratedUnsharedSize {
			return errRareOffer
		}
	}
	return nil
}

// saveWholeFiles is saveOffer with each file from one of its holders.
func (e *export) saveWholeFiles(
	ctx context.Context, offers []offer, manifest protocol.Manifest, doublingCount int,
) error {
	return e.saveOffer(ctx, offers, manifest, transfer{timeout: e.getTimeout(doublingCount), saveWholeFile: func(ctx context.Context, index int, entry protocol.ManifestEntry) error {
		return e.saveFromHolder(ctx, offers, index, entry)
	}})
}

// saveFromHolder gets a whole file from an operator whose manifest lists it. The
// file's index in the manifest selects the first one, which spreads the load.
func (e *export) saveFromHolder(ctx context.Context, offers []offer, index int, entry protocol.ManifestEntry) error {
	holders := listHolders(offers, entry)
	plan := e.roster.PlanDownload(failover.MoveToFront(holders, holders[index%len(holders)]), entry.Size)
	plan.IsLinkSaturated = e.meter.IsSaturated
	_, err := failover.AskAny(ctx, e.roster, plan,
		func(ctx context.Context, endpoint *apiclient.Endpoint) (struct{}, error) {
			return struct{}{}, download.FetchWholeFile(ctx, e.fetcher.httpClient,
				endpoint.FormatTranscriptURL(offers[0].Value.Round), entry, e.files, download.MeteredResponse{Meter: e.meter, Endpoint: endpoint})
		})
	return err
}

// reportRejection passes err to options.OnRejection if it is a rejection.
func (e *export) reportRejection(err error) {
	if published.IsRejection(err) && e.options.OnRejection != nil {
		e.options.OnRejection(err)
	}
}

// tryOffers calls tryManifest for each distinct list of files until it succeeds. If
// none does and any timed out, it returns download.ErrTimeout.
func (e *export) tryOffers(ctx context.Context, offers []offer, tryManifest func(protocol.Manifest) error) error {
	remaining := e.sortOffers(offers)
	var err, timeoutErr error
	for rejectedCount := 0; len(remaining) > 0; {
		manifest, previousCount := remaining[0].Value, len(remaining)
		remaining = slices.DeleteFunc(remaining, func(other offer) bool {
			return isSameTranscript(other.Value, manifest)
		})
		err = tryManifest(manifest)
		switch {
		case err == nil:
			return nil
		case err == download.ErrTimeout:
			timeoutErr = err
		case published.IsRejection(err):
			if rejectedCount += previousCount - len(remaining); rejectedCount < e.roster.Quorum {
				err = fetch.NewInvalidResponseError("%w", err)
			}
		case ctx.Err() != nil || (!fetch.IsOperatorFault(err) && fetch.GetProblemCode(err) == ""):
			return err
		}
	}
	return cmp.Or(timeoutErr, err)
}

// sortOffers returns offers with the most widely held first: by the size of the files that a quorum
// holds, so that omitting a file gains nothing. Neither does a fast answer or a small JSON file.
func (e *export) sortOffers(offers []offer) []offer {
	return slices.SortedFunc(slices.Values(offers), func(a, b offer) int {
		unsharedA, unsharedB := e.sumUnsharedSizes(offers, a.Value), e.sumUnsharedSizes(offers, b.Value)
		return cmp.Or(
			cmp.Compare(b.Value.SumFileSizes()-unsharedB, a.Value.SumFileSizes()-unsharedA),
			cmp.Compare(max(unsharedA, maxToleratedUnsharedSize), max(unsharedB, maxToleratedUnsharedSize)),
			cmp.Compare(slices.Index(e.roster.RankedEndpoints, a.Endpoint),
				slices.Index(e.roster.RankedEndpoints, b.Endpoint)))
	})
}

// sumUnsharedSizes returns the size of the files of manifest that less than a quorum
// holds, and so possibly no honest operator.
func (e *export) sumUnsharedSizes(offers []offer, manifest protocol.Manifest) (size int64) {
	for _, file := range manifest.Files {
		if len(listHolders(offers, file)) < e.roster.Quorum {
			size += file.Size
		}
	}
	return size
}

// listHolders returns the operators whose manifests list file.
func listHolders(offers []offer, file protocol.ManifestEntry) (holders []*apiclient.Endpoint) {
	for _, offer := range offers {
		if slices.Contains(offer.Value.Files, file) {
			holders = append(holders, offer.Endpoint)
		}
	}
	return holders
}

// isSameTranscript reports whether two manifests of one round get the same verdict.
func isSameTranscript(a, b protocol.Manifest) bool {
	return a.Version == b.Version && slices.Equal(a.Files, b.Files)
}

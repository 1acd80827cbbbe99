package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// The first timeout of a transcript's download is a multiple of Options.HedgeDelay,
// plus at most the time for its inputs at about 2 MB/s.
const (
	offerTimeoutFactor   = 25
	offerTimeoutPerInput = time.Millisecond
)

// publicationWaitQuery lets an operator that publishes a moment after the first one make an offer.
const publicationWaitQuery = "?wait=1s"

// maxShortGraceDuration is the time after which a silent operator has firstAnswerGracePeriod again for a manifest.
const maxShortGraceDuration = 20 * time.Second

// maxToleratedUnsharedSize covers the JSON files, in which honest operators often differ.
const maxToleratedUnsharedSize = 256 << 10

var (
	errRareOffer    = errors.New("few operators hold the files of the transcript")
	errOfferTimeout = errors.New("the transcript's download timed out")
	errOtherHeader  = newInvalidResponseError("the transcript has another header than the published round")
)

// offer is the manifest that one operator serves.
type offer = answer[protocol.Manifest]

func (e *Endpoint) formatTranscriptURL(round uint64) string {
	return e.formatURL("/v1/rounds/%d/transcript", round)
}

func (c *Client) getTranscriptTimeout(header protocol.Header) time.Duration {
	return offerTimeoutFactor*c.options.HedgeDelay + time.Duration(header.InputCount)*offerTimeoutPerInput
}

// getTimeout returns nil if there is no other offer to change to.
func (e *export) getTimeout(doublingCount int) *offerTimeout {
	if e.options.Operator != 0 {
		return nil
	}
	return &offerTimeout{e.client.getTranscriptTimeout(protocol.Header{}), e.client.getTranscriptTimeout(*e.expectedHeader), doublingCount}
}

// fetchOffers returns the manifest of options.Operator, or if that is 0 of the first enoughCount responsive
// operators. Once a quorum has pruned the round, the others have only a grace period.
func (e *export) fetchOffers(ctx context.Context, header protocol.Header, enoughCount int) ([]offer, error) {
	c, operator := e.client, e.options.Operator
	var prunedCount atomic.Int64
	pruned, markPruned := context.WithCancel(context.Background())
	defer markPruned()
	fetchOffer := func(ctx context.Context, endpoint *Endpoint) (protocol.Manifest, error) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		defer context.AfterFunc(pruned, func() {
			gracePeriod := quorumGracePeriod
			// A distant operator is unhealthy after any request to all.
			if endpoint.health.isHealthy() || !endpoint.hasExhaustedRetries.Load() || !isInFuture(endpoint.shortGraceUntil.Load()) {
				gracePeriod = firstAnswerGracePeriod
			}
			if sleepContext(ctx, gracePeriod) == nil {
				if endpoint.hasExhaustedRetries.Store(true); gracePeriod == firstAnswerGracePeriod {
					endpoint.shortGraceUntil.Store(new(time.Now().Add(min(maxShortGraceDuration, c.options.RetryTimeout))))
				}
			}
			cancel(errStalled)
		})()
		manifest, transcriptHeader, err := c.fetchManifest(ctx, endpoint.formatTranscriptURL(header.Round), publicationWaitQuery)
		if err == nil || GetProblemCode(err) == wire.CodePruned {
			endpoint.hasExhaustedRetries.Store(false)
		}
		if err == nil && transcriptHeader != header {
			err = errOtherHeader
		} else if GetProblemCode(err) == wire.CodePruned && prunedCount.Add(1) == int64(c.network.Quorum()) {
			if markPruned(); e.options.OnPruned != nil {
				e.options.OnPruned()
			}
		}
		return manifest, err
	}
	if operator == 0 {
		offers, err := askSome(ctx, c, enoughCount, fetchOffer)
		if c.IsPruned(err) {
			return c.retryBusyOperators(ctx, err, fetchOffer)
		}
		return offers, err
	}
	endpoint := c.GetOperator(operator)
	if endpoint == nil {
		return nil, fmt.Errorf("operator %d: %w", operator, protocol.ErrUnknownOperator)
	}
	manifest, err := askAny(ctx, c, c.planDownload([]*Endpoint{endpoint}, 0), fetchOffer)
	if problem, isProblem := errors.AsType[*wire.Problem](err); isProblem && problem.Code == wire.CodePruned {
		err = fmt.Errorf("operator %d: %w", operator, problem) // As a *RequestError, it would need a quorum to be final.
	}
	return []offer{{endpoint, manifest}}, err
}

// retryBusyOperators asks the operators again that sent a retry hint while a quorum answered with prunedErr,
// a *RequestError. One of them can hold the last copy. It returns prunedErr if none makes an offer.
func (c *Client) retryBusyOperators(ctx context.Context, prunedErr error, fetchOffer attemptFunc[protocol.Manifest]) ([]offer, error) {
	failed, _ := errors.AsType[*RequestError](prunedErr)
	plan := c.planDownload(nil, 0)
	plan.retryTimeout = min(firstAnswerGracePeriod, c.options.RetryTimeout)
	for _, failure := range failed.Failures {
		if code, endpoint := GetProblemCode(failure.Err), c.GetOperator(failure.Operator); code.IsRetryable() && !endpoint.hasExhaustedRetries.Load() {
			plan.endpoints = append(plan.endpoints, endpoint)
			if code != wire.CodeRecovering { // The proxy of a stopped operator sends that code.
				plan.retryTimeout = c.options.RetryTimeout
			}
		}
	}
	if len(plan.endpoints) == 0 {
		return nil, prunedErr
	}
	start := time.Now()
	first, err := askAny(ctx, c, plan, func(ctx context.Context, endpoint *Endpoint) (offer, error) {
		manifest, err := fetchOffer(ctx, endpoint)
		return offer{endpoint, manifest}, err
	})
	// The deadline of ctx can be just below plan.retryTimeout, as that of the monitor is.
	if failed, isRequestError := errors.AsType[*RequestError](err); isRequestError && time.Since(start) > plan.retryTimeout/2 {
		for _, failure := range failed.Failures {
			c.GetOperator(failure.Operator).hasExhaustedRetries.Store(GetProblemCode(failure.Err) != wire.CodePruned)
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
	failed, isRequestError := errors.AsType[*RequestError](err)
	if !isRequestError || !e.shouldVerify {
		return err
	}
	damaged := slices.DeleteFunc(slices.Clone(failed.Failures), func(failure Failure) bool {
		isDamaged := errors.Is(failure.Err, ErrDamagedFile) || errors.Is(failure.Err, errBadManifest)
		return !isDamaged && (e.options.Operator == 0 || !errors.Is(failure.Err, ErrInvalidResponse))
	})
	if len(damaged) == 0 || (e.options.Operator == 0 && len(damaged) < e.client.network.Quorum()) {
		return err
	}
	transcript, verdict := e.client.verifyLocation(ctx, e.client.GetOperator(damaged[0].Operator).formatTranscriptURL(header.Round), &header, ExportOptions{})
	if verdict == nil {
		transcript.Close()
	}
	// A successor's operators can have taken over the URLs.
	if !isRejection(verdict) || (e.options.Operator == 0 && errors.Is(verdict, protocol.ErrWrongNetwork)) {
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
	c := e.client
	e.expectedHeader, e.meter = &header, newLinkMeter(c.network.Quorum())
	firstManifest, firstErr := e.saveFirstOffer(ctx, header)
	if firstErr == nil || firstManifest.Round == 0 || ctx.Err() != nil || isFatalLocalFailure(firstErr) {
		return firstErr
	}
	for doublingCount := 0; ; doublingCount++ {
		offers, err := e.fetchOffers(ctx, header, len(c.endpoints))
		if err != nil {
			return err
		}
		err = c.tryOffers(ctx, offers, func(manifest protocol.Manifest) error {
			err := firstErr
			if !isSameTranscript(manifest, firstManifest) || !isRejection(err) || isDownloadFailure(err) {
				err = e.saveWholeFiles(ctx, offers, manifest, doublingCount)
			}
			e.reportRejection(err)
			return err
		})
		if err != errOfferTimeout {
			return err
		}
	}
}

// saveFirstOffer returns the manifest that it tried, which is zero if no operator offered one.
func (e *export) saveFirstOffer(ctx context.Context, header protocol.Header) (protocol.Manifest, error) {
	c, endpoints := e.client, e.client.rankedEndpoints
	offerCount := 1
	if !e.shouldVerify { // A transcript that a quorum holds needs no verification.
		offerCount = len(endpoints)
	}
	offers, err := e.fetchOffers(ctx, header, offerCount)
	if err != nil {
		return protocol.Manifest{}, err
	}
	first := c.sortOffers(offers)[0]
	var comparison sync.WaitGroup
	defer comparison.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if e.options.Operator != 0 {
		endpoints = []*Endpoint{first.endpoint}
	} else if e.shouldVerify {
		comparison.Go(func() { cancelOnError(cancel, e.checkOfferIsShared(ctx, header, first.value)) })
	}
	return first.value, e.saveOffer(ctx, offers, first.value, transfer{timeout: e.getTimeout(0), sources: c.listOperatorSources(first, endpoints, e.meter)})
}

// saveOffer saves the transcript of manifest, which is among offers.
func (e *export) saveOffer(ctx context.Context, offers []offer, manifest protocol.Manifest, method transfer) error {
	if err := checkFileNames(manifest); err != nil {
		return err
	}
	equalOffers := slices.DeleteFunc(slices.Clone(offers), func(other offer) bool { return !isSameTranscript(other.value, manifest) })
	e.isOfferUnconfirmed = e.options.Operator == 0 && len(equalOffers) < e.client.network.Quorum()
	return e.saveTranscript(ctx, manifest, method)
}

// checkOfferIsShared returns errRareOffer if much more of manifest depends on a minority
// of the operators than of another offer.
func (e *export) checkOfferIsShared(ctx context.Context, header protocol.Header, manifest protocol.Manifest) error {
	c := e.client
	offers, _ := e.fetchOffers(ctx, header, len(c.endpoints)) // Without other offers, manifest is the best.
	for _, other := range offers {
		if c.sumUnsharedSizes(offers, manifest) > 2*c.sumUnsharedSizes(offers, other.value)+maxToleratedUnsharedSize {
			return errRareOffer
		}
	}
	return nil
}

// saveWholeFiles is saveOffer with each file from one of its holders.
func (e *export) saveWholeFiles(ctx context.Context, offers []offer, manifest protocol.Manifest, doublingCount int) error {
	return e.saveOffer(ctx, offers, manifest, transfer{timeout: e.getTimeout(doublingCount), saveWholeFile: func(ctx context.Context, index int, entry protocol.ManifestEntry) error {
		return e.saveFromHolder(ctx, offers, index, entry)
	}})
}

// saveFromHolder gets a whole file from an operator whose manifest lists it. The
// file's index in the manifest selects the first one, which spreads the load.
func (e *export) saveFromHolder(ctx context.Context, offers []offer, index int, entry protocol.ManifestEntry) error {
	holders := listHolders(offers, entry)
	plan := e.client.planDownload(moveToFront(holders, holders[index%len(holders)]), entry.Size)
	plan.isLinkSaturated = e.meter.isSaturated
	_, err := askAny(ctx, e.client, plan, func(ctx context.Context, endpoint *Endpoint) (struct{}, error) {
		return struct{}{}, e.client.downloadWholeFile(ctx, endpoint.formatTranscriptURL(offers[0].value.Round), entry, e.files, meteredResponse{meter: e.meter, endpoint: endpoint})
	})
	return err
}

// isRejection reports whether err is a verdict against one transcript. An unknown marker is
// in every transcript of its round, and means that this program needs an upgrade.
func isRejection(err error) bool {
	failure, isFailure := errors.AsType[*verify.Failure](err)
	return isFailure && failure.Class != verify.ClassUnknownMarker
}

// reportRejection passes err to options.OnRejection if it is a rejection.
func (e *export) reportRejection(err error) {
	if isRejection(err) && e.options.OnRejection != nil {
		e.options.OnRejection(err)
	}
}

// tryOffers calls tryManifest for each distinct list of files until it succeeds. If
// none does and any timed out, it returns errOfferTimeout.
func (c *Client) tryOffers(ctx context.Context, offers []offer, tryManifest func(protocol.Manifest) error) error {
	remaining := c.sortOffers(offers)
	var err, timeoutErr error
	for rejectedCount := 0; len(remaining) > 0; {
		manifest, previousCount := remaining[0].value, len(remaining)
		remaining = slices.DeleteFunc(remaining, func(other offer) bool { return isSameTranscript(other.value, manifest) })
		err = tryManifest(manifest)
		switch {
		case err == nil:
			return nil
		case err == errOfferTimeout:
			timeoutErr = err
		case isRejection(err):
			if rejectedCount += previousCount - len(remaining); rejectedCount < c.network.Quorum() {
				err = newInvalidResponseError("%w", err)
			}
		case ctx.Err() != nil || (!isOperatorFault(err) && GetProblemCode(err) == ""):
			return err
		}
	}
	return cmp.Or(timeoutErr, err)
}

// sortOffers returns offers with the most widely held first: by the size of the files that a quorum
// holds, so that omitting a file gains nothing. Neither does a fast answer or a small JSON file.
func (c *Client) sortOffers(offers []offer) []offer {
	return slices.SortedFunc(slices.Values(offers), func(a, b offer) int {
		unsharedA, unsharedB := c.sumUnsharedSizes(offers, a.value), c.sumUnsharedSizes(offers, b.value)
		return cmp.Or(
			cmp.Compare(b.value.SumFileSizes()-unsharedB, a.value.SumFileSizes()-unsharedA),
			cmp.Compare(max(unsharedA, maxToleratedUnsharedSize), max(unsharedB, maxToleratedUnsharedSize)),
			cmp.Compare(slices.Index(c.rankedEndpoints, a.endpoint), slices.Index(c.rankedEndpoints, b.endpoint)))
	})
}

// sumUnsharedSizes returns the size of the files of manifest that less than a quorum
// holds, and so possibly no honest operator.
func (c *Client) sumUnsharedSizes(offers []offer, manifest protocol.Manifest) (size int64) {
	for _, file := range manifest.Files {
		if len(listHolders(offers, file)) < c.network.Quorum() {
			size += file.Size
		}
	}
	return size
}

// listHolders returns the operators whose manifests list file.
func listHolders(offers []offer, file protocol.ManifestEntry) (holders []*Endpoint) {
	for _, offer := range offers {
		if slices.Contains(offer.value.Files, file) {
			holders = append(holders, offer.endpoint)
		}
	}
	return holders
}

// isSameTranscript reports whether two manifests of one round get the same verdict.
func isSameTranscript(a, b protocol.Manifest) bool {
	return a.Version == b.Version && slices.Equal(a.Files, b.Files)
}

package client

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// VerifyOtherTranscripts tries once to verify each transcript of a round whose manifest differs
// from that of the valid one in report. It returns the *verify.Failure of each that is invalid.
// A transcript that does not arrive in time is neither a failure nor an error.
func (c *Client) VerifyOtherTranscripts(ctx context.Context, report *verify.Report) (rejections []error, err error) {
	header := report.Header.Header
	e := &export{client: c, files: new(downloadSet), shouldVerify: true, expectedHeader: &header, meter: newLinkMeter(c.network.Quorum())}
	defer e.files.closeFiles()
	offers, _ := e.fetchOffers(ctx, header, len(c.endpoints))
	offers = c.addLateOffers(ctx, header, offers)
	tried := []protocol.Manifest{report.Manifest}
	for _, other := range c.sortOffers(offers) {
		if slices.ContainsFunc(tried, func(manifest protocol.Manifest) bool { return isSameTranscript(manifest, other.value) }) {
			continue
		}
		tried = append(tried, other.value)
		if err := e.saveWholeFiles(ctx, offers, other.value, 0); isRejection(err) {
			rejections = append(rejections, err)
		} else if IsLocalFailure(err) {
			return rejections, err
		}
	}
	return rejections, cmp.Or(c.headers.getFork(), ctx.Err())
}

// addLateOffers asks the operators that are not in offers again, and gives them firstAnswerGracePeriod.
// One that misses that limit is skipped for maxShortGraceDuration, so it delays a series of rounds once.
func (c *Client) addLateOffers(ctx context.Context, header protocol.Header, offers []offer) []offer {
	ctx, cancel := context.WithTimeout(ctx, firstAnswerGracePeriod)
	defer cancel()
	var requests sync.WaitGroup
	lateOffers := make([]offer, len(c.endpoints))
	for index, endpoint := range c.endpoints {
		if isInFuture(endpoint.shortGraceUntil.Load()) || slices.ContainsFunc(offers, func(other offer) bool { return other.endpoint == endpoint }) {
			continue
		}
		requests.Go(func() {
			manifest, transcriptHeader, err := c.fetchManifest(ctx, endpoint.formatTranscriptURL(header.Round), "")
			if err == nil && transcriptHeader == header {
				lateOffers[index] = offer{endpoint, manifest}
			} else if ctx.Err() != nil {
				endpoint.shortGraceUntil.Store(new(time.Now().Add(maxShortGraceDuration)))
			}
		})
	}
	requests.Wait()
	return append(offers, slices.DeleteFunc(lateOffers, func(late offer) bool { return late.endpoint == nil })...)
}

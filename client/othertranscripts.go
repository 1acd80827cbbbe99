package client

import (
	"cmp"
	"context"
	"slices"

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

package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"petrel.example/petrel/protocol"
	"petrel.example/petrel/verify"
)

// The first timeout of a transcript's download is a multiple of Options.HedgeDelay,
// plus the time for its inputs at about 2 MB/s.
const (
	offerTimeoutFactor   = 25
	offerTimeoutPerInput = time.Millisecond
)

var errOfferTimeout = errors.New("the transcript's download timed out")

// offer is the manifest that one operator serves.
type offer = answer[protocol.Manifest]

// exportFirstAccepted saves the transcripts that operators offer, until checkTranscript
// accepts one. An operator can offer files that no other holds and send them slowly,
// so each download has a timeout. It doubles with each pass, for a client on a slow link.
func (c *Client) exportFirstAccepted(ctx context.Context, header protocol.Header, directory string, options ExportOptions, checkTranscript func() error) (protocol.Manifest, error) {
	for timeout := offerTimeoutFactor*c.options.HedgeDelay + time.Duration(header.InputCount)*offerTimeoutPerInput; ; timeout *= 2 {
		offers, err := c.fetchManifests(ctx, header, options.Operator)
		if err != nil {
			return protocol.Manifest{}, err
		}
		manifest, err := c.tryOffers(ctx, offers, options.OnRejection, func(manifest protocol.Manifest) error {
			ctx, cancel := context.WithTimeoutCause(ctx, timeout, errOfferTimeout)
			defer cancel()
			err := c.saveTranscript(ctx, manifest, directory, options, func(ctx context.Context, index int, file protocol.ManifestEntry) error {
				return c.downloadFromOperators(ctx, offers, index, file, directory)
			})
			if err != nil {
				return cmp.Or(context.Cause(ctx), err)
			}
			return checkTranscript()
		})
		if err != errOfferTimeout {
			return manifest, err
		}
	}
}

// tryOffers calls tryManifest for each distinct list of files until it succeeds. If
// none does and any timed out, it returns errOfferTimeout.
func (c *Client) tryOffers(ctx context.Context, offers []offer, onRejection func(error), tryManifest func(protocol.Manifest) error) (protocol.Manifest, error) {
	slices.SortStableFunc(offers, c.compareUnsharedSizes(slices.Clone(offers)))
	var err, timeoutErr error
	for remaining, rejectedCount := slices.Clone(offers), 0; len(remaining) > 0; {
		manifest, previousCount := remaining[0].value, len(remaining)
		remaining = slices.DeleteFunc(remaining, func(other offer) bool { return slices.Equal(other.value.Files, manifest.Files) })
		err = tryManifest(manifest)
		switch _, isInvalid := errors.AsType[*verify.Failure](err); {
		case err == nil:
			return manifest, nil
		case err == errOfferTimeout:
			timeoutErr = err
		case isInvalid:
			if onRejection != nil {
				onRejection(err)
			}
			if rejectedCount += previousCount - len(remaining); rejectedCount < c.network.Quorum() {
				err = newInvalidResponseError("%w", err)
			}
		case ctx.Err() != nil || (!isOperatorFault(err) && GetProblemCode(err) == ""):
			return protocol.Manifest{}, err
		}
	}
	return protocol.Manifest{}, cmp.Or(timeoutErr, err)
}

// compareUnsharedSizes orders offers by the size of their files that less than a
// quorum holds, and so possibly no honest operator.
func (c *Client) compareUnsharedSizes(offers []offer) func(a, b offer) int {
	sumUnsharedSizes := func(manifest protocol.Manifest) (size int64) {
		for _, file := range manifest.Files {
			if len(listHolders(offers, file)) < c.network.Quorum() {
				size += file.Size
			}
		}
		return size
	}
	return func(a, b offer) int { return cmp.Compare(sumUnsharedSizes(a.value), sumUnsharedSizes(b.value)) }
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

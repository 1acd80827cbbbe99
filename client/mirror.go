package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/platform/secret"
	"petrel.example/petrel/protocol"
)

// maxMirrorDepth limits the successor directories that ResolveMirror enters.
const maxMirrorDepth = 64

// FindMirror is ResolveMirror without the cause of a failure.
func (c *Client) FindMirror(ctx context.Context, root string) (location string, isFound bool) {
	location, err := c.ResolveMirror(ctx, root)
	return location, err == nil
}

// ResolveMirror returns the part of the mirror at root that holds the client's network. If the
// mirror began with a predecessor, that is a successor directory below root. If no network file in
// the mirror matches, it returns root and an error, which wraps ErrUnreachable during an outage of the mirror.
func (c *Client) ResolveMirror(ctx context.Context, root string) (location string, err error) {
	root = strings.TrimRight(root, "/")
	if c.network.Predecessor.IsZero() {
		return root, nil
	}
	if location, _, err = c.findMirrorPart(ctx, root, c.network.ID); err != nil {
		return root, fmt.Errorf("%s of the mirror: %w", wire.MirrorNetworkFile, err)
	}
	return location, nil
}

// findMirrorPart returns the directory of the mirror at root that holds a network, and that network's file.
func (c *Client) findMirrorPart(ctx context.Context, root string, networkID protocol.Hash) (location string, network *protocol.Network, err error) {
	location = strings.TrimRight(root, "/")
	for range maxMirrorDepth {
		if network, err = fetchNetwork(ctx, c.httpClient, location+"/"+wire.MirrorNetworkFile, networkID); !errors.Is(err, protocol.ErrWrongNetwork) {
			break
		}
		location += "/" + wire.MirrorSuccessorDirectory
	}
	return location, network, err
}

// findOwnMirror is ResolveMirror for Options.Mirror. It remembers a match.
func (c *Client) findOwnMirror(ctx context.Context) (string, error) {
	if known := c.mirrorLocation.Load(); known != nil {
		return *known, nil
	}
	location, err := c.ResolveMirror(ctx, c.options.Mirror)
	if err == nil {
		c.mirrorLocation.Store(&location)
	}
	return location, err
}

// locateMirror is findOwnMirror for a caller that treats all failures of the mirror alike.
func (c *Client) locateMirror(ctx context.Context) string {
	location, _ := c.findOwnMirror(ctx)
	return location
}

// canMirrorReplaceOperators reports whether Options.Mirror may answer in place of the
// operators. Before the network's end it may not, because only they can reveal a fork.
func (c *Client) canMirrorReplaceOperators() bool { return c.options.Mirror != "" && c.hasEnded() }

// askOperatorsOrMirror returns the result of askOperators. For a network that has ended, it
// falls back to readMirror, which comes first once every operator has failed. size is that of the response in bytes.
func askOperatorsOrMirror[T any](ctx context.Context, c *Client, size int64, askOperators, readMirror fetchFunc[T]) (value T, err error) {
	if !c.canMirrorReplaceOperators() {
		if value, err = askOperators(ctx); !c.shouldAskMirror(ctx, err) {
			return value, err
		}
	}
	hedgeDelay := firstAnswerGracePeriod + c.planDownload(nil, size).hedgeDelay
	var mirrorErr error
	if err == nil && slices.ContainsFunc(c.endpoints, func(endpoint *Endpoint) bool { return endpoint.health.isHealthy() }) {
		value, err, mirrorErr = fetchWithFallback(ctx, hedgeDelay, askOperators, readMirror)
	} else {
		value, mirrorErr, err = fetchWithFallback(ctx, hedgeDelay, readMirror, askOperators)
	}
	return value, combineSourceErrors(err, mirrorErr)
}

// shouldAskMirror reports whether Options.Mirror may answer a request that the operators
// failed with err. Unless a quorum has said that it lacks the data, it first checks whether the network has ended.
func (c *Client) shouldAskMirror(ctx context.Context, err error) bool {
	hasFailed := isOperatorFault(err) || GetProblemCode(err) != ""
	if hasFailed && c.options.Mirror != "" && !c.hasEnded() && !c.isRefusedByQuorum(err, wire.CodeNotFound) {
		ctx, cancel := context.WithTimeout(ctx, stallTimeout)
		defer cancel()
		c.adoptAmendmentsAt(ctx, c.locateMirror(ctx)+"/"+wire.MirrorAmendmentsFile)
	}
	return hasFailed && c.canMirrorReplaceOperators()
}

// readHeader returns the round of the verified header at location. Its unsigned fields other than Cutoff are zero.
func (c *Client) readHeader(ctx context.Context, location string) (*wire.Round, error) {
	text, err := readLocation(ctx, c.httpClient, location, protocol.MaxHeaderFileSize)
	var header protocol.SignedHeader
	if err == nil {
		header, err = protocol.ParseSignedHeader(text)
	}
	if err == nil {
		err = c.verifyHeader(header)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", secret.RedactURLs(location), err)
	}
	return &wire.Round{SignedHeader: header, Cutoff: c.network.Cutoff(header.Round)}, nil
}

func (c *Client) readMirroredRound(ctx context.Context, number uint64) (*wire.Round, error) {
	round, err := c.readHeader(ctx, wire.FormatRoundLocation(c.locateMirror(ctx), number)+"/"+protocol.HeaderFile)
	if err == nil && round.Round != number {
		return nil, errOtherHeader
	}
	return round, err
}

// readMirroredRecords returns the mirror's file name of the round of header, if its records have expectedRoot.
func (c *Client) readMirroredRecords(ctx context.Context, header protocol.Header, name string, recordSize int, expectedRoot protocol.Hash) ([]byte, error) {
	records, err := readLocation(ctx, c.httpClient, wire.FormatRoundLocation(c.locateMirror(ctx), header.Round)+"/"+name, int64(recordSize)*int64(header.InputCount))
	if err != nil {
		return nil, err
	}
	return records, checkRecords(records, recordSize, header.InputCount, expectedRoot)
}

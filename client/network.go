package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// Errors at the end of a network.
var (
	// ErrNoSuccessor means that no adopted amendment names a successor network.
	ErrNoSuccessor = errors.New("the network has no successor")
	// ErrSuccessorUnavailable means that the successor's network file is neither in
	// Options.Successors nor served by a quorum of the operators.
	ErrSuccessorUnavailable = errors.New("the successor's network file is unavailable")
)

// FetchNetwork downloads the network file at url, such as an operator's
// /v1/network, and accepts it only if its ID is expectedID. Anyone can make a
// well-formed network file, so expectedID must come from a trusted source. The
// ID does not cover addresses: a false address can deny service, but forge nothing.
func FetchNetwork(ctx context.Context, url string, expectedID protocol.Hash) (*protocol.Network, error) {
	httpClient := newHTTPClient(newTransport())
	defer httpClient.CloseIdleConnections()
	return fetchNetwork(ctx, httpClient, url, expectedID)
}

func fetchNetwork(ctx context.Context, httpClient *http.Client, url string, expectedID protocol.Hash) (*protocol.Network, error) {
	text, err := fetchBody(ctx, httpClient, httpRequest{url: url, maxSize: protocol.MaxNetworkFileSize})
	if err != nil {
		return nil, err
	}
	network, err := protocol.ParseNetwork(text)
	if err != nil {
		return nil, newInvalidResponseError("network file: %w", err)
	}
	if network.ID != expectedID {
		return nil, newInvalidResponseError("%w: %s, expected %s", protocol.ErrWrongNetwork, network.ID, expectedID)
	}
	return network, nil
}

// Configuration returns the network file with the amendments that the client has verified so far.
func (c *Client) Configuration() *protocol.Configuration { return c.configuration.Load() }

// RefreshConfiguration adopts the latest amendments that any responsive operator
// can prove. Later requests use the amended addresses.
func (c *Client) RefreshConfiguration(ctx context.Context) error {
	_, err := askAll(ctx, c, fetchLatestConfiguration)
	c.lastRefresh.Store(&refreshResult{time.Now(), err})
	return err
}

// AdoptAmendments is RefreshConfiguration for a machine without a connection:
// document is a saved copy of an operator's /v1/amendments, which it verifies.
func (c *Client) AdoptAmendments(document *wire.Amendments) error {
	_, err := c.adoptAmendments(document, nil)
	if err == nil {
		c.lastRefresh.Store(&refreshResult{time: time.Now()})
	}
	return err
}

func fetchLatestConfiguration(ctx context.Context, endpoint *Endpoint) (round uint64, err error) {
	return endpoint.fetchConfiguration(ctx, nil)
}

// fetchConfiguration verifies the operator's amendments against a verified
// header, or if that is nil against the operator's latest, and adopts them. It
// returns the round of that header, or 0 before the first.
func (e *Endpoint) fetchConfiguration(ctx context.Context, header *protocol.Header) (round uint64, err error) {
	document, err := fetchJSON[wire.Amendments](ctx, e, httpRequest{url: e.formatURL("/v1/amendments")})
	if err != nil {
		return 0, err
	}
	if round, err = e.client.adoptAmendments(document, header); err != nil {
		return 0, newInvalidResponseError("%w", err)
	}
	return round, nil
}

func (c *Client) adoptAmendments(document *wire.Amendments, header *protocol.Header) (round uint64, err error) {
	if header == nil {
		if document.Header == nil {
			return 0, nil
		}
		if err := c.verifyHeader(*document.Header); err != nil {
			return 0, err
		}
		header = &document.Header.Header
	}
	configuration, err := protocol.VerifyConfiguration(c.network, document.Amendments, *header)
	if err != nil {
		return 0, err
	}
	for {
		current := c.Configuration()
		isNewer := len(configuration.Amendments(protocol.MaxRound)) > len(current.Amendments(protocol.MaxRound))
		if !isNewer || c.configuration.CompareAndSwap(current, configuration) {
			return header.Round, nil
		}
	}
}

// FindOpenNetwork returns the client of the network that takes submissions now: c,
// or after its final cutoff a successor's. It calls RefreshConfiguration and
// FetchOpenRound, so GetOpenRound of the result does not depend on the local clock.
func (c *Client) FindOpenNetwork(ctx context.Context) (*Client, error) {
	var refresh errgroup.Group
	refresh.Go(func() error { return c.RefreshConfiguration(ctx) })
	openRound, clockErr := c.FetchOpenRound(ctx)
	if err := refresh.Wait(); err != nil {
		return nil, err
	}
	if clockErr != nil { // Most operators of a closed network may be gone. Then a header shows that it has closed.
		openRound = c.headers.getLatestRound() + 1
	}
	settings := c.Configuration().LatestSettings()
	if !settings.IsAfterFinalRound(openRound) {
		if clockErr != nil {
			return nil, clockErr
		}
		return c, nil
	}
	successor, err := c.openSuccessor(ctx)
	if err != nil {
		return nil, fmt.Errorf("the network closed with round %d: %w", settings.FinalRound, err)
	}
	return successor.FindOpenNetwork(ctx)
}

// FindNetwork returns the client of the network with the ID networkID, which is
// the network of c or one in its chain of successors.
func (c *Client) FindNetwork(ctx context.Context, networkID protocol.Hash) (*Client, error) {
	for c.network.ID != networkID {
		err := c.RefreshConfiguration(ctx)
		if err == nil {
			c, err = c.openSuccessor(ctx)
		}
		if err != nil {
			return nil, fmt.Errorf("find network %s: %w", networkID, err)
		}
	}
	return c, nil
}

// findActiveSuccessor returns the client of a successor that may have taken
// submissions, allowing one round of clock error. It returns ErrNoSuccessor only
// if operators that hide a closing amendment cannot be the cause.
func (c *Client) findActiveSuccessor(ctx context.Context) (*Client, error) {
	answers, err := askAll(ctx, c, fetchLatestConfiguration)
	if err != nil {
		return nil, err
	}
	settings, openRound := c.Configuration().LatestSettings(), max(c.GetOpenRound(), c.headers.getLatestRound()+1)
	if settings.FinalRound != 0 {
		openRound = c.estimateHighestOpenRound(ctx)
	}
	if settings.IsAfterFinalRound(openRound + 1) {
		return c.openSuccessor(ctx)
	}
	// An amendment that is later than a recent header cannot have closed the network yet.
	isRecent := func(round answer[uint64]) bool { return round.value+protocol.AmendmentDelay >= openRound }
	if len(answers) < c.network.Quorum() && !slices.ContainsFunc(answers, isRecent) {
		return nil, fmt.Errorf("%w: %d operators answered without a recent header, expected %d", ErrUnreachable, len(answers), c.network.Quorum())
	}
	return nil, ErrNoSuccessor
}

// openSuccessor returns the client of the network that the closing amendment names.
func (c *Client) openSuccessor(ctx context.Context) (*Client, error) {
	if c.successor.Load() == nil {
		network, err := c.fetchSuccessorNetwork(ctx)
		if err != nil {
			return nil, err
		}
		options := c.options
		if options.Mirror != "" {
			options.Mirror = strings.TrimRight(options.Mirror, "/") + "/" + wire.MirrorSuccessorDirectory
		}
		c.successor.CompareAndSwap(nil, New(network, options))
	}
	return c.successor.Load(), nil
}

func (c *Client) fetchSuccessorNetwork(ctx context.Context) (*protocol.Network, error) {
	successorID := c.Configuration().LatestSettings().Successor
	if successorID.IsZero() {
		return nil, ErrNoSuccessor
	}
	for _, network := range c.options.Successors {
		if network.ID == successorID {
			return network, nil
		}
	}
	answers, _ := askAll(ctx, c, func(ctx context.Context, endpoint *Endpoint) (*protocol.Network, error) {
		return fetchNetwork(ctx, c.httpClient, endpoint.formatURL("/v1/successor"), successorID)
	})
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	// The ID does not cover addresses, so a quorum must agree on the fingerprint, which does.
	countsByFingerprint := map[protocol.Hash]int{}
	for _, answer := range answers {
		fingerprint := answer.value.Fingerprint()
		if countsByFingerprint[fingerprint]++; countsByFingerprint[fingerprint] == c.network.Quorum() {
			return answer.value, nil
		}
	}
	return nil, fmt.Errorf("%w: fewer than %d operators serve the same file for network %s", ErrSuccessorUnavailable, c.network.Quorum(), successorID)
}

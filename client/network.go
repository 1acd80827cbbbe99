package client

import (
	"context"
	"net/http"
	"time"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// FetchNetwork reads the network file at location, a path or a URL such as an operator's
// /v1/network, and accepts it only if its ID is expectedID. Anyone can make a
// well-formed network file, so expectedID must come from a trusted source. The
// ID does not cover addresses: a false address can deny service, but forge nothing.
func FetchNetwork(ctx context.Context, location string, expectedID protocol.Hash) (*protocol.Network, error) {
	httpClient := newHTTPClient(newTransport())
	defer httpClient.CloseIdleConnections()
	return fetchNetwork(ctx, httpClient, location, expectedID)
}

func fetchNetwork(ctx context.Context, httpClient *http.Client, location string, expectedID protocol.Hash) (*protocol.Network, error) {
	text, err := readLocation(ctx, httpClient, location, protocol.MaxNetworkFileSize)
	if err != nil {
		return nil, err
	}
	return parseExpectedNetwork(text, expectedID)
}

func parseExpectedNetwork(text []byte, expectedID protocol.Hash) (*protocol.Network, error) {
	if err := checkValueCount(text, maxAmendmentsSize); err != nil {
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

// fetchAgreedNetwork returns the network file that a quorum of the operators serves, or else nil and
// the error of ctx. The ID does not cover addresses, so they must agree on the fingerprint, which does.
func (c *Client) fetchAgreedNetwork(ctx context.Context, fetchFile attemptFunc[*protocol.Network]) (*protocol.Network, error) {
	g := startAllAttempts(ctx, c, fetchFile)
	defer g.stopAttempts()
	countsByFingerprint, timeout := map[protocol.Hash]int{}, time.After(stallTimeout)
	for range g.states {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timeout:
			return nil, nil
		case result := <-g.results:
			if g.recordResult(result); result.err != nil {
				continue
			}
			fingerprint := result.value.Fingerprint()
			if countsByFingerprint[fingerprint]++; countsByFingerprint[fingerprint] == c.network.Quorum() {
				return result.value, nil
			}
		}
	}
	return nil, nil
}

// Configuration returns the network file with the amendments that the client has verified so far.
func (c *Client) Configuration() *protocol.Configuration { return c.configuration.Load() }

// RefreshConfiguration adopts the latest amendments that any responsive operator
// can prove. Later requests use the amended addresses. For a network that has ended,
// the proof can also come from Options.Mirror or the operators of Options.Successors.
func (c *Client) RefreshConfiguration(ctx context.Context) error {
	_, err := c.fetchConfigurations(ctx, c.hasEnded)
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

// fetchConfiguration verifies the operator's amendments against a verified
// header, or if that is nil against the operator's latest, and adopts them. It
// returns the round of that header, or 0 before the first.
func (e *Endpoint) fetchConfiguration(ctx context.Context, header *protocol.Header) (round uint64, err error) {
	document, err := fetchJSON[wire.Amendments](ctx, e, httpRequest{url: e.formatURL("/v1/amendments"), maxSize: maxAmendmentsSize})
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
	} else if err := configuration.VerifyApprovals(c.verifier); err != nil { // A mirror publishes them.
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

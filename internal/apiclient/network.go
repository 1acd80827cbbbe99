package apiclient

import (
	"context"
	"encoding/json"
	"net/http"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/protocol"
)

// FetchNetwork reads the network file at location, a URL or a path, and requires the ID expectedID.
func FetchNetwork(
	ctx context.Context, httpClient *http.Client, location string, expectedID protocol.Hash,
) (*protocol.Network, error) {
	text, err := fetch.ReadLocation(ctx, httpClient, location, protocol.MaxNetworkFileSize)
	if err != nil {
		return nil, err
	}
	return parseExpectedNetwork(text, expectedID)
}

func parseExpectedNetwork(text []byte, expectedID protocol.Hash) (*protocol.Network, error) {
	if err := fetch.CheckValueCount(text, fetch.MaxAmendmentsSize); err != nil {
		return nil, err
	}
	network, err := protocol.ParseNetwork(text)
	if err != nil {
		return nil, fetch.NewInvalidResponseError("network file: %w", err)
	}
	if network.ID != expectedID {
		return nil, fetch.NewInvalidResponseError("%w: %s, expected %s", protocol.ErrWrongNetwork, network.ID,
			expectedID)
	}
	return network, nil
}

// FetchConfiguration verifies the operator's amendments against a verified
// header, or if that is nil against the operator's latest, and adopts them. It
// returns the round of that header, or 0 before the first.
func (e *Endpoint) FetchConfiguration(ctx context.Context, header *protocol.Header) (round uint64, err error) {
	document, err := fetchJSON[wire.Amendments](ctx, e,
		fetch.Request{URL: e.FormatURL("/v1/amendments"), MaxSize: fetch.MaxAmendmentsSize})
	if err != nil {
		return 0, err
	}
	if round, err = e.view.AdoptAmendments(document, header); err != nil {
		return 0, fetch.NewInvalidResponseError("%w", err)
	}
	return round, nil
}

// FetchPredecessor returns the operator's copy of the file of an earlier network.
func (e *Endpoint) FetchPredecessor(ctx context.Context, networkID protocol.Hash) (*protocol.Network, error) {
	document, err := fetchJSON[struct {
		Network json.RawMessage
	}](ctx, e, fetch.Request{URL: wire.FormatPredecessorURL(e.FormatURL(""),
		networkID), MaxSize: fetch.MaxAmendmentsSize})
	if err != nil {
		return nil, err
	}
	return parseExpectedNetwork(document.Network, networkID)
}

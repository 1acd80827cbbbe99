package handover

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/apiclient"
	"petrel.example/petrel/protocol"
)

// Mirror finds the part of a mirror that holds one network of a chain.
type Mirror struct {
	Root string // A URL or a directory, or "" without a mirror.
	// HTTPClient is for any location that the user has named, and not for operators.
	HTTPClient *http.Client

	network  *protocol.Network
	location atomic.Pointer[string]
}

// maxMirrorDepth limits the successor directories that Resolve enters.
const maxMirrorDepth = 64

// Resolve returns the part of the mirror at root that holds the client's network.
func (m *Mirror) Resolve(ctx context.Context, root string) (location string, err error) {
	root = wire.JoinLocation(root)
	if m.network.Predecessor.IsZero() {
		return root, nil
	}
	if location, _, err = m.FindPart(ctx, root, m.network.ID); err != nil {
		return root, fmt.Errorf("%s of the mirror: %w", wire.MirrorNetworkFile, err)
	}
	return location, nil
}

// FindPart returns the directory of the mirror at root that holds a network, and that network's file.
func (m *Mirror) FindPart(
	ctx context.Context, root string, networkID protocol.Hash,
) (location string, network *protocol.Network, err error) {
	location = wire.JoinLocation(root)
	for range maxMirrorDepth {
		file := wire.JoinLocation(location, wire.MirrorNetworkFile)
		network, err = apiclient.FetchNetwork(ctx, m.HTTPClient, file, networkID)
		if !errors.Is(err, protocol.ErrWrongNetwork) {
			break
		}
		location = wire.JoinLocation(location, wire.MirrorSuccessorDirectory)
	}
	return location, network, err
}

// FindOwnPart is Resolve for m.Root. It remembers a match.
func (m *Mirror) FindOwnPart(ctx context.Context) (string, error) {
	if known := m.location.Load(); known != nil {
		return *known, nil
	}
	location, err := m.Resolve(ctx, m.Root)
	if err == nil {
		m.location.Store(&location)
	}
	return location, err
}

// Locate is FindOwnPart for a caller that treats all failures of the mirror alike.
func (m *Mirror) Locate(ctx context.Context) string {
	location, _ := m.FindOwnPart(ctx)
	return location
}

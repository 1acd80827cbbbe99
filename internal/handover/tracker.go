// Package handover keeps a client's view of a network current, and follows the chain of networks in both
// directions. It accepts an amendment, a successor or a predecessor only with a proof.
package handover

import (
	"net/http"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/netview"
	"petrel.example/petrel/protocol"
)

// Options has the meaning of the fields of client.Options.
type Options struct {
	failover.Options
	HTTPClient      *http.Client
	Successors      []*protocol.Network
	Mirror          string
	RosterDirectory string
}

// Tracker follows the amendments of one network, and opens the trackers of its successor and
// predecessors. It is safe for concurrent use.
type Tracker struct {
	View       *netview.View
	Rosters    *failover.Rosters
	Clock      *Clock
	Mirror     *Mirror
	HTTPClient *http.Client

	network *protocol.Network
	options Options

	lastRefresh    atomic.Pointer[refreshResult]
	refreshLock    *semaphore.Weighted
	successors     sync.Map // From network ID to *Tracker.
	predecessors   sync.Map // From network ID to *Tracker.
	predecessorIDs atomic.Pointer[[]protocol.Hash]
	// confirmingTracker is that of the predecessor if the network file is from a mirror.
	confirmingTracker atomic.Pointer[Tracker]
}

// New returns a tracker of network. It sends nothing.
func New(network *protocol.Network, options Options) *Tracker {
	view := netview.New(network)
	rosters := failover.NewRosters(view, options.HTTPClient, options.Options)
	mirrorClient := fetch.NewMirrorClient(options.HTTPClient.Transport, options.RetryTimeout)
	t := &Tracker{
		View:       view,
		Rosters:    rosters,
		Clock:      &Clock{network: network, view: view, rosters: rosters},
		Mirror:     &Mirror{Root: options.Mirror, network: network, HTTPClient: mirrorClient},
		HTTPClient: options.HTTPClient,
		network:    network,
		options:    options,

		refreshLock: semaphore.NewWeighted(1),
	}
	if options.RosterDirectory != "" {
		t.useRosterDirectory()
	}
	return t
}

// HasRefreshed reports whether the tracker has tried to learn the amendments.
func (t *Tracker) HasRefreshed() bool { return t.lastRefresh.Load() != nil }

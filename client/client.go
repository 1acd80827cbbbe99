package client

import (
	"cmp"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"petrel.example/petrel/client/internal/published"
	"petrel.example/petrel/client/internal/search"
	"petrel.example/petrel/client/transcript"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/handover"
	"petrel.example/petrel/internal/netview"
	"petrel.example/petrel/protocol"
)

// The defaults of Options.
const (
	// DefaultHedgeDelay is above a healthy network's time to a receipt across regions.
	DefaultHedgeDelay   = 400 * time.Millisecond
	DefaultRetryTimeout = time.Minute
)

// Options tunes a Client. The zero value is ready to use.
type Options struct {
	// PreferredEntries are the roster indexes of the operators to try first, in
	// order, such as the nearest ones. The others follow in random order.
	PreferredEntries []int
	// HedgeDelay is the time that an operator has to answer before the same request
	// also goes to the next one. It grows with the observed latency. For Submit it
	// can shrink to half, once an entry's usual time to a receipt is known.
	HedgeDelay time.Duration
	// RetryTimeout is how long a request is retried while operators refuse it
	// with a retry hint. It does not limit waiting for a round.
	RetryTimeout time.Duration
	// Transport sends the requests. The default keeps connections open. If
	// HTTP_PROXY, HTTPS_PROXY or ALL_PROXY is set, it uses that proxy or fails,
	// except for loopback hosts and those in NO_PROXY.
	Transport http.RoundTripper
	// Successors are network files of successor networks. One that is not listed
	// is fetched from the operators or the mirror. The operators of a listed one
	// prove the handover if the earlier operators have shut down.
	Successors []*protocol.Network
	// Mirror is the URL or directory of a mirror, where GetVerifiedOutputs and
	// FollowOutputs look for a transcript before they ask the operators. For a network
	// that has ended, it also replaces operators that fail. It can be a predecessor's mirror.
	Mirror string
	// RosterDirectory, if set, keeps the verified roster changes across runs, in one file for each network. A new
	// client then finds the present operators, and refuses what the keys of a retired roster sign. Processes can
	// share it. OnRetry hears of a failure to read or write it.
	RosterDirectory string
	// VerifierPool, if set, divides the proofs of each round among its workers, for GetVerifiedOutputs,
	// ScanVerifiedRound and FollowOutputs. OnRetry hears of each round that is verified without one of them.
	VerifierPool *transcript.Pool
	// SignaturesOnly makes GetVerifiedOutputs and FollowOutputs trust a header's
	// signatures and skip the transcript, which is nearly all of their traffic and
	// CPU time. It is off because a quorum of stolen identity keys could then invent
	// outputs. Turn it on only where no money moves; see journal/verified-outputs.md.
	SignaturesOnly bool
	// TrustedIssuers makes GetVerifiedOutputs and FollowOutputs fail with ErrUntrustedIssuer
	// for a round that admits any other issuer: a quorum of stolen identity keys can add an
	// issuer, or name a successor that has its own. List each new issuer before it applies.
	// The default is the issuers of the network file and of Successors. If it is set, it overrides SignaturesOnly.
	TrustedIssuers []protocol.PublicKey
	// AllowAnyIssuer removes that default, as do SignaturesOnly and a network file with open
	// admission. Set it only if no money moves, or each payload proves its own value, as a token does.
	AllowAnyIssuer bool
	// AllowMissingHeaderHash turns off ErrMissingHeaderHash. A fork between two
	// calls of FollowOutputs can then go unnoticed, and deliver a payload twice.
	AllowMissingHeaderHash bool
	// OnRetry receives each error after which following tries again, and each
	// awaiting_submissions refusal. It can be called concurrently.
	OnRetry func(error)
}

// Client talks to the operators of one network. It is safe for concurrent use.
// Share one, so that requests reuse connections and avoid failed operators.
type Client struct {
	network *protocol.Network
	options Options

	tracker     *handover.Tracker
	view        *netview.View
	rosters     *failover.Rosters
	reader      *published.Reader
	searcher    *search.Searcher
	transcripts *transcript.Fetcher
	submitter   *submitter
	proofs      proofQueue

	// clients maps each *handover.Tracker of the chain of networks to its *Client. They all share it.
	clients *sync.Map
	// skipHolderWaitUntil follows the last pruned round for which an absent operator did not return.
	skipHolderWaitUntil atomic.Pointer[time.Time]
}

// New returns a client of network, which comes from protocol.LoadNetwork,
// protocol.ParseNetwork or FetchNetwork. It sends nothing.
func New(network *protocol.Network, options Options) *Client {
	options.HedgeDelay = cmp.Or(options.HedgeDelay, DefaultHedgeDelay)
	options.RetryTimeout = cmp.Or(options.RetryTimeout, DefaultRetryTimeout)
	if options.Transport == nil {
		options.Transport = fetch.NewTransport()
	}
	options.AllowAnyIssuer = options.AllowAnyIssuer || options.SignaturesOnly || network.OpenAdmission
	if len(options.TrustedIssuers) == 0 && !options.AllowAnyIssuer {
		options.TrustedIssuers = network.Issuers
		for _, successor := range options.Successors {
			options.TrustedIssuers = slices.Concat(options.TrustedIssuers, successor.Issuers)
		}
	}
	tracker := handover.New(network, handover.Options{
		Options: failover.Options{
			PreferredEntries: options.PreferredEntries,
			HedgeDelay:       options.HedgeDelay,
			RetryTimeout:     options.RetryTimeout,
			OnRetry:          options.OnRetry,
		},
		HTTPClient: fetch.NewHTTPClient(options.Transport),
		Successors: options.Successors,
		Mirror:     options.Mirror,

		RosterDirectory: options.RosterDirectory,
	})
	return addClient(new(sync.Map), tracker, options)
}

// addClient returns the client of tracker in clients, and creates it if there is none.
func addClient(clients *sync.Map, tracker *handover.Tracker, options Options) *Client {
	network := tracker.View.Network()
	stored, _ := clients.LoadOrStore(tracker, &Client{
		network:     network,
		options:     options,
		tracker:     tracker,
		view:        tracker.View,
		rosters:     tracker.Rosters,
		reader:      published.NewReader(tracker),
		searcher:    search.New(tracker),
		transcripts: transcript.NewFetcher(tracker, options.VerifierPool),
		submitter:   &submitter{tracker: tracker},
		clients:     clients,
	})
	return stored.(*Client)
}

// wrapTracker takes the results of a search for another network, and returns that network's client.
func (c *Client) wrapTracker(tracker *handover.Tracker, err error) (*Client, error) {
	if err != nil {
		return nil, err
	}
	return addClient(c.clients, tracker, c.options), nil
}

// Network returns the network file, which also knows the roster changes that the client has verified so far.
// Its Operators are those of the file: see GetRoster and protocol.Network.ForRound.
func (c *Client) Network() *protocol.Network { return c.view.Network() }

// TrustedIssuers returns Options.TrustedIssuers or its default. It is empty if any issuer is allowed.
func (c *Client) TrustedIssuers() []protocol.PublicKey { return slices.Clone(c.options.TrustedIssuers) }

// Close closes the idle connections. The client stays usable.
func (c *Client) Close() { c.tracker.HTTPClient.CloseIdleConnections() }

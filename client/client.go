package client

import (
	"cmp"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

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
	network    *protocol.Network
	verifier   protocol.Verifier
	options    Options
	httpClient *http.Client

	endpoints       []*Endpoint // In roster order.
	rankedEndpoints []*Endpoint // In order of preference.
	preferredCount  int         // The number of rankedEndpoints that share bulk submissions.

	configuration  atomic.Pointer[protocol.Configuration]
	lastRefresh    atomic.Pointer[refreshResult]
	refreshMutex   sync.Mutex
	successors     sync.Map // From network ID to *Client.
	predecessors   sync.Map // From network ID to *Client.
	predecessorIDs atomic.Pointer[[]protocol.Hash]
	mirrorLocation atomic.Pointer[string]
	headers        headerLog
	clockOffset    atomic.Int64 // A time.Duration.

	// skipHolderWaitUntil follows the last pruned round for which an absent operator did not return.
	skipHolderWaitUntil atomic.Pointer[time.Time]

	// confirmingClient is the predecessor's client if the network file is from a mirror, which can
	// give false addresses. confirmedFile is the one that a quorum of its operators has served since.
	confirmingClient atomic.Pointer[Client]
	confirmedFile    atomic.Pointer[protocol.Network]

	hedgeSlots                  *semaphore.Weighted
	hedgeCredit                 hedgeCredit
	getEncryptor                func() (*protocol.Encryptor, error)
	singleLatency, batchLatency latencyAverage
	// batchMutexes is indexed by the first byte of a batch's root.
	batchMutexes [256]sync.Mutex
}

// New returns a client of network, which comes from protocol.LoadNetwork,
// protocol.ParseNetwork or FetchNetwork. It sends nothing.
func New(network *protocol.Network, options Options) *Client {
	options.HedgeDelay = cmp.Or(options.HedgeDelay, DefaultHedgeDelay)
	options.RetryTimeout = cmp.Or(options.RetryTimeout, DefaultRetryTimeout)
	if options.Transport == nil {
		options.Transport = newTransport()
	}
	options.AllowAnyIssuer = options.AllowAnyIssuer || options.SignaturesOnly || network.OpenAdmission
	if len(options.TrustedIssuers) == 0 && !options.AllowAnyIssuer {
		options.TrustedIssuers = network.Issuers
		for _, successor := range options.Successors {
			options.TrustedIssuers = slices.Concat(options.TrustedIssuers, successor.Issuers)
		}
	}
	c := &Client{
		network:      network,
		verifier:     protocol.NewCachingVerifier(network),
		options:      options,
		headers:      headerLog{headers: map[uint64]protocol.SignedHeader{}},
		hedgeSlots:   semaphore.NewWeighted(maxHedgingRequests),
		httpClient:   newHTTPClient(options.Transport),
		getEncryptor: sync.OnceValues(func() (*protocol.Encryptor, error) { return protocol.NewEncryptor(network) }),
	}
	c.configuration.Store(protocol.NewConfiguration(network))
	for _, operator := range network.Operators {
		c.endpoints = append(c.endpoints, &Endpoint{client: c, index: operator.Index, health: newHealth()})
	}
	appendRanked := func(index int) {
		if endpoint := c.GetOperator(index); endpoint != nil && !slices.Contains(c.rankedEndpoints, endpoint) {
			c.rankedEndpoints = append(c.rankedEndpoints, endpoint)
		}
	}
	for _, index := range options.PreferredEntries {
		appendRanked(index)
	}
	c.preferredCount = cmp.Or(len(c.rankedEndpoints), len(c.endpoints))
	for _, offset := range rand.Perm(len(c.endpoints)) {
		appendRanked(offset + 1)
	}
	return c
}

// Network returns the network file.
func (c *Client) Network() *protocol.Network { return c.network }

// TrustedIssuers returns Options.TrustedIssuers or its default. It is empty if any issuer is allowed.
func (c *Client) TrustedIssuers() []protocol.PublicKey { return slices.Clone(c.options.TrustedIssuers) }

// GetOperator returns the endpoint of the operator with the roster index, or nil
// if there is none.
func (c *Client) GetOperator(index int) *Endpoint {
	if index < 1 || index > len(c.endpoints) {
		return nil
	}
	return c.endpoints[index-1]
}

func (c *Client) reportRetry(err error) {
	if c.options.OnRetry != nil {
		c.options.OnRetry(err)
	}
}

// Close closes the idle connections. The client stays usable.
func (c *Client) Close() { c.httpClient.CloseIdleConnections() }

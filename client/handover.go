package client

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

// Errors at the end of a network.
var (
	// ErrNoSuccessor means that no adopted amendment names a successor network.
	ErrNoSuccessor = errors.New("the network has no successor")
	// ErrSuccessorUnavailable means that the successor's network file is not in
	// Options.Successors or Options.Mirror, and that no quorum of the operators serves it.
	ErrSuccessorUnavailable = errors.New("the successor's network file is unavailable")
)

// hasEnded reports whether the client has verified the network's last header, which is
// that of the round after final_round, and all of its amendments. The configuration cannot change after it.
func (c *Client) hasEnded() bool {
	configuration, latest := c.Configuration(), c.headers.getLatestHeader()
	return configuration.LatestSettings().IsAfterFinalRound(latest.Round) && configuration.Hash(latest.Round) == latest.Configuration
}

func (c *Client) hasSuccessor() bool { return !c.Configuration().LatestSettings().Successor.IsZero() }

// fetchConfigurations adopts the amendments of the operators, and returns the latest round
// of each that answered. They may have shut down after a handover, so it also asks
// Options.Successors and Options.Mirror. It succeeds as soon as isSufficient holds.
func (c *Client) fetchConfigurations(ctx context.Context, isSufficient func() bool) ([]answer[uint64], error) {
	for {
		urls := c.listBaseURLs()
		answers, err := c.askForConfigurations(ctx, isSufficient)
		if len(answers) >= c.network.Quorum() || slices.Equal(urls, c.listBaseURLs()) {
			return answers, err
		}
	}
}

// askForConfigurations is fetchConfigurations at the addresses that the client knows.
func (c *Client) askForConfigurations(ctx context.Context, isSufficient func() bool) ([]answer[uint64], error) {
	if isSufficient() {
		return nil, nil
	}
	var requests sync.WaitGroup
	defer requests.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	adoptProof := func(location string) {
		if c.adoptAmendmentsAt(ctx, location); isSufficient() {
			cancel()
		}
	}
	for _, url := range c.listHandoverURLs() {
		requests.Go(func() { adoptProof(url) })
	}
	if c.options.Mirror != "" {
		requests.Go(func() { adoptProof(c.locateMirror(ctx) + "/" + wire.MirrorAmendmentsFile) })
	}
	delay, endDelay := context.WithTimeout(ctx, formerURLDelay)
	defer endDelay()
	currentURLs := c.listBaseURLs()
	for _, url := range c.listFormerURLs() {
		requests.Go(func() {
			<-delay.Done()
			if _, err := c.adoptAmendmentsAt(ctx, url+"/v1/amendments"); err == nil && !slices.Equal(currentURLs, c.listBaseURLs()) {
				cancel() // The caller starts again at the new addresses.
			}
		})
	}
	answers, err := askAll(ctx, c, c.fetchLatestConfiguration)
	if len(answers) < c.network.Quorum() && !isSufficient() { // Those few can be stale.
		endDelay()
		defer time.AfterFunc(firstAnswerGracePeriod, cancel).Stop()
		requests.Wait()
	}
	if isSufficient() {
		return answers, nil
	}
	return answers, err
}

// listHandoverURLs returns where the operators of Options.Successors would serve this network's amendments.
func (c *Client) listHandoverURLs() (urls []string) {
	for _, network := range c.options.Successors {
		if network.Predecessor.IsZero() || network.ID == c.network.ID {
			continue
		}
		for _, operator := range network.Operators {
			urls = append(urls, wire.FormatPredecessorURL(operator.APIURL, c.network.ID))
		}
	}
	return urls
}

// adoptAmendmentsAt verifies and adopts the wire.Amendments at location, and returns the round of its header.
func (c *Client) adoptAmendmentsAt(ctx context.Context, location string) (round uint64, err error) {
	text, err := readLocation(ctx, c.httpClient, location, maxAmendmentsSize)
	if err != nil {
		return 0, err
	}
	document, err := decodeDocument[wire.Amendments](text, maxAmendmentsSize)
	if err != nil {
		return 0, err
	}
	return c.adoptAmendments(document, nil)
}

// fetchLatestConfiguration also works if an operator of a successor has taken over the URL of endpoint.
func (c *Client) fetchLatestConfiguration(ctx context.Context, endpoint *Endpoint) (round uint64, err error) {
	round, err = endpoint.fetchConfiguration(ctx, nil)
	if errors.Is(err, ErrInvalidResponse) || (err == nil && round == 0 && c.GetOpenRound() > protocol.AmendmentDelay) {
		if round, err := c.adoptAmendmentsAt(ctx, wire.FormatPredecessorURL(endpoint.formatURL(""), c.network.ID)); err == nil && c.hasSuccessor() {
			return round, nil
		}
	}
	return round, err
}

// FindOpenNetwork returns the client of the network that takes submissions now: c,
// or after its final cutoff a successor's. It calls RefreshConfiguration and
// FetchOpenRound, so GetOpenRound of the result does not depend on the local clock.
func (c *Client) FindOpenNetwork(ctx context.Context) (*Client, error) {
	clockContext, cancelClock := context.WithCancel(ctx)
	defer cancelClock()
	hasHandedOver := func() bool { return c.hasEnded() && c.hasSuccessor() }
	urls := c.listBaseURLs()
	var refresh errgroup.Group
	refresh.Go(func() error {
		err := c.RefreshConfiguration(ctx)
		if hasHandedOver() {
			cancelClock()
		}
		return err
	})
	openRound, clockErr := c.fetchAgreedRound(clockContext)
	if err := refresh.Wait(); err != nil {
		return nil, err
	} else if clockErr != nil && !slices.Equal(urls, c.listBaseURLs()) {
		openRound, clockErr = c.fetchAgreedRound(clockContext)
	}
	if clockErr != nil || hasHandedOver() { // Most operators of a closed network may be gone. Then a header shows that it has closed.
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

// findSubmissionNetwork returns the client of the network that submission is encrypted for, which only
// its proof shows. It returns c if the proof is valid in no network, so that the operators refuse it.
func (c *Client) findSubmissionNetwork(ctx context.Context, submission *protocol.Submission) (*Client, error) {
	for candidate := c; ; {
		refreshErr := candidate.RefreshConfiguration(ctx) // It also finds operators that have moved.
		if protocol.VerifySubmissionProofs(candidate.network.ID, []*protocol.Submission{submission})[0] == nil {
			return candidate, nil // Sending reports an outage.
		}
		successor, err := candidate.openSuccessor(ctx)
		if errors.Is(err, ErrNoSuccessor) {
			return c, refreshErr
		} else if err != nil {
			return nil, fmt.Errorf("the submissions are not for network %s, which has a successor: %w", candidate.network.ID, err)
		}
		candidate = successor
	}
}

// FindNetwork returns the client of the network with the ID networkID, which is
// the network of c or one in its chain of successors. It sends nothing if
// Options.Successors holds that chain.
func (c *Client) FindNetwork(ctx context.Context, networkID protocol.Hash) (*Client, error) {
	for c.network.ID != networkID {
		if network := c.findListedSuccessor(networkID); network != nil && c.Configuration().LatestSettings().FinalRound == 0 {
			c = c.getSuccessorClient(network)
			continue
		}
		answers, err := c.fetchConfigurations(ctx, c.hasSuccessor)
		if err == nil && c.Configuration().LatestSettings().FinalRound == 0 && len(answers) < c.network.Quorum() {
			err = fmt.Errorf("%w: %d operators answered and named no successor, expected %d", ErrUnreachable, len(answers), c.network.Quorum())
		} else if err == nil {
			c, err = c.openSuccessor(ctx)
		}
		if err != nil {
			return nil, fmt.Errorf("find network %s: %w", networkID, err)
		}
	}
	return c, nil
}

// findListedSuccessor returns the first network of a chain in Options.Successors that
// leads from the network of c to networkID, or nil.
func (c *Client) findListedSuccessor(networkID protocol.Hash) *protocol.Network {
	index := slices.IndexFunc(c.options.Successors, func(network *protocol.Network) bool { return network.ID == networkID })
	if index < 0 {
		return nil
	} else if network := c.options.Successors[index]; network.Predecessor != c.network.ID {
		return c.findListedSuccessor(network.Predecessor)
	}
	return c.options.Successors[index]
}

// findActiveSuccessor returns the client of a successor that may have taken
// submissions, allowing one round of clock error. It returns ErrNoSuccessor only if
// a closing amendment that is hidden, or not adopted yet, cannot be the cause.
func (c *Client) findActiveSuccessor(ctx context.Context) (*Client, error) {
	if err := c.RefreshConfiguration(ctx); err != nil {
		return nil, err
	}
	if settings := c.Configuration().LatestSettings(); settings.FinalRound != 0 {
		if c.hasEnded() || settings.IsAfterFinalRound(c.estimateHighestOpenRound(ctx)+1) {
			return c.openSuccessor(ctx)
		}
		return nil, ErrNoSuccessor
	}
	// An amendment that is later than a recent header cannot have closed the network yet.
	openRound, latestRound := c.estimateOpenRound(ctx), c.headers.getLatestRound()
	for _, listed := range c.options.Successors {
		if listed.Predecessor == c.network.ID && time.Now().Add(c.getClockOffset()).After(listed.GenesisTime) {
			return c.getSuccessorClient(listed), nil
		}
	}
	if latestRound+protocol.AmendmentDelay < openRound {
		return nil, fmt.Errorf("%w: round %d is open, but the latest header that an operator serves is of round %d", ErrUnreachable, openRound, latestRound)
	}
	return nil, ErrNoSuccessor
}

// openSuccessor returns the client of the network that the closing amendment names.
func (c *Client) openSuccessor(ctx context.Context) (*Client, error) {
	successorID := c.Configuration().LatestSettings().Successor
	if successorID.IsZero() {
		return nil, ErrNoSuccessor
	} else if successor := c.getOpenedSuccessor(); successor != nil {
		return successor, nil
	}
	return c.fetchSuccessor(ctx, successorID)
}

// getOpenedSuccessor returns the client of the named successor, or nil if there is none yet.
func (c *Client) getOpenedSuccessor() *Client {
	stored, _ := c.successors.Load(c.Configuration().LatestSettings().Successor)
	successor, _ := stored.(*Client)
	return successor
}

// getSuccessorClient returns the same client for each call with one network.
func (c *Client) getSuccessorClient(network *protocol.Network) *Client {
	successor, _ := c.successors.LoadOrStore(network.ID, New(network, c.options))
	return successor.(*Client)
}

// fetchSuccessor prefers the sources whose addresses are more trustworthy:
// Options.Successors, then a quorum of the operators, then Options.Mirror.
func (c *Client) fetchSuccessor(ctx context.Context, successorID protocol.Hash) (*Client, error) {
	for _, network := range c.options.Successors {
		if network.ID == successorID {
			return c.getSuccessorClient(network), nil
		}
	}
	askOperators := func(ctx context.Context) (*protocol.Network, error) { return c.fetchAgreedSuccessor(ctx, successorID) }
	var network, mirrored *protocol.Network
	var err error
	if c.options.Mirror == "" {
		network, err = askOperators(ctx)
	} else {
		network, err, _ = fetchWithFallback(ctx, firstAnswerGracePeriod, askOperators, func(ctx context.Context) (_ *protocol.Network, err error) {
			mirrored, err = fetchNetwork(ctx, c.httpClient, c.locateMirror(ctx)+"/"+wire.MirrorSuccessorDirectory+"/"+wire.MirrorNetworkFile, successorID)
			return mirrored, err
		})
	}
	if err != nil {
		return nil, err
	}
	successor := c.getSuccessorClient(network)
	if network == mirrored {
		successor.confirmingClient.Store(c)
	}
	return successor, nil
}

func (c *Client) fetchAgreedSuccessor(ctx context.Context, successorID protocol.Hash) (*protocol.Network, error) {
	network, err := c.fetchAgreedNetwork(ctx, func(ctx context.Context, endpoint *Endpoint) (*protocol.Network, error) {
		network, err := fetchNetwork(ctx, c.httpClient, endpoint.formatURL("/v1/successor"), successorID)
		if err != nil && !errors.Is(err, ErrUnreachable) { // An operator of the successor, or of a later network, may have taken over the URL.
			if network, err := fetchNetwork(ctx, c.httpClient, endpoint.formatURL("/v1/network"), successorID); err == nil {
				return network, nil
			} else if network, err := endpoint.fetchPredecessor(ctx, successorID); err == nil {
				return network, nil
			}
		}
		return network, err
	})
	if network == nil && err == nil {
		err = fmt.Errorf("%w: fewer than %d operators serve the same file for network %s", ErrSuccessorUnavailable, c.network.Quorum(), successorID)
	}
	return network, err
}

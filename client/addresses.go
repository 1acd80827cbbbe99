package client

import (
	"context"
	"slices"
	"strings"
	"time"

	"petrel.example/petrel/protocol"
)

const (
	// formerURLDelay is how long the current URLs have to answer before the former ones are asked for amendments too.
	formerURLDelay = time.Second
	// outageRefreshTimeout bounds the search for other addresses between two retries.
	outageRefreshTimeout = 5 * time.Second
)

// getBaseURL returns the operator's current API URL.
func (e *Endpoint) getBaseURL() string {
	c := e.client
	round := max(c.GetOpenRound(), c.headers.getLatestRound()+1) // The local clock can be behind.
	url := c.Configuration().Settings(round).Operators[e.index-1].APIURL
	if confirmed := c.confirmedFile.Load(); confirmed != nil && url == c.network.Operators[e.index-1].APIURL {
		url = confirmed.Operators[e.index-1].APIURL
	}
	return strings.TrimSuffix(url, "/")
}

// listBaseURLs returns the current API URLs in roster order.
func (c *Client) listBaseURLs() []string {
	urls := make([]string, len(c.endpoints))
	for i, endpoint := range c.endpoints {
		urls[i] = endpoint.getBaseURL()
	}
	return urls
}

// listFormerURLs returns the API URLs of the network file and its amendments that are not current.
// If an amendment sets wrong URLs, only these serve the one that corrects them.
func (c *Client) listFormerURLs() (urls []string) {
	for _, operator := range c.network.Operators {
		urls = append(urls, strings.TrimSuffix(operator.APIURL, "/"))
	}
	for _, adopted := range c.Configuration().Amendments(protocol.MaxRound) {
		for _, change := range adopted.Amendment.Addresses {
			urls = append(urls, strings.TrimSuffix(change.APIURL, "/"))
		}
	}
	current := c.listBaseURLs()
	slices.Sort(urls)
	return slices.DeleteFunc(slices.Compact(urls), func(url string) bool { return url == "" || slices.Contains(current, url) })
}

// refreshIfStale adopts the amendments unless that has succeeded within the last round
// and the network is not closing. The request that follows it reports an outage.
func (c *Client) refreshIfStale(ctx context.Context) {
	last := c.lastRefresh.Load()
	if last == nil || last.err != nil || time.Since(last.time) >= c.network.RoundDuration || c.Configuration().LatestSettings().FinalRound != 0 {
		ctx, cancel := context.WithTimeout(ctx, outageRefreshTimeout)
		defer cancel()
		c.RefreshConfiguration(ctx)
	}
}

// refreshAddresses looks for other addresses of this network and its successors, after a request has failed.
func (c *Client) refreshAddresses(ctx context.Context) {
	for ; c != nil; c = c.getOpenedSuccessor() {
		c.confirmFile(ctx)
		ctx, cancel := context.WithTimeout(ctx, outageRefreshTimeout)
		c.RefreshConfiguration(ctx)
		cancel()
	}
}

// confirmFile replaces the addresses of a file from a mirror by those that a quorum of the predecessor's operators serves.
func (c *Client) confirmFile(ctx context.Context) {
	predecessor := c.confirmingClient.Load()
	if predecessor == nil || c.confirmedFile.Load() != nil {
		return
	}
	predecessor.confirmFile(ctx)
	ctx, cancel := context.WithTimeout(ctx, outageRefreshTimeout)
	defer cancel()
	if network, err := predecessor.fetchAgreedSuccessor(ctx, c.network.ID); err == nil {
		c.confirmedFile.Store(network)
	}
}

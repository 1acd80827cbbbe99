package monitor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client"
	"petrel.example/petrel/protocol"
)

const (
	// maxHeaderBatchSize is the number of headers that one poll can add.
	maxHeaderBatchSize          = 1024
	maxConcurrentHeaderRequests = 16
)

// getLastSavedRound returns 0 if no header is saved.
func (n *followedNetwork) getLastSavedRound() uint64 {
	if n.NextHeader == n.FirstHeader {
		return 0
	}
	return n.NextHeader - 1
}

// hasAllHeaders reports whether the network has ended and its last header is saved.
func (n *followedNetwork) hasAllHeaders() bool {
	return n.getSettings().IsAfterFinalRound(n.NextHeader - 1)
}

func isFork(err error) bool {
	_, isFork := errors.AsType[*client.ForkError](err)
	return isFork
}

func compareRounds(a, b protocol.SignedHeader) int { return cmp.Compare(a.Round, b.Round) }

// compareHeaders returns a *client.ForkError for the earliest of headers that differs from the saved one,
// or from another of headers or n.unsavedHeaders. It also uses header files that the state does not cover, as
// after the loss of stateFile.
func (m *Monitor) compareHeaders(n *followedNetwork, headers []protocol.SignedHeader) (readErr error) {
	headers = slices.SortedStableFunc(slices.Values(slices.Concat(n.unsavedHeaders, headers)), compareRounds)
	headers = slices.CompactFunc(headers, func(a, b protocol.SignedHeader) bool { return a.HeaderHash == b.HeaderHash })
	for i, header := range headers {
		if saved, err := m.directory.readHeader(n.client.Network(), header.Round); err == nil &&
			saved.HeaderHash != header.HeaderHash {
			return client.CheckHeadersEqual(saved, header)
		} else if i > 0 && headers[i-1].Round == header.Round {
			return client.CheckHeadersEqual(headers[i-1], header)
		} else if err != nil && header.Round >= n.FirstHeader && header.Round < n.NextHeader {
			readErr = err
		}
	}
	return readErr
}

// keepUnsavedHeaders adds the served headers, which are compared, to n.unsavedHeaders, and drops those that are
// saved now.
func (n *followedNetwork) keepUnsavedHeaders(served []protocol.SignedHeader) {
	headers := slices.SortedFunc(slices.Values(slices.Concat(n.unsavedHeaders, served)), compareRounds)
	headers = slices.CompactFunc(headers, func(a, b protocol.SignedHeader) bool { return a.Round == b.Round })
	headers = slices.DeleteFunc(headers, func(header protocol.SignedHeader) bool { return header.Round < n.NextHeader })
	n.unsavedHeaders = headers[max(len(headers)-maxHeaderBatchSize, 0):]
}

// extendChain saves the next headers up to n.latestRound, if each names the one before as its predecessor.
func (m *Monitor) extendChain(
	ctx context.Context, n *followedNetwork, knownHeaders []protocol.SignedHeader,
) (hasMore bool, err error) {
	headers, fetchErr := n.fetchNextHeaders(ctx, knownHeaders)
	if len(headers) == 0 {
		return false, fetchErr
	} else if err := m.compareHeaders(n, headers); err != nil {
		return false, err
	}
	chain := headers
	if round := n.getLastSavedRound(); round != 0 {
		last, err := m.directory.readHeader(n.client.Network(), round)
		if err != nil {
			return false, err
		}
		chain = append([]protocol.SignedHeader{last}, headers...)
	}
	for i := 1; i < len(chain); i++ {
		if err := client.CheckHeaderLink(chain[i-1], chain[i]); err != nil {
			return false, err
		}
	}
	if err := m.directory.writeHeaders(n.ID, headers); err != nil {
		return false, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	n.NextHeader += uint64(len(headers))
	if err := m.directory.writeState(m.state); err != nil {
		n.NextHeader = headers[0].Round
		return false, err
	}
	return n.NextHeader <= n.latestRound, nil // The next poll repeats a failed request.
}

// fetchNextHeaders returns consecutive headers from n.NextHeader on, and the error that ended them.
// It starts no request after requestTimeout, so that a long catch-up does not delay the next poll.
func (n *followedNetwork) fetchNextHeaders(
	ctx context.Context, knownHeaders []protocol.SignedHeader,
) ([]protocol.SignedHeader, error) {
	if n.latestRound < n.NextHeader {
		return nil, nil
	}
	headers := make([]protocol.SignedHeader, min(n.latestRound-n.NextHeader+1, maxHeaderBatchSize))
	requests, untilFailure := errgroup.WithContext(ctx) // A failure starts no more requests, but cancels none.
	requests.SetLimit(maxConcurrentHeaderRequests)
	for i, start := 0, time.Now(); i < len(headers) && time.Since(start) < requestTimeout &&
		untilFailure.Err() == nil; i++ {
		number := n.NextHeader + uint64(i)
		if index := slices.IndexFunc(knownHeaders,
			func(header protocol.SignedHeader) bool { return header.Round == number }); index >= 0 {
			headers[i] = knownHeaders[index]
			continue
		}
		requests.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, requestTimeout)
			defer cancel()
			round, err := n.client.GetRound(ctx, number)
			if err != nil {
				return fmt.Errorf("header of round %d: %w", number, classifyError(err))
			}
			headers[i] = round.SignedHeader
			return nil
		})
	}
	err := requests.Wait()
	if gap := slices.IndexFunc(headers, func(header protocol.SignedHeader) bool { return header.Round == 0 }); gap >= 0 {
		headers = headers[:gap]
	}
	return headers, err
}

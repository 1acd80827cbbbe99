package client

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/protocol"
)

const (
	// forkCheckTimeout is how long each operator has to contradict an expiry proof.
	forkCheckTimeout = 3 * time.Second
	// maxLoggedRounds bounds a headerLog to about 40 MB, or 15 months of ten-minute rounds.
	maxLoggedRounds = 1 << 16
)

// ForkError holds two quorum-signed headers that cannot be in one chain: they
// differ for one round, or Second does not name First as its predecessor. The
// network has left its fault model. Stop paying out, and keep both as evidence.
type ForkError struct {
	First, Second protocol.SignedHeader
}

// Error names both headers.
func (e *ForkError) Error() string {
	return fmt.Sprintf("fork: header %s of round %d conflicts with header %s of round %d, and a quorum signed each",
		e.Second.HeaderHash, e.Second.Round, e.First.HeaderHash, e.First.Round)
}

// CheckHeaderLink returns a *ForkError unless next, the verified header of the
// round after previous, names previous as its predecessor.
func CheckHeaderLink(previous, next protocol.SignedHeader) error {
	if next.Previous != previous.HeaderHash {
		return &ForkError{previous, next}
	}
	return nil
}

// CheckHeadersEqual returns a *ForkError if two verified headers of one round differ.
func CheckHeadersEqual(first, second protocol.SignedHeader) error {
	if first.HeaderHash != second.HeaderHash {
		return &ForkError{first, second}
	}
	return nil
}

// headerLog holds the verified headers that a client has seen, from any response,
// so that it never acts on two histories. It is safe for concurrent use.
type headerLog struct {
	mutex   sync.Mutex
	headers map[uint64]protocol.SignedHeader // By round modulo maxLoggedRounds.
	latest  protocol.Header
	fork    error // The first *ForkError. It is never cleared.
}

func (l *headerLog) addHeader(header protocol.SignedHeader) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, round := range []uint64{header.Round, header.Round - 1, header.Round + 1} {
		switch known, isKnown := l.headers[round%maxLoggedRounds]; {
		case l.fork != nil || !isKnown || known.Round != round:
		case round < header.Round:
			l.fork = CheckHeaderLink(known, header)
		case round > header.Round:
			l.fork = CheckHeaderLink(header, known)
		default:
			l.fork = CheckHeadersEqual(known, header)
		}
	}
	if l.headers[header.Round%maxLoggedRounds] = header; header.Round > l.latest.Round {
		l.latest = header.Header
	}
}

func (l *headerLog) getHeader(round uint64) (header protocol.SignedHeader, isLogged bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	header, isLogged = l.headers[round%maxLoggedRounds]
	return header, isLogged && header.Round == round
}

func (l *headerLog) getFork() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.fork
}

// getLatestHeader returns the zero header if the log is empty.
func (l *headerLog) getLatestHeader() protocol.Header {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.latest
}

func (l *headerLog) getLatestRound() uint64 { return l.getLatestHeader().Round }

// verifyHeader checks the signatures of header and logs it.
func (c *Client) verifyHeader(header protocol.SignedHeader) error {
	if err := header.Verify(c.verifier); err != nil {
		return fmt.Errorf("header: %w", err)
	}
	c.headers.addHeader(header)
	return nil
}

// checkForFork asks every operator for its headers of rounds, and returns a
// *ForkError if any two headers that the client has seen conflict. The signers of a
// false header are a quorum and can be the fastest, so unlike askAll it waits for
// each operator, also for one that has failed before.
func (c *Client) checkForFork(ctx context.Context, rounds []uint64) error {
	holders, laggingRounds := c.logHeaders(ctx, c.endpoints, rounds)
	c.logHeaders(ctx, holders, laggingRounds) // The log compares only equal and adjacent rounds.
	return cmp.Or(c.headers.getFork(), ctx.Err())
}

// logHeaders adds the headers of rounds at endpoints to the log. It returns the
// endpoints that served one, and the latest rounds of those that lacked one.
func (c *Client) logHeaders(ctx context.Context, endpoints []*Endpoint, rounds []uint64) (holders []*Endpoint, laggingRounds []uint64) {
	rounds = slices.Compact(slices.Sorted(slices.Values(rounds)))
	var operators sync.WaitGroup
	var mutex sync.Mutex
	for _, endpoint := range endpoints {
		operators.Go(func() {
			// An operator's first timeout ends its requests, so that timeouts do not add up.
			group, ctx := errgroup.WithContext(ctx)
			group.SetLimit(maxConcurrentLookups)
			var isHolder, isLagging atomic.Bool
			var latest *wire.Round
			for _, round := range rounds {
				group.Go(func() error {
					ctx, cancel := context.WithTimeout(ctx, forkCheckTimeout)
					defer cancel()
					// Both calls log a valid header, and any other answer proves nothing.
					if _, err := endpoint.GetRound(ctx, round); err == nil {
						isHolder.Store(true)
					} else if GetProblemCode(err) == wire.CodeNotFound && !isLagging.Swap(true) {
						if served, err := endpoint.GetLatestRound(ctx); err == nil {
							latest = served
						}
					}
					return ctx.Err()
				})
			}
			group.Wait()
			mutex.Lock()
			defer mutex.Unlock()
			if isHolder.Load() {
				holders = append(holders, endpoint)
			}
			if latest != nil {
				laggingRounds = append(laggingRounds, latest.Round)
			}
		})
	}
	operators.Wait()
	return holders, laggingRounds
}

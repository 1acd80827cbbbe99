package netview

import (
	"fmt"
	"sync"

	"petrel.example/petrel/protocol"
)

const (
	// maxLoggedRounds bounds a HeaderLog to about 40 MB, or 15 months of ten-minute rounds.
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

// CheckHeaderPair returns a *ForkError if two verified headers conflict. Only equal and adjacent rounds of one
// network can.
func CheckHeaderPair(known, header protocol.SignedHeader) error {
	switch {
	case known.NetworkID != header.NetworkID:
		return nil
	case known.Round == header.Round:
		return CheckHeadersEqual(known, header)
	case known.Round+1 == header.Round:
		return CheckHeaderLink(known, header)
	case known.Round == header.Round+1:
		return CheckHeaderLink(header, known)
	}
	return nil
}

// HeaderLog holds the verified headers that a client has seen, from any response,
// so that it never acts on two histories. It is safe for concurrent use.
type HeaderLog struct {
	mutex   sync.Mutex
	headers map[uint64]protocol.SignedHeader // By round modulo maxLoggedRounds.
	latest  protocol.Header
	fork    error // The first *ForkError. It is never cleared.
}

// AddHeader records a verified header, and any conflict with that of the same or an adjacent round.
func (l *HeaderLog) AddHeader(header protocol.SignedHeader) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, round := range []uint64{header.Round, header.Round - 1, header.Round + 1} {
		if known, isKnown := l.headers[round%maxLoggedRounds]; isKnown && l.fork == nil {
			l.fork = CheckHeaderPair(known, header)
		}
	}
	if l.headers[header.Round%maxLoggedRounds] = header; header.Round > l.latest.Round {
		l.latest = header.Header
	}
}

func (l *HeaderLog) GetHeader(round uint64) (header protocol.SignedHeader, isLogged bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	header, isLogged = l.headers[round%maxLoggedRounds]
	return header, isLogged && header.Round == round
}

// GetFork returns the first *ForkError, or nil.
func (l *HeaderLog) GetFork() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.fork
}

// GetLatestHeader returns the zero header if the log is empty.
func (l *HeaderLog) GetLatestHeader() protocol.Header {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.latest
}

func (l *HeaderLog) GetLatestRound() uint64 { return l.GetLatestHeader().Round }

package netview

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/protocol"
)

const (
	// maxLoggedRounds bounds a HeaderLog to about 40 MB, or 15 months of ten-minute rounds.
	maxLoggedRounds = 1 << 16
)

// ForkError holds two quorum-signed headers that cannot be in one chain: they
// differ for one round, Second does not name First as its predecessor, or Second contradicts
// the roster change in First. The network has left its fault model. Stop paying out, and keep both as evidence.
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
// network can, and rounds of one roster that disagree on its replacement.
func CheckHeaderPair(known, header protocol.SignedHeader) error {
	switch {
	case known.NetworkID != header.NetworkID:
		return nil
	case contradictsRosterChange(known.Header, header.Header):
		return &ForkError{known, header}
	case contradictsRosterChange(header.Header, known.Header):
		return &ForkError{header, known}
	case known.Round == header.Round:
		return CheckHeadersEqual(known, header)
	case known.Round+1 == header.Round:
		return CheckHeaderLink(known, header)
	case known.Round == header.Round+1:
		return CheckHeaderLink(header, known)
	}
	return nil
}

// contradictsRosterChange reports whether first names a next roster, and second is by the same roster, is not
// earlier, and does not name that change.
func contradictsRosterChange(first, second protocol.Header) bool {
	return !first.NextRosterID.IsZero() && second.RosterID == first.RosterID && second.Round >= first.Round &&
		!second.HasSameRosterChange(first.HeaderKeys)
}

// rosterTerm holds the headers of one roster that can conflict with distant rounds. Each is zero until it is seen.
type rosterTerm struct {
	announcement protocol.SignedHeader // The earliest that names the next roster.
	latest       protocol.SignedHeader
}

// HeaderLog holds the verified headers that a client has seen, from any response,
// so that it never acts on two histories. It is safe for concurrent use.
type HeaderLog struct {
	mutex   sync.Mutex
	headers map[uint64]protocol.SignedHeader // By round modulo maxLoggedRounds.
	// rosterTerms is indexed by roster_id.
	rosterTerms map[protocol.Hash]rosterTerm
	latest      protocol.Header
	fork        error // The first *ForkError. It is never cleared.
	rosterFork  error // The first one whose headers disagree on the replacement of their roster.
}

// AddHeader records a verified header, and any conflict with a known one.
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
	term := l.rosterTerms[header.RosterID]
	for _, known := range []protocol.SignedHeader{term.announcement, term.latest} {
		if fork := CheckHeaderPair(known, header); fork != nil {
			l.addFork(fork.(*ForkError))
		}
	}
	if header.Round > term.latest.Round {
		term.latest = header
	}
	if !header.NextRosterID.IsZero() && (term.announcement.Round == 0 || header.Round < term.announcement.Round) {
		term.announcement = header
	}
	l.rosterTerms[header.RosterID] = term
}

func (l *HeaderLog) recordFork(fork *ForkError) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addFork(fork)
}

// addFork requires l.mutex.
func (l *HeaderLog) addFork(fork *ForkError) {
	l.fork = cmp.Or(l.fork, error(fork))
	if first, second := fork.First.Header, fork.Second.Header; contradictsRosterChange(first, second) ||
		contradictsRosterChange(second, first) {
		l.rosterFork = cmp.Or(l.rosterFork, error(fork))
	}
}

// GetRosterFork returns a *ForkError if a roster has signed two histories of its replacement, and otherwise nil.
// The known keys and successor can then be those of a thief of its identity keys, so nothing may be encrypted.
func (l *HeaderLog) GetRosterFork() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.rosterFork
}

// ExplainFailure returns the logged fork if err is an invalid response, which the other branch can cause, or else err.
func (l *HeaderLog) ExplainFailure(err error) error {
	if errors.Is(err, fetch.ErrInvalidResponse) {
		return cmp.Or(l.GetFork(), err)
	}
	return err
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

package client

import (
	"petrel.example/petrel/client/internal/search"
	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/failover"
	"petrel.example/petrel/internal/fetch"
	"petrel.example/petrel/internal/handover"
	"petrel.example/petrel/internal/netview"
	"petrel.example/petrel/protocol"
)

// The causes of a failed request, for errors.Is. An operator's refusal is a *wire.Problem, for errors.As.
var (
	// ErrUnreachable marks a failed connection, a stalled response or a gateway error.
	ErrUnreachable = fetch.ErrUnreachable
	// ErrInvalidResponse marks a response that is malformed or fails verification.
	ErrInvalidResponse = fetch.ErrInvalidResponse
	// ErrDamagedFile marks a file that does not have its expected hash. It comes with ErrInvalidResponse.
	ErrDamagedFile = fetch.ErrDamagedFile
)

// Errors in a chain of networks.
var (
	// ErrNoSuccessor means that no adopted amendment names a successor network.
	ErrNoSuccessor = handover.ErrNoSuccessor
	// ErrSuccessorUnavailable means that the successor's network file is not in
	// Options.Successors or Options.Mirror, and that no quorum of the operators serves it.
	ErrSuccessorUnavailable = handover.ErrSuccessorUnavailable
	// ErrNetworkNotSearched means that the client's network lacks a submission, and that a
	// predecessor or a successor could not be searched for it. LookupInNetwork needs neither.
	ErrNetworkNotSearched = search.ErrNetworkNotSearched
)

// RequestError means that no operator gave a valid answer. It wraps its Interruption, such as the
// context's error, and the most significant of its Failures: the most frequent refusal, otherwise an invalid
// response, otherwise ErrUnreachable. Awaiting is the last refusal with wire.ReasonAwaitingSubmissions, or nil.
type RequestError = failover.RequestError

// Failure is Err, the last error of the operator with the roster index Operator.
type Failure = failover.Failure

// ForkError holds two quorum-signed headers that cannot be in one chain: they
// differ for one round, Second does not name First as its predecessor, or Second contradicts
// the roster change in First. The network has left its fault model. Stop paying out, and keep both as evidence.
type ForkError = netview.ForkError

// GetProblemCode returns the code of the refusal that caused err, or "".
func GetProblemCode(err error) wire.Code { return fetch.GetProblemCode(err) }

// GetAwaitingProblem returns the refusal that caused err if its reason is
// wire.ReasonAwaitingSubmissions, and otherwise nil. It holds both counts.
func GetAwaitingProblem(err error) *wire.Problem { return fetch.GetAwaitingProblem(err) }

// IsLocalFailure reports whether this machine or its proxy caused err, and not an operator.
func IsLocalFailure(err error) bool { return fetch.IsLocalFailure(err) }

// GetFork returns the first *ForkError among the headers and roster changes that the client has verified, or nil.
func (c *Client) GetFork() error { return c.view.Headers.GetFork() }

// CheckHeaderLink returns a *ForkError unless next, the verified header of the
// round after previous, names previous as its predecessor.
func CheckHeaderLink(previous, next protocol.SignedHeader) error {
	return netview.CheckHeaderLink(previous, next)
}

// CheckHeadersEqual returns a *ForkError if two verified headers of one round differ.
func CheckHeadersEqual(first, second protocol.SignedHeader) error {
	return netview.CheckHeadersEqual(first, second)
}

// IsPruned reports whether err is a refusal with wire.CodePruned that a retry cannot change. One
// from fewer operators than a quorum can be false, and the others that failed may hold the data.
func (c *Client) IsPruned(err error) bool {
	return c.rosters.IsPruned(err)
}

package fetch

import (
	"errors"
	"fmt"
	"io/fs"

	"petrel.example/petrel/client/wire"
)

// The causes of a failed request, for errors.Is. An operator's refusal is a
// *wire.Problem, for errors.As.
var (
	// ErrUnreachable marks a failed connection, a stalled response or a gateway error.
	ErrUnreachable = errors.New("unreachable")
	// ErrInvalidResponse marks a response that is malformed or fails verification.
	ErrInvalidResponse = errors.New("invalid response")
	// ErrDamagedFile marks a file that does not have its expected hash. It comes with ErrInvalidResponse.
	ErrDamagedFile = errors.New("the content does not match its hash in the manifest")
)

// errForbidden is also how an object store answers for a missing object, unless the reader may list the bucket.
var errForbidden = errors.New("access is denied, or the file does not exist")

// IsMissingFile reports whether err can be the answer for a file that does not exist.
func IsMissingFile(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, errForbidden)
}

// NewInvalidResponseError returns an error that wraps ErrInvalidResponse.
func NewInvalidResponseError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalidResponse, fmt.Errorf(format, arguments...))
}

// LocalError is a failure of this machine, such as a full disk, for which no operator is blamed.
// Unless it wraps ErrUnreachable, it ends a request without failover.
type LocalError struct{ Err error }

func (e *LocalError) Error() string { return e.Err.Error() }

func (e *LocalError) Unwrap() error { return e.Err }

// IsLocalFailure reports whether this machine or its proxy caused err, and not an operator.
func IsLocalFailure(err error) bool {
	_, isLocal := errors.AsType[*LocalError](err)
	return isLocal
}

// GetProblemCode returns the code of the refusal that caused err, or "".
func GetProblemCode(err error) wire.Code {
	if problem, isProblem := errors.AsType[*wire.Problem](err); isProblem {
		return problem.Code
	}
	return ""
}

// IsOperatorFault reports whether err shows that an operator is down or malicious.
func IsOperatorFault(err error) bool {
	return errors.Is(err, ErrUnreachable) || errors.Is(err, ErrInvalidResponse)
}

// GetAwaitingProblem returns the refusal that caused err if its reason is
// wire.ReasonAwaitingSubmissions, and otherwise nil. It holds both counts.
func GetAwaitingProblem(err error) *wire.Problem {
	if problem, isProblem := errors.AsType[*wire.Problem](err); isProblem && problem.IsAwaitingSubmissions() {
		return problem
	}
	return nil
}

// IsFatalLocalFailure reports whether err is a failure of this machine that no other source avoids.
func IsFatalLocalFailure(err error) bool {
	return IsLocalFailure(err) && !errors.Is(err, ErrUnreachable)
}

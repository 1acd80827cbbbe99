package client

import (
	"context"
	"errors"
	"fmt"
	"strings"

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

func newInvalidResponseError(format string, arguments ...any) error {
	return fmt.Errorf("%w: %w", ErrInvalidResponse, fmt.Errorf(format, arguments...))
}

// localError is a failure of this machine, such as a full disk, for which no operator is blamed.
// Unless it wraps ErrUnreachable, it ends a request without failover.
type localError struct{ error }

func (e *localError) Unwrap() error { return e.error }

// IsLocalFailure reports whether this machine or its proxy caused err, and not an operator.
func IsLocalFailure(err error) bool {
	_, isLocal := errors.AsType[*localError](err)
	return isLocal
}

// GetProblemCode returns the code of the refusal that caused err, or "".
func GetProblemCode(err error) wire.Code {
	if problem, isProblem := errors.AsType[*wire.Problem](err); isProblem {
		return problem.Code
	}
	return ""
}

// Failure is the last error of one operator for a request.
type Failure struct {
	Operator int
	Err      error
}

// RequestError means that no operator gave a valid answer. It wraps
// Interruption and the most significant of the failures: the most frequent
// refusal, otherwise an invalid response, otherwise ErrUnreachable.
type RequestError struct {
	Failures []Failure // In roster order.
	// Interruption is the context's error, context.DeadlineExceeded after
	// Options.RetryTimeout, a failure of this machine or its proxy, or nil if
	// retrying would not have helped.
	Interruption error
	// Awaiting is the last refusal with wire.ReasonAwaitingSubmissions, or nil. It keeps
	// the counts of a round that was too small, also after its intake has closed.
	Awaiting *wire.Problem
}

// Error reports the most significant failure in full and the others by kind.
func (e *RequestError) Error() string {
	var parts []string
	if e.Interruption == context.DeadlineExceeded {
		parts = append(parts, "timed out")
	} else if e.Interruption != nil {
		parts = append(parts, e.Interruption.Error())
	}
	if len(e.Failures) > 0 {
		failure := e.selectFailure()
		parts = append(parts, fmt.Sprintf("operator %d: %v", failure.Operator, failure.Err))
	}
	if len(e.Failures) > 1 {
		operatorsByKind := e.groupOperators()
		for _, failure := range e.Failures {
			if kind := getFailureKind(failure.Err); operatorsByKind[kind][0] == failure.Operator {
				parts = append(parts, fmt.Sprintf("%s at operators %v", kind, operatorsByKind[kind]))
			}
		}
	}
	if e.Awaiting != nil && GetAwaitingProblem(e) == nil {
		parts = append(parts, "before that, "+e.Awaiting.Error())
	}
	return strings.Join(parts, "; ")
}

// Unwrap returns the interruption and the most significant failure.
func (e *RequestError) Unwrap() []error {
	var causes []error
	if e.Interruption != nil {
		causes = append(causes, e.Interruption)
	}
	if len(e.Failures) > 0 {
		causes = append(causes, e.selectFailure().Err)
	}
	return causes
}

func (e *RequestError) groupOperators() map[string][]int {
	operatorsByKind := map[string][]int{}
	for _, failure := range e.Failures {
		kind := getFailureKind(failure.Err)
		operatorsByKind[kind] = append(operatorsByKind[kind], failure.Operator)
	}
	return operatorsByKind
}

func (e *RequestError) selectFailure() (selected Failure) {
	operatorsByKind, highestScore := e.groupOperators(), -1
	for _, failure := range e.Failures {
		score := 1 + len(operatorsByKind[getFailureKind(failure.Err)])
		if errors.Is(failure.Err, ErrUnreachable) {
			score = 0
		} else if errors.Is(failure.Err, ErrInvalidResponse) {
			score = 1
		}
		if score > highestScore {
			selected, highestScore = failure, score
		}
	}
	return selected
}

func getFailureKind(err error) string {
	if GetAwaitingProblem(err) != nil {
		return string(wire.ReasonAwaitingSubmissions)
	} else if code := GetProblemCode(err); code != "" {
		return string(code)
	}
	for _, kind := range []error{ErrUnreachable, ErrInvalidResponse} {
		if errors.Is(err, kind) {
			return kind.Error()
		}
	}
	return "error"
}

// isOperatorFault reports whether err shows that an operator is down or malicious.
func isOperatorFault(err error) bool {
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

package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"petrel.example/petrel/client/wire"
	"petrel.example/petrel/internal/fetch"
)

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

	roster *Roster
}

// GetAskedRoster returns the roster to which the Failures of an error of this package refer.
func GetAskedRoster(e *RequestError) *Roster { return e.roster }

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
	if e.Awaiting != nil && fetch.GetAwaitingProblem(e) == nil {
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
		if errors.Is(failure.Err, fetch.ErrUnreachable) {
			score = 0
		} else if errors.Is(failure.Err, fetch.ErrInvalidResponse) {
			score = 1
		}
		if score > highestScore {
			selected, highestScore = failure, score
		}
	}
	return selected
}

func getFailureKind(err error) string {
	if fetch.GetAwaitingProblem(err) != nil {
		return string(wire.ReasonAwaitingSubmissions)
	} else if code := fetch.GetProblemCode(err); code != "" {
		return string(code)
	}
	for _, kind := range []error{fetch.ErrUnreachable, fetch.ErrInvalidResponse} {
		if errors.Is(err, kind) {
			return kind.Error()
		}
	}
	return "error"
}

// HasAbsentOperator reports whether err is a *RequestError with an operator that is stopped or starting.
func HasAbsentOperator(err error) bool {
	failed, isRequestError := errors.AsType[*RequestError](err)
	return isRequestError && slices.ContainsFunc(failed.Failures, func(failure Failure) bool {
		return errors.Is(failure.Err, fetch.ErrUnreachable) || fetch.GetProblemCode(failure.Err) == wire.CodeRecovering
	})
}

// IsPruned reports whether err is a refusal with wire.CodePruned that a retry cannot change.
func (r *Rosters) IsPruned(err error) bool { return r.IsRefusedByQuorum(err, wire.CodePruned) }

// IsRefusedByQuorum also holds for the refusal of a single operator that the caller has selected.
func (r *Rosters) IsRefusedByQuorum(err error, code wire.Code) bool {
	if failed, isRequestError := errors.AsType[*RequestError](err); isRequestError &&
		fetch.GetProblemCode(err) == code {
		return len(failed.groupOperators()[string(code)]) >= cmp.Or(failed.roster, r.GetActive()).Quorum
	}
	return fetch.GetProblemCode(err) == code
}

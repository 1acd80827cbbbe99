package ceremony

import (
	"errors"
	"fmt"

	"petrel.example/petrel/protocol"
)

// The causes of a FaultError, beside those of package dkg.
var (
	ErrMalformedMessage = errors.New("malformed message")
	ErrForgedCommitment = errors.New("sent a commitment without a valid signature")
	ErrEquivocation     = errors.New("signed two different commitments")
	ErrDealingMismatch  = errors.New("revealed a dealing that does not match its commitment")
	ErrTooManyRestarts  = errors.New("restarted too often")
	ErrPeerAborted      = errors.New("aborted")
)

// ErrProposalMismatch means that a proposal does not fit the operator's directory.
var ErrProposalMismatch = errors.New("proposal does not match the operator directory")

// FaultError aborts key generation and names the operator that caused it.
type FaultError struct {
	Operator protocol.Operator
	Cause    error
}

// Error implements error.
func (e *FaultError) Error() string { return describeOperator(e.Operator) + ": " + e.Cause.Error() }

// Unwrap returns the cause.
func (e *FaultError) Unwrap() error { return e.Cause }

func describeOperator(operator protocol.Operator) string {
	return fmt.Sprintf("operator %d (%s)", operator.Index, operator.Name)
}

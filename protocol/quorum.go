package protocol

import (
	"fmt"

	"petrel.example/petrel/internal/platform/canonical"
)

// ComputeMajority returns the size of a majority of operatorCount operators, which is the default threshold.
func ComputeMajority(operatorCount int) int { return operatorCount/2 + 1 }

// QuorumSystem is the size of a roster and of its quorums.
type QuorumSystem interface {
	// OperatorCount returns the size of the roster.
	OperatorCount() int
	// Quorum returns the number of signers of a certificate. It is also the
	// decryption threshold and the minimum number of shuffles.
	Quorum() int
}

// IsSupermajority reports whether the quorum of system exceeds a majority. Such a network
// signs the targets of acks, and its safety depends on no timing assumption.
func IsSupermajority(system QuorumSystem) bool {
	return system.Quorum() > ComputeMajority(system.OperatorCount())
}

// ValidateThreshold checks that threshold is the majority of operatorCount, or more than two thirds of it.
func ValidateThreshold(threshold, operatorCount int) error {
	majority := ComputeMajority(operatorCount)
	minSupermajority := max(2*operatorCount/3, majority) + 1
	if threshold == majority || minSupermajority <= threshold && threshold <= operatorCount {
		return nil
	}
	return canonical.NewMalformedError(
		"threshold %d with %d operators, expected %d (a majority) or %d to %d (more than two thirds)",
		threshold, operatorCount, majority, minSupermajority, operatorCount)
}

// CheckSigners checks that signatures names a quorum or more of distinct operators
// of the roster of system. It verifies none of them.
func CheckSigners(system QuorumSystem, signatures []Signature) error {
	if len(signatures) < system.Quorum() {
		return fmt.Errorf("%w: %d, expected at least %d", ErrNoQuorum, len(signatures), system.Quorum())
	}
	var signerMask uint64
	for _, signature := range signatures {
		if signature.Operator < 1 || signature.Operator > system.OperatorCount() {
			return fmt.Errorf("%w: index %d", ErrUnknownOperator, signature.Operator)
		}
		if signerMask&(1<<signature.Operator) != 0 {
			return fmt.Errorf("%w: operator %d", ErrRepeatedSigner, signature.Operator)
		}
		signerMask |= 1 << signature.Operator
	}
	return nil
}

// VerifyQuorum checks that signatures, in any order, are by a quorum or more of
// distinct operators and that every one of them is valid for statement.
func VerifyQuorum(verifier Verifier, statement Statement, signatures []Signature) error {
	if err := CheckSigners(verifier, signatures); err != nil {
		return err
	}
	for _, signature := range signatures {
		if err := verifier.Verify(statement, signature); err != nil {
			return err
		}
	}
	return nil
}

// VerifyAcks is VerifyQuorum for an ack statement of slot 0. With a supermajority
// quorum, it also accepts acks that all have slot 1, whose target is the next round.
func VerifyAcks(verifier Verifier, statement Statement, acks []Signature) error {
	err := VerifyQuorum(verifier, statement, acks)
	if err == nil || !IsSupermajority(verifier) {
		return err
	}
	statement.Slot = 1
	if VerifyQuorum(verifier, statement, acks) == nil {
		return nil
	}
	return err
}

package machine

import (
	"iter"
	"math/bits"
)

// OperatorSet is a set of roster indexes from 1 to 64.
type OperatorSet uint64

// Add inserts operator.
func (s *OperatorSet) Add(operator int) { *s |= 1 << uint(operator-1) }

// Contains reports whether operator is in the set. It is false for an index out of range.
func (s OperatorSet) Contains(operator int) bool { return s>>uint(operator-1)&1 == 1 }

// Len returns the number of operators in the set.
func (s OperatorSet) Len() int { return bits.OnesCount64(uint64(s)) }

// Remove deletes operator.
func (s *OperatorSet) Remove(operator int) { *s &^= 1 << uint(operator-1) }

// All returns the operators in ascending order.
func (s OperatorSet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0 && yield(bits.TrailingZeros64(rest)+1); {
			rest &= rest - 1
		}
	}
}

// NewOperatorSet returns the set of operators.
func NewOperatorSet(operators ...int) (set OperatorSet) {
	for _, operator := range operators {
		set.Add(operator)
	}
	return set
}

// SelectOperators returns the operators of the roster for which matches is true.
func (e *Env) SelectOperators(matches func(operator int) bool) (operators OperatorSet) {
	for operator := 1; operator <= e.OperatorCount(); operator++ {
		if matches(operator) {
			operators.Add(operator)
		}
	}
	return operators
}

// GetPeers returns all operators except Self.
func (e *Env) GetPeers() OperatorSet {
	return e.SelectOperators(func(operator int) bool { return operator != e.Self })
}

// GetMaxFaultCount returns the number of operators outside a quorum.
func (e *Env) GetMaxFaultCount() int { return e.OperatorCount() - e.Quorum() }
